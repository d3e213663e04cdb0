package access

import (
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A node checks each request of a client against the revocations that it knows, and notes on it the version of the newest map
// that has no others. That may be old: the node may have been down, cut off or restored. So each shard has in its log the version
// of the last revocation, and its leader turns back any request that was checked against less. Neither answer is a verdict.

// OldRevocations is the detail of that answer. Every release has these words, and the node that gets them asks for a newer map.
const OldRevocations = "this node has not heard of the latest revocation"

// Isolated is the detail of the answer to a call that passes no shard, from a node that can't rule out that its caller has been revoked.
const Isolated = "the control group does not answer, and this node reaches no majority of any shard, so it can't rule out a revocation: it serves only admin.toml"

// Unconfirmed is the detail of a restored cluster's answer to all who can be revoked, while a revocation may have been lost.
const Unconfirmed = "the cluster has been restored, and serves only its first admin until that has run `ledgerlock clients --confirm`"

// Revoked reports whether the client's certificate has been revoked, as far as this node knows.
func (s *Sender) Revoked() bool { return s.guard.Access.View().Ends(&s.Who) }

// checkCertificate returns the mark of the revocations that the sender has passed, or else a refusal.
// An expiry is no denial: the next handshake decides, and may bring a renewed certificate.
func (s *Sender) checkCertificate() (checked uint64, refused *pb.Reply) {
	now := s.guard.Clock.Now()
	if s.Expired(now) {
		return 0, s.needHandshake(fmt.Sprintf("the certificate of %s has expired", s.Who))
	}
	if !s.Who.Revocable() {
		return 0, nil
	}
	v := s.guard.Access.View()
	if refused := s.checkTicket(v.Map, now); refused != nil {
		return 0, refused
	}
	if view := nameOf(v); s.passed.view != view {
		if v.Ends(&s.Who) {
			return 0, s.Denial()
		}
		s.passed = Pass{view: view}
	}
	if s.guard.Map().Access.GetUnconfirmed() {
		return 0, &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: Unconfirmed, RetryAfterMs: uint32(time.Second.Milliseconds())}
	}
	return v.Checked(), nil
}

// Pass is what a sender has been found to be in one view, which had not revoked it. The zero value is of no view.
type Pass struct {
	view    viewName
	renewal Renewal
}

// viewName names a view, without keeping its table in memory for as long as a sender is idle.
type viewName struct{ checked, number uint64 }

func nameOf(v *accesslog.View) viewName { return viewName{v.Checked(), v.State.GetNumber()} }

// Renewal is what a client is told about renewing its certificate.
type Renewal uint8

// These are the answers. The zero value is none of them.
const (
	NeverRenews Renewal = iota + 1
	RenewsWhenDue
	RenewsNow
)

// Renewal returns what judge finds in the register, which must be all that it depends on. A search of the register misses the
// processor's cache several times, so the answer is kept with the sender's pass. It is for the goroutine that calls Admit.
func (s *Sender) Renewal(judge func(*register.Table, *pki.Identity) Renewal) Renewal {
	v := s.guard.Access.View()
	if s.passed.view != nameOf(v) {
		return judge(v.Table, &s.Who)
	}
	if s.passed.renewal == 0 {
		s.passed.renewal = judge(v.Table, &s.Who)
	}
	return s.passed.renewal
}

// Denial is the answer for a client that has been revoked.
func (s *Sender) Denial() *pb.Reply {
	if online := s.Who.Online; online != nil && !s.guard.Access.View().Table.ListsIssuer(online.Issuer) {
		// The next handshake is refused, and the client then renews if it may.
		return s.needHandshake(fmt.Sprintf("the issuer of the certificate of %s has been retired", s.Who))
	}
	if s.guard.Access.View().Table.EndedWithFormerCA(&s.Who) { // The client may return if an admin has renewed its profile.
		return s.needHandshake(fmt.Sprintf("the certificate of %s has ended with the former CA", s.Who))
	}
	if !s.guard.Access.View().Lookup(s.Who.Name).Revokes(s.Who.Enrolled) {
		return &pb.Reply{Status: pb.Reply_DENIED, Detail: fmt.Sprintf("%s has been enrolled again with other rights, which ends this profile", s.Who)}
	}
	return &pb.Reply{Status: pb.Reply_DENIED, Detail: fmt.Sprintf("%s has been revoked", s.Who)}
}

// Expired reports whether the certificate of a client, an admin or an operator has run out since it connected.
func (s *Sender) Expired(now time.Time) bool {
	return s.Who.Role != pki.Node && !s.Who.Expires.IsZero() && now.After(s.Who.Expires)
}

package session

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// AnnounceRenewals asks the connected clients whose certificates are outdated to renew, whenever an edition changes.
// Each renewal takes a handshake, so it goes at the pace of those that the node can spare. Any other client is told as it connects.
func (s *Set) AnnounceRenewals(edition func() string, outdated func(*pki.Identity) bool) {
	const step = 50 * time.Millisecond
	for announced := edition(); s.Sleep(4 * s.Election); {
		if edition() == announced {
			continue
		}
		announced = edition()
		told, atOnce := 0, max(s.listener.SpareHandshakes()/int(time.Second/step), 1)
		for _, owner := range s.Conns.Owners() {
			if c := owner.(*Session); c.served.Load() != nil && outdated(&c.Who) {
				c.push(&pb.Reply{Renew: true}, nil)
				if told++; told%atOnce == 0 && !s.Sleep(step) {
					return
				}
			}
		}
	}
}

// renewsInTime reports whether a client renews by itself, and is not late with that.
func (s *Set) renewsInTime(who *pki.Identity) bool {
	if who.Online == nil {
		return false
	}
	grant, _ := s.Access.View().Table.Grant(who.Online.CA, who.Online.Key)
	return who.Expires.Sub(s.Clock.Now()) > grant.Term/3
}

// CloseEnded closes the connections of revoked and expired certificates, which may be watching or idle, whenever the revocations
// may have changed, and each minute. A revoked client that connects again is denied every request, and soon closed.
func (s *Set) CloseEnded() {
	for ; s.Ctx.Err() == nil; s.Access.Changed.Wait(s.Ctx, time.Minute) {
		began, v, now := s.Runtime.Elapsed(), s.Access.View(), s.Clock.Now()
		s.CloseIf(func(c *Session) bool { return c.Expired(now) || v.Ends(&c.Who) })
		if took := s.Runtime.Elapsed() - began; took > time.Millisecond { // A long list of changes must not keep a core busy with this.
			s.Sleep(4 * took)
		}
	}
}

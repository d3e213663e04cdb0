package issuer

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Vouch implements transport.Voucher. The node's copy of the access log may be short, so it refuses nobody until it has caught up.
// If that copy lacks a revocation or a retirement, the shards turn the client's requests back.
func (s *Service) Vouch(who pki.Identity) (refusal, unknown error) {
	if checkIssued(s.Access.View().Table, who) == nil {
		return nil, nil
	}
	var found error
	if err := s.ask(func(f *facts) (*pb.Certified, uint64) {
		found = checkIssued(f.Table, who)
		return nil, 0
	}); err != nil {
		return nil, err
	}
	return found, nil
}

// checkIssued says why a certificate of an online issuer does not count, or returns nil. Revocations are checked later, as for any client.
func checkIssued(t *register.Table, who pki.Identity) error {
	if _, found := t.Grant(who.Online.CA, who.Online.Key); !found {
		return errNoRecord(who)
	}
	if entry := t.Lookup(who.Name); !entry.Ends(&who) && !entry.Covers(who) {
		return fmt.Errorf("the register has fewer rights for %s than its certificate", who)
	}
	if t.EndedWithFormerCA(&who) {
		return errEndedWithCA(who)
	}
	if !t.ListsIssuer(who.Online.Issuer) {
		return fmt.Errorf("the certificate of %s is from issuer %s, which is retired or unknown", who, pki.KeyID(who.Online.Issuer))
	}
	return nil
}

// Renews reports whether it is worth a client's while to ask for a renewal.
func (s *Service) Renews(who *pki.Identity) bool {
	return who.Online != nil || s.Access.View().Table.LetsRenew(who)
}

// Outdated reports whether a client should renew early. That would give it a newer issuer or CA, or show that it has got the new CA.
// It would also give back the rights that a client has lost with its renewed certificate, when it was given an admin's copy of its profile.
func (s *Service) Outdated(who *pki.Identity) bool {
	t := s.Access.View().Table
	if who.Online == nil {
		return renewalIn(t, who) == access.RenewsNow
	}
	if ca := s.Credentials.Current().CA; ca.Former != nil {
		if grant, _ := t.Grant(who.Online.CA, who.Online.Key); grant.InTransit || grant.Token != "" && !who.Online.CA.Equal(ca.Key()) {
			return true
		}
	}
	return !who.Online.Issuer.Equal(t.NewestIssuer())
}

// renewalIn judges a certificate that an admin has issued.
func renewalIn(t *register.Table, who *pki.Identity) access.Renewal {
	if !t.LetsRenew(who) {
		return access.NeverRenews
	}
	if entry := t.Lookup(who.Name); entry.Renews && widens(entry.Identity, *who) {
		return access.RenewsNow
	}
	return access.RenewsWhenDue
}

// Advise is Renews and Outdated for the sender of a call. It is cheap enough for every reply.
func (s *Service) Advise(from *access.Sender) (renews, outdated bool) {
	if from.Who.Online != nil {
		return true, s.Outdated(&from.Who)
	}
	renewal := from.Renewal(renewalIn)
	return renewal != access.NeverRenews, renewal == access.RenewsNow
}

// Edition changes whenever certificates become outdated.
func (s *Service) Edition() string {
	return string(s.Credentials.Current().CA.Key()) + string(s.Access.View().Table.NewestIssuer())
}

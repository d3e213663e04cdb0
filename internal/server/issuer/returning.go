package issuer

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A client may come with a certificate of a CA that no node serves any more: it was off during the replacement, or its disk has gone back.
// A renewal keeps the private key, so refusing that certificate protects no secret, unless the key itself was meant to end with the CA.
// The admin's word shows that it was not, and so does a joined key's own move to the new CA.
//
// The nodes of a cluster that is restored during a replacement have only the new CA's certificates, so no old profile can verify them.
// Any other listed key therefore gets an interim certificate, which counts for as long as its own would have.

// standing is what a certificate's CA means for its renewal.
type standing int

const (
	served standing = iota
	// returning means that no node serves the CA, and that the key moves to the new one.
	returning
	// interim means that it moves only until the former CA is retired.
	interim
)

// checkReplaced refuses a certificate of an earlier CA, unless it may be renewed.
func (f *facts) checkReplaced(old held) (standing, error) {
	ca := f.own.CA
	switch {
	case old.ca.Equal(ca.Key()):
		return served, nil
	case !f.lists(pki.ClientKeyFor(old.public, old.Identity)): // It may be the thief's.
		return served, fmt.Errorf("the certificate of %s is from a CA that has been replaced, and was not listed at the rotation", old.Identity)
	case old.ca.Equal(ca.Former) && f.own.ServesFormer():
		return served, nil
	case f.isRenewed(old) || f.joinedMayReturn(old):
		return returning, nil
	case old.ca.Equal(ca.Former) && f.RestoredBeforeRetiring(ca.Key()) && f.machines.LevelInUse() >= pb.Level5:
		return interim, nil
	}
	return served, errEndedWithCA(old.Identity)
}

func errEndedWithCA(who pki.Identity) error {
	return fmt.Errorf("the certificate of %s is from a CA that has been replaced, and counts no more: "+
		"an admin lets it back in with ledgerlock renew on a copy of its profile, or if it has joined, with ledgerlock keys ca retire --keep-joined", who)
}

// isRenewed reports whether the admin has certified a key under the present CA.
func (f *facts) isRenewed(old held) bool { return f.lists(pki.RenewedKey(old.public, old.Name)) }

// lists reports whether the CA's list has an entry.
func (f *facts) lists(key pki.ClientKey) bool {
	listed, _ := f.FormerClient(f.own.CA.Key(), key)
	return listed
}

// joinedMayReturn reports whether a key has joined, and the old CA's retirement has not ended it. That is so if the key has the new CA
// already, if the admin has kept the joined keys, or if that retirement is yet to come, which the nodes of a restored cluster don't show.
func (f *facts) joinedMayReturn(old held) bool {
	ca := f.own.CA.Key()
	grant, _ := f.Grant(old.ca, pki.ClientKeyFor(old.public, old.Identity))
	hasMoved := slices.ContainsFunc(f.CertifiedRights(old.Name), func(rights pki.Identity) bool {
		_, found := f.Grant(ca, pki.ClientKeyFor(old.public, old.WithRights(rights)))
		return found
	})
	unretired := f.own.ServesFormer() || f.RestoredBeforeRetiring(ca)
	return grant.Token != "" && old.Online != nil && (hasMoved || f.lists(pki.AllJoined) || unretired)
}

package issuer

import (
	"crypto/ed25519"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A restore may lose changes that no admin has made, and that none can repeat: a new key of the issuer, and the record of a client's key
// under more rights or a new CA. This file lets such a client renew by what the log still has. It gains no rights that the log lacks.

// believes reports whether an issuer is the cluster's own and not retired, so that the dates in its certificates count.
func (f *facts) believes(online *pki.Online) bool {
	return f.ListsIssuer(online.Issuer) || f.MayHaveLostIssuer(online.Issuer) && f.roots.MarkedIssuer(online.Issuer, online.Mark)
}

// keyRecord says where the log has a client's key, and with which identity.
type keyRecord struct {
	ca  ed25519.PublicKey
	key pki.ClientKey
	id  pki.Identity
}

// recordOf finds the key of an online issuer's certificate. After such a restore, an earlier record of the same public key will do.
func (f *facts) recordOf(old held) (_ keyRecord, found bool) {
	ca, online := f.own.CA, old.Online
	if _, found := f.Grant(online.CA, online.Key); found || !f.MayLackJoins() {
		return keyRecord{online.CA, online.Key, old.Identity}, found
	}
	for _, rights := range f.CertifiedRights(old.Name) {
		id := old.WithRights(rights)
		key := pki.ClientKeyFor(old.public, id)
		if _, found := f.Grant(online.CA, key); found {
			return keyRecord{online.CA, key, id}, true
		}
		// Only the issuer's word shows that a key has left the former CA before that was retired.
		grant, _ := f.Grant(ca.Former, key)
		if listed, _ := f.FormerClient(online.CA, key); listed && grant.Token != "" && f.believes(online) {
			return keyRecord{ca.Former, key, id}, true
		}
	}
	return keyRecord{}, false
}

package deploy

import (
	"crypto/ed25519"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANewCAListsOnlyTheKeysThatATokenHasSignedFor(t *testing.T) {
	newKey := func(seed byte) (ed25519.PublicKey, ed25519.PrivateKey) {
		key := ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), seed))
		return key.Public().(ed25519.PublicKey), key
	}
	ca, _ := newKey(0)
	public, secret := newKey(1)
	appliance, _ := newKey(2)
	thief, thiefsSecret := newKey(3)
	token := &pb.Token{Key: public, Ca: ca, Rights: register.Template(pki.Identity{Write: []string{"fleet/{name}/"}})}
	log := newOnlineClients(ca, []string{pki.KeyID(public)})
	log.add(&pb.AccessChange{Token: token})
	record := func(name string, key ed25519.PublicKey, consents ...[]byte) pki.ClientKey {
		id := register.Joining(token, name)
		c := register.Certifying(id, pki.ClientKeyFor(key, id), ca, register.Grant{Token: pki.KeyID(public)}, "")
		c.Consents = consents
		log.add(&pb.AccessChange{Certified: []*pb.Certified{c}})
		return pki.ClientKeyFor(key, id)
	}
	signature := pki.SignJoin(secret, ca, "a", appliance)
	genuine := record("a", appliance, pki.Consent(signature, appliance))

	record("a", thief)
	record("a", thief, pki.Consent(signature, appliance))
	record("a", thief, pki.Consent(signature, thief))
	record("b", thief, pki.Consent(pki.SignJoin(thiefsSecret, ca, "b", thief), thief))
	record("c", appliance, pki.Consent(signature, appliance))
	record("d", thief, []byte("short"))
	joined := log.joined()
	must.Equal(t, len(joined), 1)
	must.Equal(t, joined[0].Key, genuine)
}

package deploy

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// stragglersAmong has some clients join. A new CA lists all but the first, and all but every tenth then take it.
func stragglersAmong(clients int) map[string]pki.ClientKey {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	joined := newJoinedKeys(issuer.CA.Key())
	certify := func(ca []byte, i int) pki.ClientKey {
		name := fmt.Sprint(i)
		sum := sha256.Sum256([]byte(name))
		key := pki.ClientKey(sum[:])
		joined.add(&pb.AccessChange{Certified: []*pb.Certified{{Terms: &pb.Enrolment{Names: []string{name}}, Keys: [][]byte{key[:]}, Ca: ca, Token: "token"}}})
		return key
	}
	var keys []pki.ClientKey
	for i := range clients {
		keys = append(keys, certify([]byte("former"), i))
	}
	for _, change := range register.ListClients(issuer, slices.Delete(keys, 0, 1)) {
		joined.add(change)
	}
	for i := range clients {
		if i%10 != 0 {
			certify(issuer.CA.Key(), i)
		}
	}
	certify([]byte("former"), 1) // A node that lacks the new CA undoes nothing.
	return joined.listedAsFormer()
}

func TestStragglersAreFoundInEveryPartOfALongList(t *testing.T) {
	found := stragglersAmong(20_000)
	must.Equal(t, len(found), 1999)
	for name := range found {
		must.Equal(t, name != "0" && name[len(name)-1] == '0', true)
	}
}

func BenchmarkStragglersAmongAMillion(b *testing.B) {
	for b.Loop() {
		stragglersAmong(1_000_000)
	}
}

func TestAnApplianceThatHasNotShownItsNewCertificateIsAwaited(t *testing.T) {
	joined := newJoinedKeys([]byte("new"))
	for _, inTransit := range []bool{true, false, true, false} { // The third is after it has gone back to a snapshot.
		joined.add(&pb.AccessChange{Certified: []*pb.Certified{{
			Terms: &pb.Enrolment{Names: []string{"a"}}, Keys: [][]byte{make([]byte, 16)}, Ca: []byte("new"), Token: "token", InTransit: inTransit,
		}}})
		must.Equal(t, len(joined.listedAsFormer()) == 1, inTransit)
	}
}

package register

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sort"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A CA that replaces another lists, in the access log, the clients that may go on with their old certificates.
// The thief could write to that log as an admin, so a part of the list counts only for the CA that has signed it.

const keySize = len(pki.ClientKey{})

// ListClients returns the changes by which a CA lists some keys of its predecessor's clients.
func ListClients(issuer *pki.Issuer, keys []pki.ClientKey) (changes []*pb.AccessChange) {
	slices.SortFunc(keys, func(a, b pki.ClientKey) int { return bytes.Compare(a[:], b[:]) })
	for keys = slices.Compact(keys); len(changes) == 0 || len(keys) > 0; {
		part, count := &pb.AccessChange_FormerClients{Ca: issuer.CA.Key()}, min(len(keys), MaxChange/keySize)
		for _, key := range keys[:count] {
			part.Keys = append(part.Keys, key[:]...)
		}
		keys = keys[count:]
		part.Last = len(keys) == 0
		part.Signature = issuer.SignClientList(part.Keys, part.Last)
		changes = append(changes, &pb.AccessChange{FormerClients: part})
	}
	return changes
}

func (t *Table) addFormerClients(part *pb.AccessChange_FormerClients) {
	if part != nil && pki.SignedClientList(part.Ca, part.Keys, part.Last, part.Signature) {
		t.former = append(t.former, part)
	}
}

// FormerClient reports whether a CA lists a key, and whether the table has all of that CA's list.
func (t *Table) FormerClient(ca ed25519.PublicKey, key pki.ClientKey) (listed, whole bool) {
	for _, part := range t.former {
		if !bytes.Equal(part.Ca, ca) {
			continue
		}
		listed, whole = listed || hasKey(part.Keys, key), whole || part.Last
	}
	return listed, whole
}

// hasKey searches some sorted keys. A large fleet's list has hundreds of parts, of which the ends rule out all but one.
func hasKey(keys []byte, key pki.ClientKey) bool {
	count, compare := len(keys)/keySize, func(i int) int { return bytes.Compare(key[:], keys[i*keySize:][:keySize]) }
	if count == 0 || compare(count-1) > 0 || compare(0) < 0 {
		return false
	}
	_, found := sort.Find(count, compare)
	return found
}

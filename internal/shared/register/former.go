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

// ListRenewed returns the changes by which a CA adds some pki.RenewedKeys, or pki.AllJoined, to that list.
func ListRenewed(issuer *pki.Issuer, keys []pki.ClientKey) []*pb.AccessChange {
	changes := ListClients(issuer, keys)
	for _, change := range changes {
		part := change.FormerClients
		part.Last, part.Tracked, part.Signature = false, true, issuer.SignClientList(part.Keys, false)
	}
	return changes
}

// EndList returns the change by which a CA says that its predecessor is about to be retired: an empty part that is not the last.
// It must be in the log before any node retires that. Unlike an act it is anchored, so a restore notices if it is missing.
func EndList(issuer *pki.Issuer) *pb.AccessChange {
	end := &pb.AccessChange_FormerClients{Ca: issuer.CA.Key(), Signature: issuer.SignClientList(nil, false)}
	return &pb.AccessChange{FormerClients: end, EndsInterim: true}
}

func (t *Table) addFormerClients(part *pb.AccessChange_FormerClients) {
	if part != nil && pki.SignedClientList(part.Ca, part.Keys, part.Last, part.Signature) {
		if !slices.ContainsFunc(t.former, func(earlier *pb.AccessChange_FormerClients) bool { return bytes.Equal(earlier.Ca, part.Ca) }) {
			t.replacing = replacement{successor: pki.KeyID(part.Ca)}
		}
		if !part.Tracked && pki.KeyID(part.Ca) == t.replacing.successor { // It is from EndList, or an EndList may never come.
			t.replacing = replacement{}
		}
		t.former = append(t.former, part)
	}
}

// replacement is one of the CA. Restored says that the cluster has been restored since it began.
type replacement struct {
	successor string
	restored  bool
}

// RetiredCA is the act which says that the predecessor of the CA with an ID counts for nobody any more.
func RetiredCA(successor string) *pb.Act { return pb.NewAct("retired_ca", "", "successor", successor) }

func (t *Table) followReplacement(change *pb.AccessChange) {
	switch event := change.GetEvent(); {
	case t.replacing.successor == "":
	case event == pb.AccessChange_RESTORE || event == pb.AccessChange_UNPROVEN_RESTORE:
		t.replacing.restored = true
	case slices.ContainsFunc(change.GetReportedActs(), RetiredCA(t.replacing.successor).EqualVT):
		t.replacing = replacement{}
	}
}

// IsReplacingCA reports whether a former CA has yet to be retired.
func (t *Table) IsReplacingCA() bool { return t.replacing.successor != "" }

// RestoredBeforeRetiring reports whether a CA's predecessor has yet to be retired, though a restore has given the nodes new certificates.
func (t *Table) RestoredBeforeRetiring(ca ed25519.PublicKey) bool {
	return t.replacing == replacement{pki.KeyID(ca), true}
}

// EndedWithFormerCA reports whether a certificate is interim, and the former CA has been retired since.
func (t *Table) EndedWithFormerCA(who *pki.Identity) bool {
	if !t.hasInterim || who.Online == nil {
		return false
	}
	grant, _ := t.Grant(who.Online.CA, who.Online.Key)
	return grant.Interim && !t.RestoredBeforeRetiring(who.Online.CA)
}

// Replaced reports whether the log has the list of a CA that came after this one.
func (t *Table) Replaced(ca *pki.CA) bool {
	if len(t.former) == 0 || bytes.Equal(t.former[len(t.former)-1].Ca, ca.Key()) {
		return false
	}
	_, known := t.FormerClient(ca.Key(), pki.ClientKey{})
	return known || !ca.ListsClients // Any other is newer than the log.
}

// HasFormerClients reports whether the table has a part of any CA's list.
func (t *Table) HasFormerClients() bool { return len(t.former) > 0 }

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

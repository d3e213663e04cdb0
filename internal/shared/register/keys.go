package register

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A certificate holds no secret, so whoever has a copy of a key can use any later certificate for it. The register therefore has each
// public key that has joined or been enrolled, and a key that has been revoked or replaced gets no new certificate, under any name.
//
// An enrolment has its keys only from feature level 5 on. The log gets the earlier ones from the first admin's notes (enrolment/issued.go).

// heldKey is a public key that has been certified for a name.
type heldKey struct {
	key  pki.KeyHash
	name string
}

func compareHeld(a, b heldKey) int {
	return cmp.Or(bytes.Compare(a.key[:], b.key[:]), strings.Compare(a.name, b.name))
}

// Hold notes that a key has had a certificate for a name, with a revocation number. The lowest number counts, since its certificate ends first.
func (t *Table) Hold(name string, enrolled uint64, key pki.KeyHash) {
	_, earlier, found := t.held.Get(heldKey{key, name})
	if !found || enrolled < earlier {
		t.held.ReplaceOrInsert(heldKey{key, name}, enrolled)
	}
}

func (t *Table) applyKeys(change *pb.AccessChange) {
	for _, terms := range slices.Concat(change.GetEnrolments(), change.GetEarlierKeys()) {
		for i, key := range hashesIn(terms.Keys, len(terms.Names)) {
			t.Hold(terms.Names[i], terms.Enrolled, key)
		}
	}
	for _, c := range change.GetCertified() {
		for i, consent := range c.Consents[:min(len(c.Consents), len(c.Terms.Names))] {
			t.Hold(c.Terms.Names[i], c.Terms.Enrolled, pki.ConsentedHash(consent))
		}
	}
	if token := change.GetToken(); token.GetReplaces() != 0 {
		for _, key := range hashesIn(token.OldKeys, len(token.OldKeys)) {
			t.Hold(token.Name, token.Replaces-1, key)
		}
	}
}

// EarlierKeys collects the changes that give a table some keys which were enrolled without a record. The zero value is ready.
type EarlierKeys struct {
	Changes []*pb.AccessChange
	size    int // This is about that of the last change.
}

// Add takes a key that has had a certificate for an identity, unless the table knows that.
func (k *EarlierKeys) Add(t *Table, id pki.Identity, key pki.KeyHash) {
	if _, known, found := t.held.Get(heldKey{key, id.Name}); found && known <= id.Enrolled {
		return
	}
	const overhead = 24
	if len(k.Changes) == 0 || k.size > MaxChange/2 {
		k.Changes, k.size = append(k.Changes, new(pb.AccessChange)), 0
	}
	change := k.Changes[len(k.Changes)-1]
	if n := len(change.EarlierKeys); n == 0 || change.EarlierKeys[n-1].Enrolled != id.Enrolled {
		change.EarlierKeys = append(change.EarlierKeys, &pb.Enrolment{Enrolled: id.Enrolled})
	}
	terms := change.EarlierKeys[len(change.EarlierKeys)-1]
	terms.Names, terms.Keys = append(terms.Names, id.Name), append(terms.Keys, key[:]...)
	k.size += len(id.Name) + len(key) + overhead
}

// hashesIn splits some hashes that follow each other, and returns no more than a limit.
func hashesIn(joined []byte, limit int) (all []pki.KeyHash) {
	const size = len(pki.KeyHash{})
	for ; len(joined) >= size && len(all) < limit; joined = joined[size:] {
		all = append(all, pki.KeyHash(joined))
	}
	return all
}

// CheckKey refuses a key for a name's new certificate, which is to carry a revocation number, if an earlier certificate for that key
// has ended, or ends by that number. A key that has such a certificate already may have another.
func (t *Table) CheckKey(name string, enrolled uint64, key pki.KeyHash) error {
	switch _, own, found := t.held.Get(heldKey{key, name}); {
	case !found:
	case own >= enrolled:
		return nil
	case !t.Lookup(name).Revokes(own):
		return fmt.Errorf("this is a key of %q that the token is to end: %s", name, howToChangeKeys)
	}
	for held, number := range t.held.Ascend(btreemap.GE(heldKey{key: key}), btreemap.Max[heldKey]()) {
		if held.key != key {
			break
		}
		if t.Lookup(held.name).Revokes(number) {
			return fmt.Errorf("%q needs a new key, since this one has ended with the revocation or replacement of %q: %s", name, held.name, howToChangeKeys)
		}
	}
	return nil
}

// CheckKeys is CheckKey for all the keys of some enrolments.
func (t *Table) CheckKeys(enrolments []*pb.Enrolment) error {
	for _, terms := range enrolments {
		for i, key := range hashesIn(terms.Keys, len(terms.Names)) {
			if err := t.CheckKey(terms.Names[i], terms.Enrolled, key); err != nil {
				return err
			}
		}
	}
	return nil
}

const howToChangeKeys = "delete the old profile, and any key file, so that a new key is made"

// Package register records which names have been enrolled or revoked, and with what rights.
//
// A name has one Entry, which covers all its certificates since its last readmission. Entries only grow and
// revocations only rise. So recording something twice, or late, undoes nothing, and two copies can be merged in any order.
//
// From feature level 2 on, the register is what the access log adds up to. That log is a chain of numbered changes
// (log.go), which is kept in a file (file.go) and folded into a Table (table.go). Below that level,
// the register is a part of the cluster's map (inmap.go, page.go).
//
// The log also has the tokens (token.go, vacancy.go, replace.go), and the online issuer with the keys that it certifies (issuer.go).
// It has each name's public keys, so that none that has ended is certified again (keys.go).
// It has the labels too (labels.go), which are no part of an Entry, since their changes count in the log's order.
package register

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Entry is what is known of a name.
type Entry struct {
	// Identity has only the name, unless that has been enrolled.
	pki.Identity
	// Revoked is the number of the name's last revocation, or 0. It ends the certificates that carry a lower one.
	Revoked uint64
	// Unsure says that the first release made that revocation, and may have readmitted the name without a record.
	Unsure bool
	// Connected says that a certificate with the name has connected while the register lacked it.
	Connected bool
	// Token is the ID of the one with which the name has joined. Only a readmission clears it.
	Token string
	// joiner has the rights of the appliance that has joined, if the name was given more in ignorance of that. Otherwise it is nil.
	joiner *pki.Identity
	// Renews says that the name renews by itself, so that its certificate may last beyond Expires.
	Renews bool
	// Key is set only in an entry that is to be recorded for a new certificate.
	Key pki.KeyHash
}

// State says whether a name is let in. A replacement raises Revoked too, so that number alone does not tell.
type State int

const (
	// Vacant means that the name has had neither a certificate nor a revocation.
	Vacant State = iota
	// Admitted means that its latest certificates count, though earlier ones may have been revoked or replaced.
	Admitted
	// Revoked means that none of its certificates counts.
	Revoked
	// MaybeRevoked means that the first release has revoked it, and may have readmitted it without a record.
	MaybeRevoked
)

// State returns that of the name.
func (e Entry) State() State {
	switch ended := e.Revokes(e.Enrolled); {
	case ended && e.Role == "" && e.Unsure:
		return MaybeRevoked
	case ended:
		return Revoked
	case e.Issued():
		return Admitted
	}
	return Vacant
}

// Revokes reports whether the name's certificates that carry a revocation number have been revoked or replaced.
func (e Entry) Revokes(enrolled uint64) bool { return e.Revoked > enrolled }

// Named returns the entry of a name of which nothing is known.
func Named(name string) Entry { return Entry{Identity: pki.Identity{Name: name}} }

// Issued reports whether the name is known to have had a certificate.
func (e Entry) Issued() bool { return e.Role != "" || e.Connected }

// Ends reports whether a certificate of the name is to be denied.
func (e Entry) Ends(who *pki.Identity) bool { return e.Revokes(who.Enrolled) || e.Supersedes(who) }

// Supersedes reports whether a certificate from before the register allows more than its name has been enrolled with since.
// The command could not refuse to narrow rights that it had no record of, so the nodes deny such a certificate.
func (e Entry) Supersedes(who *pki.Identity) bool {
	return !who.Recorded && e.Role != "" && e.Enrolled >= who.Enrolled && !e.Covers(*who)
}

// Revoking returns the entry that revokes all the certificates that the name has had.
// Its number is the time where it can be, so that it is new even to a cluster that has come from a backup.
func (e Entry) Revoking(unixSeconds int64) Entry {
	return Entry{Identity: pki.Identity{Name: e.Name}, Revoked: max(e.Revoked+1, uint64(max(unixSeconds, 0)))}
}

// Includes reports whether another entry of the name would add nothing.
func (e Entry) Includes(other Entry) bool {
	return other.Revoked <= e.Revoked && (!other.Connected || e.Issued()) && (other.Role == "" || e.Role != "" && includes(e.Identity, other.Identity)) &&
		(other.Token == "" || other.Enrolled < e.Enrolled || e.Joiner().Covers(other.Joiner()))
}

// Joiner returns the rights that are meant for the appliance which has joined under the name. Their role is empty if none has.
func (e Entry) Joiner() pki.Identity {
	switch {
	case e.Token == "":
		return pki.Identity{Name: e.Name}
	case e.joiner != nil:
		return e.WithRights(*e.joiner)
	}
	return e.Identity
}

// Join returns the entry that includes both.
func (e Entry) Join(other Entry) Entry {
	if other.Revoked > e.Revoked {
		e.Revoked, e.Unsure = other.Revoked, other.Unsure
	}
	joiner := e.Joiner()
	switch {
	case other.Role == "":
	case e.Role == "" || other.Enrolled > e.Enrolled:
		e.Token, e.Renews, joiner = other.Token, other.Renews, other.Joiner()
	case other.Enrolled == e.Enrolled:
		if e.Renews = e.Renews || other.Renews; other.Token != "" {
			e.Token, joiner = max(e.Token, other.Token), join(joiner, other.Joiner())
		}
	}
	if other.Role != "" && (e.Role == "" || !includes(e.Identity, other.Identity)) {
		e.Identity = join(e.Identity, other.Identity)
	}
	if e.joiner = nil; e.Token != "" && !joiner.Covers(e.Identity) {
		e.joiner = new(joiner)
	}
	e.Connected = e.Connected || other.Connected
	return e
}

// terms are those of an entry that has a role.
func (e Entry) terms() *pb.Enrolment {
	terms := termsOf(e.Identity)
	terms.Token, terms.Renews = e.Token, e.Renews
	return terms
}

// includes reports whether an entry needs no change for a certificate.
func includes(entry, id pki.Identity) bool {
	return id.Enrolled < entry.Enrolled || id.Enrolled == entry.Enrolled && rank(id) <= rank(entry) &&
		(entry.Role != id.Role || entry.Covers(id)) && id.Expires.Unix() <= entry.Expires.Unix()
}

// rank decides an entry's role, if a name has had several.
func rank(id pki.Identity) int {
	return slices.Index([]pki.Role{pki.Operator, pki.Archiver, pki.Client, pki.Admin}, id.Role)
}

// join returns the entry that covers both an old entry, which may be empty, and a certificate that is not from before it.
func join(entry, id pki.Identity) pki.Identity {
	if id.Enrolled > entry.Enrolled || entry.Role == "" {
		return id
	}
	expires := id.Expires
	if entry.Expires.After(expires) {
		expires = entry.Expires
	}
	switch {
	case rank(id) > rank(entry) || id.Covers(entry):
		entry = id
	case id.Role == entry.Role:
		entry.Read, entry.Write, entry.Follow = union(entry.Read, id.Read), union(entry.Write, id.Write), union(entry.Follow, id.Follow)
		entry.Rollouts = entry.Rollouts || id.Rollouts
	}
	entry.Expires = expires
	return entry
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

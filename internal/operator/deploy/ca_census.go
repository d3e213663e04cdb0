package deploy

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// This file decides which of a CA's clients its successor lists, and which it would shut out. It does no I/O.
//
// A key is listed only if the admin vouches both for its public key and for its rights. A certificate that the admin has noted
// or shows vouches for both, and so does a token of the admin's. A client that renews by itself may have the public key from
// one of these, and the rights from another of its name.

// clientCensus is what the access log and the admin say of one CA's clients.
type clientCensus struct {
	*onlineClients
	table *register.Table
	// enrolledSince has the names that were recorded after this CA replaced another. It is nil if the log has no such replacement.
	enrolledSince map[string]bool
	// hasArrivals says that the log has every name that has connected since then.
	hasArrivals bool
	// own has the admin's certificates of this CA by name, and others those of the cluster's earlier CAs.
	own, others map[string][]enrolment.Issued
	// joinedWith has the admin's tokens that have signed for each name. List fills it.
	joinedWith map[string][]*pb.Token
	// hasNotes says that the admin's directory is one in which certificates or tokens have been noted.
	hasNotes bool
}

func newClientCensus(ca []byte, tokens []string) *clientCensus {
	return &clientCensus{onlineClients: newOnlineClients(ca, tokens), table: register.NewTable(), joinedWith: map[string][]*pb.Token{}}
}

func issuedByName(all []enrolment.Issued) map[string][]enrolment.Issued {
	byName := make(map[string][]enrolment.Issued)
	for _, issued := range all {
		byName[issued.Name] = append(byName[issued.Name], issued)
	}
	return byName
}

// add takes the next change of the access log.
func (c *clientCensus) add(change *pb.AccessChange) {
	c.onlineClients.add(change)
	c.table.Apply(change)
	if c.enrolledSince == nil {
		if slices.Equal(change.FormerClients.GetCa(), c.ca) {
			c.enrolledSince, c.hasArrivals = map[string]bool{}, change.FormerClients.Tracked
		}
		return
	}
	c.hasArrivals = c.hasArrivals && change.Event != pb.AccessChange_UNPROVEN_RESTORE
	names := slices.Clone(change.Connected)
	for _, terms := range change.Enrolments {
		names = append(names, terms.Names...)
	}
	for _, name := range names {
		c.enrolledSince[name] = true
	}
}

// clientList is the outcome of a census.
type clientList struct {
	keys []pki.ClientKey
	// unlisted are the clients that may use a certificate whose key is not among those.
	unlisted []register.Entry
	// leftBehind are the clients that an earlier replacement has shut out. They have had no certificate of this CA.
	leftBehind []string
}

// list comes after the last add.
func (c *clientCensus) list(now time.Time) (l clientList) {
	c.addKept(c.table)
	joined := map[string][]enrolment.Issued{}
	for _, j := range c.joined() {
		joined[j.Name] = append(joined[j.Name], j.Issued)
		c.joinedWith[j.Name] = append(c.joinedWith[j.Name], j.token)
	}
	for _, certificates := range c.own { // The register may lack some of these names.
		for _, issued := range certificates {
			l.keys = append(l.keys, issued.Key)
		}
	}
	lastOneEnded := c.hasNotes && c.hasArrivals && !c.table.RestoredBeforeRetiring(c.ca)
	for e := range c.table.Entries("", "") {
		keys, current := c.keysOf(e, joined[e.Name])
		l.keys = append(l.keys, keys...)
		lacks := func(k claim) bool { return !e.Revokes(k.terms.Enrolled) && !slices.Contains(keys, k.key) }
		switch {
		case !isServed(e, now), current && !slices.ContainsFunc(c.recorded[e.Name], lacks):
		case lastOneEnded && !c.enrolledSince[e.Name] && len(keys)+len(c.recorded[e.Name]) == 0:
			l.leftBehind = append(l.leftBehind, e.Name)
		default:
			l.unlisted = append(l.unlisted, e)
		}
	}
	return l
}

// isServed reports whether a name is a client's that has neither been revoked nor expired.
func isServed(e register.Entry, now time.Time) bool {
	return e.State() != register.Revoked && (e.Role == pki.Client && (e.Renews || e.Expires.After(now)) || e.Role == "" && e.Connected)
}

// keysOf returns a name's keys for which the admin vouches, given those that have joined with its tokens. It reports whether they account
// for the register's entry. A copy of a certificate that has been revoked, or has fewer rights, is not the one that its client uses.
func (c *clientCensus) keysOf(e register.Entry, joined []enrolment.Issued) (keys []pki.ClientKey, current bool) {
	own := c.own[e.Name]
	for i, issued := range slices.Concat(own, joined) {
		hasJoined := i >= len(own)
		public, id, known := issued.Subject.Parse()
		if hasJoined && !c.vouchesFor(id, true) {
			continue
		}
		keys = append(keys, issued.Key)
		current = current || !known || e.Role == "" || !e.Revokes(id.Enrolled) && (id.Covers(e.Identity) || hasJoined && c.vouchesFor(e.Identity, true))
		if !known || id.NoRenewal {
			continue
		}
		// These are the rights that it may have got by renewing, or may yet get from a node that lacks the new CA.
		var gains []pki.Identity
		for _, k := range c.recorded[e.Name] {
			if wider := id.WithRights(register.IdentityIn(k.terms, e.Name)); !hasJoined && pki.ClientKeyFor(public, wider) == k.key {
				gains = append(gains, wider)
			}
		}
		if hasJoined {
			gains = append(gains, id.WithRights(e.Joiner()))
		} else if c.table.LetsRenew(&id) {
			gains = append(gains, id.WithRights(e.Identity))
		}
		for _, wider := range gains {
			if wider.Role == pki.Client && !id.Covers(wider) && c.vouchesFor(wider, hasJoined) {
				keys = append(keys, pki.ClientKeyFor(public, wider))
			}
		}
	}
	// A wider certificate of an earlier CA is in use no more.
	return keys, current || len(keys) > 0 && c.enrolledSince != nil && covers(c.others[e.Name], e.Identity, false)
}

// vouchesFor reports whether the admin has given a name some rights.
func (c *clientCensus) vouchesFor(id pki.Identity, hasJoined bool) bool {
	certificates := slices.Concat(c.own[id.Name], c.others[id.Name])
	gives := func(token *pb.Token) bool {
		replaced := id // A token may have passed on the rights that the admin gave the replaced appliance after it was made.
		replaced.Enrolled = token.GetKeepsRightsOf()
		return register.Joining(token, id.Name).Covers(id) || token.KeepsRightsOf != nil && token.Replaces == id.Enrolled && covers(certificates, replaced, false)
	}
	if hasJoined && slices.ContainsFunc(c.joinedWith[id.Name], gives) {
		return true
	}
	// Release 0.4 noted no rights. Its note of a joined name says that the admin has given that appliance more.
	return covers(certificates, id, hasJoined)
}

// covers reports whether any of some certificates has an identity's rights, and its revocation number.
func covers(certificates []enrolment.Issued, id pki.Identity, ifUnknown bool) bool {
	return slices.ContainsFunc(certificates, func(issued enrolment.Issued) bool {
		_, given, known := issued.Subject.Parse()
		return known && given.Enrolled == id.Enrolled && given.Covers(id) || !known && ifUnknown
	})
}

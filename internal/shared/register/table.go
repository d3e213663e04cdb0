package register

import (
	"crypto/sha256"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/RaduBerinde/btreemap"

	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Table is a register in memory, in the order of its names. It belongs to one goroutine, but any may read a Snapshot.
type Table struct {
	rows *btreemap.BTreeMap[string, row]
	// staged has the rows that have changed during InBulk, and is nil at other times.
	staged map[string]row
	// rights has each role with its prefixes once, since a fleet has few. It only grows, and its first element stands for none.
	rights []*pb.Enrolment
	known  map[string]uint32                // This finds an element of rights by its encoding. A snapshot has none.
	former []*pb.AccessChange_FormerClients // These have good signatures. The list only grows.
	// stems has the text before the holder's name in each prefix of rights and of the tokens, or all of a prefix that has none.
	stems  *btreemap.BTreeMap[string, struct{}]
	tokens *btreemap.BTreeMap[string, tokenRow] // These are keyed by ID.
	// listed has the ID of each token that is limited to a list, followed by each of its names.
	listed *btreemap.BTreeMap[string, struct{}]
	// open has the expiry of each token that may still replace a name. None is before nextLapse.
	open                    *btreemap.BTreeMap[openReplacement, int64]
	nextLapse, latestMillis int64
	// unproven is set once the log has a restore that may have lost changes.
	unproven bool
	// replacing is the last replacement of the CA, until the former one is retired.
	replacing replacement

	// labels has those of each name that has any, even if it has no row.
	labels *btreemap.BTreeMap[string, unique.Handle[label.Set]]
	// edition is from the hash of the last change that may have added a name, revoked or readmitted one, or changed its labels.
	// Whatever does so sets edited, which the end of Apply clears.
	edition [16]byte
	edited  bool

	// held has the revocation number of each key's first certificate for a name.
	held *btreemap.BTreeMap[heldKey, uint64]

	issuance
	keys        *btreemap.BTreeMap[keyUnderCA, keyRow]
	renewedWith *btreemap.BTreeMap[nameWithRights, struct{}]
	knownGrants map[Grant]int32 // This finds a grant's index. A snapshot has none.
}

// row is an Entry without pointers, since a node holds millions.
type row struct {
	revoked, enrolled uint64
	expires           int64
	rights, joiner    uint32
	// ca is 1 more than the index of the last CA under which the name is recorded to have connected, or 0.
	ca                uint32
	unsure, connected bool
}

// NewTable returns an empty table.
func NewTable() *Table {
	const degree = 32
	return &Table{
		rows: btreemap.New[string, row](degree, strings.Compare), rights: []*pb.Enrolment{nil}, known: map[string]uint32{},
		stems: btreemap.New[string, struct{}](degree, strings.Compare), tokens: btreemap.New[string, tokenRow](degree, strings.Compare),
		keys: btreemap.New[keyUnderCA, keyRow](degree, compareKeys), knownGrants: map[Grant]int32{},
		renewedWith: btreemap.New[nameWithRights, struct{}](degree, compareRights),
		listed:      btreemap.New[string, struct{}](degree, strings.Compare), open: btreemap.New[openReplacement, int64](degree, compareReplacements),
		labels: btreemap.New[string, unique.Handle[label.Set]](degree, strings.Compare), held: btreemap.New[heldKey, uint64](degree, compareHeld),
	}
}

// Snapshot returns a table that later changes do not reach, and that must not be changed. It copies nothing.
func (t *Table) Snapshot() *Table {
	return &Table{
		rows: t.rows.Clone(), rights: t.rights, former: t.former, stems: t.stems.Clone(), tokens: t.tokens.Clone(), unproven: t.unproven, replacing: t.replacing,
		issuance: t.issuance, keys: t.keys.Clone(), renewedWith: t.renewedWith.Clone(), labels: t.labels.Clone(),
		listed: t.listed.Clone(), open: t.open.Clone(), latestMillis: t.latestMillis, edition: t.edition, held: t.held.Clone(),
	}
}

// MayLackJoins reports whether a restore may have lost some. No admin can repeat a join, so a confirmation does not rule that out.
func (t *Table) MayLackJoins() bool { return t.unproven }

// Len is the number of names.
func (t *Table) Len() int { return t.rows.Len() }

// CountLive returns how many names may have a certificate that counts at some time.
func (t *Table) CountLive(now time.Time) (live int) {
	for _, r := range t.rows.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		// Nothing says when the certificate of a name ends that has only connected, or that renews by itself.
		unexpired := r.connected
		if r.rights != 0 {
			unexpired = t.rights[r.rights].Renews || r.expires > now.Unix()
		}
		if unexpired && r.revoked <= r.enrolled {
			live++
		}
	}
	return live
}

// Lookup returns what is known of a name, which may be nothing.
func (t *Table) Lookup(name string) Entry {
	r, _ := t.get(name)
	return t.entry(name, r)
}

func (t *Table) get(name string) (r row, found bool) {
	if r, found = t.staged[name]; !found {
		_, r, found = t.rows.Get(name)
	}
	return r, found
}

func (t *Table) set(name string, r row) {
	if t.staged != nil {
		t.staged[name] = r
	} else {
		t.rows.ReplaceOrInsert(name, r)
	}
}

// InBulk runs a function that applies a long log, and uses the table in no other way. The names are put in order only once,
// at the end, however often they have been renewed.
func (t *Table) InBulk(apply func()) {
	t.staged = map[string]row{}
	apply()
	for _, name := range slices.Sorted(maps.Keys(t.staged)) {
		t.rows.ReplaceOrInsert(name, t.staged[name])
	}
	t.staged = nil
}

func (t *Table) entry(name string, r row) Entry {
	e := Entry{Identity: pki.Identity{Name: name}, Revoked: r.revoked, Unsure: r.unsure, Connected: r.connected}
	if r.rights != 0 {
		e.Identity = identity(t.rights[r.rights], name)
		e.Enrolled, e.Expires = r.enrolled, unixTime(r.expires)
		e.Token, e.Renews = t.rights[r.rights].Token, t.rights[r.rights].Renews
	}
	if r.joiner != 0 {
		e.joiner = new(identity(t.rights[r.joiner], name))
	}
	return e
}

// Ends is Entry.Ends for a certificate's name. It is quicker, and allocates nothing unless the certificate is from before the register.
// It also ends the certificates of an online issuer that has been retired, and the interim ones of a former CA that has.
func (t *Table) Ends(who *pki.Identity) bool {
	if len(t.retired) > 0 && who.Online != nil && has(t.retired, who.Online.Issuer) || t.EndedWithFormerCA(who) {
		return true
	}
	_, r, _ := t.rows.Get(who.Name)
	return r.revoked > who.Enrolled || !who.Recorded && t.entry(who.Name, r).Supersedes(who)
}

// Entries yields those whose names start with a prefix and come after a name, in order.
func (t *Table) Entries(prefix, after string) iter.Seq[Entry] { return t.scan(prefix, after, false) }

// Revocations is Entries for the names that have ever been revoked.
func (t *Table) Revocations(prefix, after string) iter.Seq[Entry] { return t.scan(prefix, after, true) }

func (t *Table) scan(prefix, after string, onlyRevoked bool) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for name, r := range t.rows.Ascend(btreemap.GE(max(prefix, after+"\x00")), btreemap.Max[string]()) {
			if !strings.HasPrefix(name, prefix) || (r.revoked != 0 || !onlyRevoked) && !yield(t.entry(name, r)) {
				return
			}
		}
	}
}

// CutBy returns an enrolled prefix that goes on with the number or the word with which another ends, or nothing.
func (t *Table) CutBy(prefix string) string {
	// Most patterns are ruled out by their text before the holder's name, and most names by what the prefix has in that place.
	suspects := make([][]*pb.Enrolment_Prefix, len(t.rights))
	for i, terms := range t.rights {
		suspects[i] = slices.DeleteFunc(slices.Concat(terms.GetRead(), terms.GetWrite()), func(pattern *pb.Enrolment_Prefix) bool {
			return len(pattern.Parts) == 0 ||
				!goesOn(prefix, string(pattern.Parts[0])) && (len(pattern.Parts) == 1 || !strings.HasPrefix(prefix, string(pattern.Parts[0])))
		})
	}
	for name, r := range t.rows.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		for _, pattern := range suspects[r.rights] {
			if rest := prefix[min(len(pattern.Parts[0]), len(prefix)):]; !strings.HasPrefix(name, rest) && !strings.HasPrefix(rest, name) {
				continue
			}
			if other := fillPattern(pattern, name); goesOn(prefix, other) {
				return other
			}
		}
	}
	return ""
}

// goesOn reports whether another prefix goes on with a prefix's last word or number, or follows that word with a number.
func goesOn(prefix, other string) bool {
	rest, covers := strings.CutPrefix(other, prefix)
	return proof.CutsWord(prefix, other) || covers && proof.CutsWord(prefix, prefix+"a") && strings.IndexAny(rest, "0123456789") == 0
}

// Add joins an entry with the one that its name has.
func (t *Table) Add(e Entry) {
	old, _ := t.get(e.Name)
	e = t.entry(e.Name, old).Join(e)
	r := row{revoked: e.Revoked, unsure: e.Unsure, connected: e.Connected, ca: old.ca}
	if e.joiner != nil {
		r.joiner = t.intern(termsOf(*e.joiner))
	}
	if e.Role != "" {
		r.rights, r.enrolled, r.expires = t.intern(e.terms()), e.Enrolled, e.Expires.Unix()
	}
	t.set(e.Name, r)
	t.edited = true
}

// Apply adds a change's entries.
func (t *Table) Apply(change *pb.AccessChange) {
	t.unproven = t.unproven || change.GetEvent() == pb.AccessChange_UNPROVEN_RESTORE
	t.addFormerClients(change.GetFormerClients())
	t.followReplacement(change)
	for _, id := range t.EndedByReadmission(change.GetEnrolments()) {
		t.updateToken(id, func(r *tokenRow) { r.readmitted = true })
	}
	for _, terms := range change.GetEnrolments() {
		t.enroll(terms)
	}
	t.applyTokens(change)
	t.applyIssuance(change)
	t.applyKeys(change)
	t.applyLabels(change)
	t.followReplacements(change)
	for _, revocation := range change.GetRevocations() {
		for _, name := range revocation.Names {
			if r, _ := t.get(name); revocation.Number > r.revoked {
				r.revoked, r.unsure = revocation.Number, revocation.Unsure
				t.set(name, r)
				t.edited = true
				if !revocation.Replaces {
					t.endReplacements(name)
				}
			}
		}
	}
	for _, name := range change.GetConnected() {
		t.Add(Entry{Identity: pki.Identity{Name: name}, Connected: true})
		if r, _ := t.get(name); len(change.ConnectedCa) > 0 {
			r.ca = uint32(t.internCA(change.ConnectedCa)) + 1
			t.set(name, r)
		}
	}
	if t.edited {
		hash := sha256.Sum256(encode(change))
		t.edition, t.edited = [16]byte(hash[:]), false
	}
}

func (t *Table) enroll(terms *pb.Enrolment) {
	if len(terms.Names) == 0 {
		return
	}
	fresh := row{rights: t.intern(terms), enrolled: terms.Enrolled, expires: terms.Expires}
	for _, name := range terms.Names {
		switch old, found := t.get(name); {
		case !found:
			t.set(name, fresh)
			t.edited = true
		case old.rights == fresh.rights && old.enrolled == fresh.enrolled: // It has been renewed.
			old.expires = max(old.expires, fresh.expires)
			t.set(name, old)
		default:
			t.set(name, row{rights: fresh.rights, enrolled: fresh.enrolled, expires: fresh.expires, ca: old.ca})
			t.Add(t.entry(name, old))
		}
	}
}

func (t *Table) intern(terms *pb.Enrolment) uint32 {
	rights := &pb.Enrolment{Role: terms.Role, Read: terms.Read, Write: terms.Write, Follow: terms.Follow, Rollouts: terms.Rollouts, Token: terms.Token, Renews: terms.Renews}
	key := string(encode(rights))
	if _, ok := t.known[key]; !ok {
		t.known[key], t.rights = uint32(len(t.rights)), append(t.rights, rights)
		t.notePrefixes(rights)
	}
	return t.known[key]
}

// Lacking yields the entries that would add something to the table.
func (t *Table) Lacking(entries iter.Seq[Entry]) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for e := range entries {
			if !t.Lookup(e.Name).Includes(e) && !yield(e) {
				return
			}
		}
	}
}

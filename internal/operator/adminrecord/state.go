package adminrecord

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// State is what a record's entries add up to.
type State struct {
	// Head is the last entry, after which a Claim goes. It is nil in the state of no entries.
	Head *Entry
	// Origin says what the record can't know of the time before its first entry.
	Origin pb.RecordEntry_Origin
	// Serving is the tag of the restore that made the one cluster that may serve, or empty for the one that init made.
	Serving string
	// CAs are the keys of those under which entries were made, in the order of their first entries.
	CAs []ed25519.PublicKey

	// Log has the encoded changes of the access log, from its first. That has the revocations, tokens, issuers, root keys,
	// lists and retirements of CAs, quotas, retentions and machines.
	Log [][]byte
	// MapVersion is that of a map which the serving cluster's anchors have had, or 0.
	MapVersion uint64
	// Outside has what Log may lack: the changes that a rollback took from it, and enrolments that were in no log.
	Outside *register.Table
	// AskedRootKey is one that an admin has set out to put in use since Log's last change of the root key, or empty. It may be in use.
	AskedRootKey string
	// NodeAddresses and AnchorAddresses are all at which a machine of any of the clusters has been, in the order of their first mention.
	NodeAddresses, AnchorAddresses []string

	// OldSettings is the latest map that the files of release 0.5 had, or nil. It has only its version, settings, quotas and machines.
	OldSettings *pb.ClusterMap
	// OldLineages are the imported files of first starts and restores.
	OldLineages [][]byte

	recoveries

	// beforeRestore counts until the last restore's cluster may have served. That restore's own changes begin at foundUntil in Log.
	beforeRestore Served
	foundUntil    int

	// revoked has the number of each name's last revocation.
	revoked map[string]uint64
	// imported has the digests of the old files that have been imported.
	imported map[string]bool
}

// Fold returns what a series adds up to. It does no I/O, and fails if the entries are not one chain.
func Fold(entries []*Entry) (*State, error) {
	s := &State{Outside: register.NewTable(), revoked: map[string]uint64{}, imported: map[string]bool{}}
	for _, e := range entries {
		if err := s.Add(e); err != nil {
			return nil, fmt.Errorf("entry %d %w", e.Number, err)
		}
	}
	return s, nil
}

// Add takes the next entry. After an error the state is of no use.
func (s *State) Add(e *Entry) error {
	switch {
	case s.Head == nil && (e.Number != 1 || e.Origin == pb.RecordEntry_NONE):
		return errors.New("does not begin a series")
	case s.Head != nil && !bytes.Equal(e.Previous, s.Head.Hash):
		return errors.New("does not follow the one before it")
	case s.Revokes(e.Author):
		return fmt.Errorf("is from %s, who had been revoked", e.Author)
	}
	if !s.hasCA(e.CA()) {
		s.CAs = append(s.CAs, e.CA())
	}
	s.Head, s.Origin = e, cmp.Or(s.Origin, e.Origin)
	return s.Apply(e.RecordEntry)
}

// Apply takes what an entry says. By itself, it shows what the state would be with an entry that has not been stored.
func (s *State) Apply(e *pb.RecordEntry) error {
	var err error
	if restore := e.Recovery.GetRestore(); restore != nil && e.Access != nil {
		err = s.applyRestoredLog(e, restore)
	} else if e.Access != nil {
		err = s.applyLog(e.AccessChanges, e.Access)
	}
	if err != nil {
		return err
	}
	if e.Serving != nil {
		s.Serving = *e.Serving
	}
	if e.MapVersion > 0 || e.Recovery.GetRestore() != nil {
		s.MapVersion = e.MapVersion
	}
	s.AskedRootKey = cmp.Or(e.AskedRootKey, s.AskedRootKey)
	s.addAddresses(e.NodeAddresses, e.AnchorAddresses)
	s.applyRecovery(e)
	return s.applyOldFiles(e.OldFiles)
}

// applyLog makes the log one that ends with some changes.
func (s *State) applyLog(changes [][]byte, end *pb.AccessState) error {
	kept := int64(end.Number) - int64(len(changes))
	if kept < 0 || kept > int64(len(s.Log)) {
		return errors.New("leaves a gap in the access log")
	}
	if err := s.putOutside(s.Log[kept:]); err != nil {
		return err
	}
	s.Log = s.Log[:kept]
	state := endOf(s.Log)
	for _, encoded := range changes {
		change, next, err := register.Follow(state, encoded)
		if err != nil {
			return errors.New("does not continue the access log")
		}
		s.Log, state = append(s.Log, encoded), next
		s.noteRevocations(change)
		s.addMachines(change.Machines)
		if change.RootKey != "" && change.RootKey == s.AskedRootKey || isRestore(change) {
			s.AskedRootKey = ""
		}
	}
	if !bytes.Equal(state.GetHash(), end.Hash) {
		return errors.New("names another access log")
	}
	return nil
}

func isRestore(change *pb.AccessChange) bool {
	return change.Event == pb.AccessChange_RESTORE || change.Event == pb.AccessChange_UNPROVEN_RESTORE
}

func (s *State) putOutside(changes [][]byte) error {
	for _, encoded := range changes {
		change := new(pb.AccessChange)
		if err := change.UnmarshalVT(encoded); err != nil {
			return fmt.Errorf("has a malformed change: %w", err)
		}
		s.Outside.Apply(change)
		s.addMachines(change.Machines)
	}
	return nil
}

func (s *State) applyOldFiles(old *pb.OldAdminFiles) error {
	if old == nil {
		return nil
	}
	s.imported[string(old.Digest)] = true
	if old.Settings != nil && later(old.Settings, s.OldSettings) {
		s.OldSettings = old.Settings
	}
	s.addMachines(old.Settings)
	if len(old.Lineage) > 0 {
		s.OldLineages = append(s.OldLineages, old.Lineage)
	}
	return s.putOutside(old.OtherChanges)
}

// later orders two maps. A restored cluster repeats the versions that followed its backup, and has a later first epoch.
func later(a, b *pb.ClusterMap) bool {
	return b == nil || cmp.Or(cmp.Compare(a.GetSettings().GetFirstEpoch(), b.GetSettings().GetFirstEpoch()), cmp.Compare(a.GetVersion(), b.GetVersion())) > 0
}

func (s *State) noteRevocations(change *pb.AccessChange) {
	for _, revocation := range change.Revocations {
		for _, name := range revocation.Names {
			s.revoked[name] = max(s.revoked[name], revocation.Number)
		}
	}
}

// Revokes reports whether the record has the revocation of an admin.
func (s *State) Revokes(admin pki.Identity) bool {
	return admin.Revocable() && s.revoked[admin.Name] > admin.Enrolled
}

func (s *State) addMachines(m *pb.ClusterMap) { s.addAddresses(addressesIn(m)) }

func addressesIn(m *pb.ClusterMap) (nodes, anchors []string) {
	for _, n := range m.GetNodes() {
		nodes = append(nodes, n.Address)
	}
	for _, a := range m.GetAnchors() {
		anchors = append(anchors, a.Address)
	}
	return nodes, anchors
}

func (s *State) addAddresses(nodes, anchors []string) {
	s.NodeAddresses, s.AnchorAddresses = union(s.NodeAddresses, nodes), union(s.AnchorAddresses, anchors)
}

func union(all, more []string) []string {
	for _, one := range more {
		if !slices.Contains(all, one) {
			all = append(all, one)
		}
	}
	return all
}

func (s *State) hasCA(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(s.CAs, func(other ed25519.PublicKey) bool { return other.Equal(key) })
}

// admits reports whether the admins of a CA may trust the record. Its last entry must be theirs, or else that of the CA which theirs
// has just replaced. Once the new CA has made an entry, a later one of the old CA can only be a thief's.
func (s *State) admits(ca *pki.CA) bool {
	return s.Head.CA().Equal(ca.Key()) || s.Head.CA().Equal(ca.Former) && !s.hasCA(ca.Key())
}

// SetLog fills in an entry so that the record's access log becomes this one. The entry gets only the changes that the record lacks.
func (s *State) SetLog(e *pb.RecordEntry, log [][]byte) {
	e.AccessChanges, e.Access = log[shared(s.Log, log):], cmp.Or(endOf(log), new(pb.AccessState))
}

// shared returns how many changes two logs have in common.
func shared(a, b [][]byte) (count int) {
	for count < min(len(a), len(b)) && bytes.Equal(a[count], b[count]) {
		count++
	}
	return count
}

// endOf returns the number and the hash of a log's last change, or nil.
func endOf(log [][]byte) *pb.AccessState {
	if len(log) == 0 {
		return nil
	}
	hash := sha256.Sum256(log[len(log)-1])
	return &pb.AccessState{Number: uint64(len(log)), Hash: hash[:]}
}

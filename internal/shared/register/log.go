package register

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"iter"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Each change of the access log has its number, and the hash of the one before. So a state's number and hash stand for
// the whole log up to there, wherever a copy of it has come from. The empty log's state is nil.

// MaxChange is the usual limit on the size of a change. One with a single entry may be larger.
const MaxChange = 64 << 10

// Append makes a change the next one of a log. It returns the change's encoding, and the state after it.
func Append(state *pb.AccessState, change *pb.AccessChange) (encoded []byte, next *pb.AccessState) {
	change.Number, change.Previous = state.GetNumber()+1, state.GetHash()
	encoded = encode(change)
	return encoded, after(state, change, encoded)
}

// ErrNotNext means that a change does not follow a log's last one.
var ErrNotNext = errors.New("the change is not the next one of this access log")

// Follow decodes the next change of a log, and returns the state after it.
func Follow(state *pb.AccessState, encoded []byte) (*pb.AccessChange, *pb.AccessState, error) {
	change := new(pb.AccessChange)
	if change.UnmarshalVT(encoded) != nil || change.Number != state.GetNumber()+1 || !bytes.Equal(change.Previous, state.GetHash()) {
		return nil, state, ErrNotNext
	}
	return change, after(state, change, encoded), nil
}

func after(state *pb.AccessState, change *pb.AccessChange, encoded []byte) *pb.AccessState {
	hash := sha256.Sum256(encoded)
	next := &pb.AccessState{Number: change.Number, Hash: hash[:], LastRevocation: state.GetLastRevocation()}
	if Revokes(change) || change.Event == pb.AccessChange_UPGRADE { // The map's entries end some certificates too.
		next.LastRevocation = change.Number
	}
	if change.OnlyActs() {
		next.BeforeActs = &pb.AccessState{Number: state.Anchored().GetNumber(), Hash: state.Anchored().GetHash()}
	}
	next.Unconfirmed = change.Event == pb.AccessChange_UNPROVEN_RESTORE || state.GetUnconfirmed() && change.Event != pb.AccessChange_CONFIRMATION
	return next
}

// Revokes reports whether a change ends certificates, so that no node may serve a client without it.
func Revokes(change *pb.AccessChange) bool {
	return len(change.Revocations) > 0 || len(change.RetiredIssuers) > 0 || change.EndsInterim
}

// Batches yields changes that hold some entries, and take about so many bytes each. With each comes its last name.
func Batches(entries iter.Seq[Entry], limit int) iter.Seq2[*pb.AccessChange, string] {
	return func(yield func(*pb.AccessChange, string) bool) {
		var b batch
		for e := range entries {
			terms, key := (*pb.Enrolment)(nil), ""
			if e.Role != "" {
				terms = e.terms()
				key = string(encode(terms))
			}
			if terms != nil && e.Key != (pki.KeyHash{}) { // An enrolment has a key for each name, or for none.
				key += " with keys"
			}
			if b.change != nil && b.size+len(key)+3*len(e.Name) > limit {
				if !yield(b.change, b.last) {
					return
				}
				b = batch{}
			}
			b.add(e, terms, key)
		}
		if b.change != nil {
			yield(b.change, b.last)
		}
	}
}

// batch is a change that is being filled. It lists each set of terms once, with the names that have it.
type batch struct {
	change      *pb.AccessChange
	enrolments  map[string]*pb.Enrolment
	revocations map[revocationKey]*pb.AccessChange_Revocation
	size        int
	last        string
}

type revocationKey struct {
	number uint64
	unsure bool
}

func (b *batch) add(e Entry, terms *pb.Enrolment, key string) {
	const perField, perRevocation = 4, 16
	if b.change == nil {
		b.change, b.enrolments, b.revocations = new(pb.AccessChange), map[string]*pb.Enrolment{}, map[revocationKey]*pb.AccessChange_Revocation{}
	}
	list := func(names *[]string) { *names, b.size = append(*names, e.Name), b.size+len(e.Name)+perField }
	if terms != nil {
		if b.enrolments[key] == nil {
			b.enrolments[key], b.change.Enrolments, b.size = terms, append(b.change.Enrolments, terms), b.size+len(key)+perField
		}
		list(&b.enrolments[key].Names)
		if e.Key != (pki.KeyHash{}) {
			b.enrolments[key].Keys = append(b.enrolments[key].Keys, e.Key[:]...)
			b.size += len(e.Key)
		}
	}
	if key := (revocationKey{e.Revoked, e.Unsure}); e.Revoked != 0 {
		if b.revocations[key] == nil {
			b.revocations[key] = &pb.AccessChange_Revocation{Number: e.Revoked, Unsure: e.Unsure}
			b.change.Revocations, b.size = append(b.change.Revocations, b.revocations[key]), b.size+perRevocation
		}
		list(&b.revocations[key].Names)
	}
	if e.Connected && terms == nil {
		list(&b.change.Connected)
	}
	b.last = e.Name
}

// Upgrade returns the first changes of the log of a cluster that had a map of feature level 1: its settings, and then its register.
func Upgrade(m *pb.ClusterMap, rootKey string) []*pb.AccessChange {
	const quotasAtOnce = 200 // Even those of the longest names then fit in a change.
	changes := []*pb.AccessChange{{Retentions: RetentionsOf(m), RootKey: rootKey, Machines: MachinesOf(m)}}
	for quotas := range slices.Chunk(m.ValuesUnder(pb.QuotaPrefix), quotasAtOnce) {
		changes = append(changes, &pb.AccessChange{Quotas: quotas})
	}
	for change := range Batches(TableOf(m).Entries("", ""), MaxChange) {
		changes = append(changes, change)
	}
	for _, change := range changes {
		change.Event = pb.AccessChange_UPGRADE
	}
	return changes
}

// RetentionsOf returns a map's retentions, as a change has them.
func RetentionsOf(m *pb.ClusterMap) *pb.AccessChange_Retentions {
	return &pb.AccessChange_Retentions{ContentsMs: m.GetSettings().GetContentsRetentionMs(), HistoryMs: m.GetSettings().GetHistoryRetentionMs()}
}

// MachinesOf returns a map's nodes and anchors, as a change has them.
// From level 4 on it has the removed nodes too, with what is known of their folders, so that a restore disowns them again.
func MachinesOf(m *pb.ClusterMap) *pb.ClusterMap {
	machines := &pb.ClusterMap{Nodes: m.GetNodes(), Anchors: m.GetAnchors()}
	for _, n := range m.GetFormerNodes() {
		if n.Folder != nil && m.LevelInUse() >= pb.Level4 {
			machines.FormerNodes = append(machines.FormerNodes, &pb.NodeInfo{Name: n.Name, Folder: n.Folder})
		}
	}
	return machines
}

func encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, _ := message.MarshalVT() // These messages have no field that can fail to encode.
	return data
}

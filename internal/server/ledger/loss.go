package ledger

import (
	"cmp"
	"slices"
	"sort"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// After an accepted loss, a new shard takes over the range. Its log starts as a committed prefix of the lost
// shard's, and is applied as that shard's up to there, so that every receipt stays the same. The next request in
// the log starts a new epoch, which fences every session. That epoch serves only once it has been released:
// the old one can never serve again, the floor is past every ID that it could have decided, and the keys are current.

const heldDetail = "the shard's new epoch has not been released: run accept-loss again if it has stopped"

// enter moves into the epoch that an entry belongs to. Only a logged request may change the state, so it reports
// whether one that is not logged has to wait.
func (l *Ledger) enter(loss *pb.Loss, shard uint32, first, last, index uint64, logged bool) (early bool, err error) {
	if loss == nil {
		l.shard = shard
		return false, nil
	}
	if index <= loss.Index {
		return l.enter(loss.Earlier, loss.Shard, loss.First, loss.Last, index, logged)
	}
	s := l.state.Load()
	if l.shard = shard; s.Epoch >= loss.Epoch || !logged {
		return s.Epoch < loss.Epoch, nil
	}
	next := s.CloneVT()
	next.Cuts = append(next.Cuts, s.cutBy(loss))
	next.Epoch, next.First, next.Last, next.Held, next.Alarm, next.Heir = loss.Epoch, first, last, true, "", 0
	next.Cancelled = 0 // A restored map may give that ID to another shard.
	if next.Retention != nil {
		next.Retention.Revision, next.Retention.Marks = 0, nil // The control group may have lost some revisions too.
	}
	return false, cmp.Or(l.dropForgottenSplits(next), l.save(next))
}

// cutBy says where a loss ends the shard's epoch. Epochs in between, which logged no request, have left no trace.
func (s *state) cutBy(loss *pb.Loss) *pb.Cut {
	forked := s.Alarm != "" || loss.RolledBack
	for loss.Earlier.GetEpoch() > s.Epoch {
		loss = loss.Earlier
		forked = forked || loss.RolledBack
	}
	return &pb.Cut{Epoch: s.Epoch, Shard: loss.Shard, Index: loss.Index, Forked: forked}
}

// cutOf returns where an epoch ended, or nil if the shard does not descend from it.
func (s *state) cutOf(epoch uint32) *pb.Cut {
	if i := slices.IndexFunc(s.Cuts, func(c *pb.Cut) bool { return c.Epoch == epoch }); i >= 0 {
		return s.Cuts[i]
	}
	return nil
}

// firstState is that of a shard with an empty store.
func firstState(info *pb.ShardInfo) *pb.ShardState {
	s := &pb.ShardState{First: info.First, Last: info.AsMade().Last}
	for loss := info.Loss; loss != nil; loss = loss.Earlier {
		s.First, s.Last = loss.First, loss.Last
	}
	return s
}

// StateIn returns the shard's state among a store's values, or nil.
func StateIn(values map[string][]byte) *pb.ShardState {
	s := new(pb.ShardState)
	if data := values[stateName]; data == nil || s.UnmarshalVT(data) != nil {
		return nil
	}
	return s
}

// Held reports whether the shard waits for its release.
func (l *Ledger) Held() bool {
	s := l.state.Load()
	return s.Held || s.Epoch < l.info.Loss.GetEpoch()
}

// Epoch is the one that the shard is in.
func (l *Ledger) Epoch() uint32 { return l.state.Load().Epoch }

// release lets a held epoch serve, or moves one that serves on to its restored cluster's later date.
func (l *Ledger) release(s *state, r *pb.Release) error {
	due := s.Held && r.Epoch == s.Epoch || !s.Held && r.Epoch > s.Epoch
	if !due || uint64(s.generation()) < r.KeyGeneration {
		return nil
	}
	next := s.CloneVT()
	raiseFloor(next, floorAt(r.FloorMs))
	next.Epoch, next.Held = r.Epoch, false
	return l.save(next)
}

// fence replaces a fence of an earlier epoch with one that no session holds.
func (s *state) fence(f *proof.Writer) {
	if f.Epoch != s.Epoch {
		f.Epoch, f.Nonce = s.Epoch, 0
	}
}

// lost states that a head from an earlier epoch is gone, or may be. It names the last version below it that has come
// through, unless that has been dropped: nothing then shows where the later epochs' versions began. Nor does anything show
// where the client's history left the shard's, if the shard does not descend from that epoch, unless the proof links to a kept version.
func (d decision) lost(request *pb.Request, seen finding) (err error) {
	head, epoch := proof.HeadOf(request.Seen), request.SeenEpoch
	evidence, malformed := proof.ParseBody(request.GetEvidence().Statement)
	metMissing := false
	receipt := func(version proof.Version) proof.Statement {
		found, failure := d.ledger.store.ByVersion(d.object, version)
		if err == nil {
			err = failure
		}
		metMissing = metMissing || found.Kind == store.Missing // Nothing says which epoch it was of.
		return found.Statement
	}
	survivor := proof.Version(sort.Search(int(min(head.Version-1, d.Object.Head.Version)), func(n int) bool {
		return receipt(proof.Version(n+1)).Epoch > epoch
	}))
	s := d.state(proof.Loss, proof.ID{})
	s.Digest, s.Head = head.Hash, receipt(survivor).Head
	shared := survivor == 0 || d.shard.cutOf(epoch) != nil || malformed == nil && evidence.Previous == s.Head.Hash
	if seen == inDoubt {
		s.Kind = proof.PossibleLoss
	} else if s.Head.Version != survivor || !shared || metMissing {
		s.Kind, s.Head = proof.BareLoss, proof.Head{}
	}
	return err
}

// ForkCuts returns one of a store's values for a copy that has lost verdicts from the midst of its epochs.
// If it is the shard's state, its cuts then no longer say that the entries before them have come through.
func ForkCuts(name string, data []byte) []byte {
	s := StateIn(map[string][]byte{name: data})
	if s == nil {
		return data
	}
	for _, cut := range s.Cuts {
		cut.Forked = true
	}
	data, _ = s.MarshalVT() // The message has no field that can fail to encode.
	return data
}

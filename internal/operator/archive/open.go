package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// ErrNone means that a store has no segment.
var ErrNone = errors.New("it holds no archive")

var errNotReady = errors.New("its first base has not been finished, so nothing can be restored from it yet")

// Base is one that can be restored, up to one of its segments.
type Base struct {
	// Name is that segment's.
	Name string
	// Backup describes it as a manifest would. It has all that was decided before TakenMs.
	// Records have no terms, so a part may start a new epoch, but must never seed the repair of a shard that goes on.
	Backup   *pb.Backup
	Segments uint64
	Bytes    int64

	rt host.Runtime
	source
	tip *tip
}

// Option changes how an archive is read.
type Option func(*source)

// TrustFormerCA accepts any signer of the CA that was replaced last, and not only those that its successor lists.
// Whoever has that CA's key, and can write to the store, can then forge an archive.
func TrustFormerCA(trust bool) Option { return func(s *source) { s.trustsFormerCA = trust } }

func newSource(store backup.Store, ca *pki.CA, options ...Option) source {
	s := source{store: store, verifier: proof.NewVerifier(ca)}
	for _, option := range options {
		option(&s)
	}
	return s
}

// Open returns the newest base that is ready. It reads only a few segments: Read checks the others.
func Open(ctx context.Context, rt host.Runtime, store backup.Store, ca *pki.CA, options ...Option) (*Base, error) {
	s := newSource(store, ca, options...)
	bases, err := listBases(ctx, store)
	if err != nil {
		return nil, err
	} else if len(bases) == 0 {
		return nil, s.explain(ctx, ErrNone)
	}
	for i, id := range slices.Backward(bases) {
		t, err := s.lastTip(ctx, id)
		switch {
		case err != nil:
			return nil, s.explain(ctx, err)
		case t.closed() && (i == len(bases)-1 || bases[i+1].epoch != id.epoch):
			return nil, s.explain(ctx, &DamagedError{Segment: baseID{id.epoch, id.number + 1}.segment(1), cause: errMissing})
		case t.ready():
			return s.open(ctx, rt, t)
		}
	}
	return nil, s.explain(ctx, errNotReady)
}

// OpenAt returns a base as it was when a segment had been written.
func OpenAt(ctx context.Context, rt host.Runtime, store backup.Store, ca *pki.CA, name string, options ...Option) (*Base, error) {
	s := newSource(store, ca, options...)
	id, number, ok := parseName(name)
	if !ok {
		return nil, fmt.Errorf("%q is not the name of a segment, such as %s", name, baseID{0, 1}.segment(1))
	}
	t, err := s.tipAt(ctx, id, number)
	if err == nil && !t.ready() {
		err = fmt.Errorf("the base was not finished by the segment %s", name)
	}
	if err != nil {
		return nil, s.explain(ctx, err)
	}
	return s.open(ctx, rt, t)
}

// LastBeforeSplit returns the last segment at which the base is ready, and has a range of hashes in one part. It returns nothing if there is none.
func (b *Base) LastBeforeSplit(ctx context.Context, first, last uint64) (name string, _ error) {
	for low, high := b.tip.ReadyIn, b.tip.Number; low <= high; {
		t, err := b.tipAt(ctx, b.tip.base(), low+(high-low)/2)
		if err != nil {
			return "", err
		}
		if rangeAt(t.state, first) == rangeAt(t.state, last) {
			name, low = t.name(), t.Number+1
		} else {
			high = t.Number - 1
		}
	}
	return name, nil
}

// explain names the store in an error. If that is damage, it also looks for a segment to fall back on.
func (s source) explain(ctx context.Context, err error) error {
	if damage, ok := errors.AsType[*DamagedError](err); ok {
		damage.LastSound = s.soundBefore(ctx, damage.Segment)
	}
	return fmt.Errorf("%s: %w", s.store, err)
}

// soundBefore returns the last segment before a name at which a base is ready and can be opened, or nothing.
func (s source) soundBefore(ctx context.Context, name string) string {
	const tries = 16
	bases, _ := listBases(ctx, s.store) // The result is only advice.
	for _, id := range slices.Backward(bases) {
		if id.prefix() > name {
			continue
		}
		last, _, _ := s.listUnbroken(ctx, id, 0)
		if damaged, number, _ := parseName(name); damaged == id {
			last = min(last, number-1)
		}
		for number := last; number > 0 && number+tries > last; number-- {
			if t, err := s.tipAt(ctx, id, number); err == nil && t.ready() {
				return t.name()
			} else if !isDamage(err) {
				break
			}
		}
	}
	return ""
}

// readMap returns the map of a tip's state.
func (s source) readMap(ctx context.Context, t *tip) (m *pb.ClusterMap, _ error) {
	found, err := s.findPage(ctx, t.base(), t.state.MapIn, func(p page) bool {
		m = p.control.GetMap()
		return m != nil && m.Version == t.state.GetMapVersion()
	})
	if err == nil && !found {
		err = &DamagedError{Segment: t.base().segment(t.state.MapIn), cause: errUnlinked}
	}
	return m, err
}

func (s source) open(ctx context.Context, rt host.Runtime, t *tip) (*Base, error) {
	m, err := s.readMap(ctx, t)
	if err != nil {
		return nil, s.explain(ctx, err)
	}
	b := &pb.Backup{
		TakenMs: wholeUntil(t.state), Map: m, KeyGeneration: t.state.KeyGeneration,
		RootKey: t.state.Confirmation.GetRootKey().GetId(), Rehearsal: t.Rehearsal != "",
	}
	for _, r := range t.state.Ranges {
		part, err := partOf(b.Map, r)
		if err != nil {
			return nil, s.explain(ctx, t.damaged(err))
		}
		part.Cluster, b.Parts = t.Cluster, append(b.Parts, part)
	}
	return &Base{Name: t.name(), Backup: b, Segments: t.Number, Bytes: t.BaseBytes, rt: rt, source: s, tip: t}, nil
}

// partTerm stands in for the term of a cut's last entry. A new epoch's group may start in any.
const partTerm = 1

// partOf describes a range as of its cut. If that is from before a split, it is of the parent's log.
func partOf(m *pb.ClusterMap, r *pb.ArchiveState_Range) (*pb.Part, error) {
	from, index := m.Shard(r.Cut.GetShard()), r.Cut.GetIndex()
	if r.Cut == nil || from == nil {
		return nil, errMapBehind
	}
	part := &pb.Part{
		FirstEpoch: m.Settings.GetFirstEpoch(), Shard: from.CloneVT(), Current: true,
		Log: &pb.Offer{Commit: index, LastIndex: index, LastTerm: partTerm, StoreIndex: index, StoreTerm: partTerm},
	}
	if from.First != r.Position.First {
		i := slices.IndexFunc(m.Shards, func(s *pb.ShardInfo) bool { return s.First == r.Position.First })
		if part.Source = from; i >= 0 {
			part.Shard = m.Shards[i].CloneVT()
		} else {
			m.LastShard = control.NextShard(m)
			part.Shard = &pb.ShardInfo{Id: m.LastShard, First: r.Position.First, Last: r.Position.Last, Parent: from.Id}
		}
	}
	if part.Shard.Last != r.Position.Last {
		part.Shard.Origin, part.Shard.Last = part.Shard.AsMade(), r.Position.Last
	}
	return part, nil
}

package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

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
	// state has a range for each part. It is the tip's, unless that is not ready, and so lies over another base (layers.go).
	state *pb.ArchiveState
	under *Base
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

// Open returns the newest base that is ready, with what later epochs add to it. It reads only a few segments: Read checks the others.
func Open(ctx context.Context, rt host.Runtime, store backup.Store, ca *pki.CA, options ...Option) (*Base, error) {
	s := newSource(store, ca, options...)
	bases, err := listBases(ctx, store)
	if err != nil {
		return nil, err
	} else if len(bases) == 0 {
		return nil, s.explain(ctx, ErrNone)
	}
	return s.openBefore(ctx, rt, bases, len(bases))
}

// openBefore opens the archive without the bases from a place in their list on.
func (s source) openBefore(ctx context.Context, rt host.Runtime, bases []baseID, end int) (*Base, error) {
	if end <= 0 {
		return nil, s.explain(ctx, errNotReady)
	}
	id := bases[end-1]
	t, err := s.lastTip(ctx, id)
	switch {
	case err != nil:
		return nil, s.explain(ctx, err)
	case t.closed() && (end == len(bases) || bases[end].epoch != id.epoch):
		return nil, s.explain(ctx, &DamagedError{Segment: baseID{id.epoch, id.number + 1}.segment(1), cause: errMissing})
	case t.ready():
		return s.open(ctx, rt, t)
	}
	under, err := s.openBefore(ctx, rt, bases, end-1)
	if err != nil {
		return nil, err
	}
	over, err := under.layOver(ctx, t)
	return cmp.Or(over, under), err
}

// openTip returns nil if nothing can be restored from a tip.
func (s source) openTip(ctx context.Context, rt host.Runtime, t *tip) (*Base, error) {
	if t.ready() {
		return s.open(ctx, rt, t)
	}
	bases, err := listBases(ctx, s.store)
	if err != nil {
		return nil, err
	}
	under, err := s.openBefore(ctx, rt, bases, slices.Index(bases, t.base()))
	if errors.Is(err, errNotReady) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return under.layOver(ctx, t)
}

// OpenAt returns a base as it was when a segment had been written. The name may also say where the layers under it end.
func OpenAt(ctx context.Context, rt host.Runtime, store backup.Store, ca *pki.CA, name string, options ...Option) (*Base, error) {
	s := newSource(store, ca, options...)
	top, lower, layered := strings.Cut(name, layersJoin)
	id, number, ok := parseName(top)
	if !ok {
		return nil, fmt.Errorf("%q is not the name of a segment, such as %s", name, baseID{0, 1}.segment(1))
	}
	t, err := s.tipAt(ctx, id, number)
	if err != nil {
		return nil, s.explain(ctx, err)
	}
	if layered {
		under, err := OpenAt(ctx, rt, store, ca, lower, options...)
		if err != nil {
			return nil, err
		} else if under.tip.base().String() >= id.String() {
			return nil, fmt.Errorf("%s is of no later base than %s", top, lower)
		}
		over, err := under.layOver(ctx, t)
		if over != nil {
			over.Name = name
		}
		return cmp.Or(over, under), err
	}
	b, err := s.openTip(ctx, rt, t)
	if b == nil && err == nil {
		err = s.explain(ctx, fmt.Errorf("the base was not finished by the segment %s", name))
	}
	return b, err
}

// CheckSegment reads one segment and all its annexes, and checks that they follow the segment before. It fails as Read would.
func CheckSegment(ctx context.Context, store backup.Store, ca *pki.CA, name string, options ...Option) error {
	s := newSource(store, ca, options...)
	id, number, ok := parseName(name)
	if !ok {
		return fmt.Errorf("%q is not the name of a segment", name)
	}
	if err := s.checkSegment(ctx, id, number); err != nil {
		return s.explain(ctx, err)
	}
	return nil
}

func (s source) checkSegment(ctx context.Context, id baseID, number uint64) error {
	found, err := s.read(ctx, id, number, whole)
	if err != nil {
		return err
	}
	before := emptyTip(id, found.FirstBounds...)
	if number > 1 {
		if before, err = s.tipAt(ctx, id, number-1); err != nil {
			return err
		}
	}
	state := before.next()
	for i := range found.Annexes {
		pages, err := s.readAnnex(ctx, found, i)
		if err != nil {
			return err
		}
		if err := state.addAll(pages); err != nil {
			return found.damaged(err)
		}
	}
	_, err = before.extendFrom(state, found)
	return err
}

// Pin returns all that another machine needs to open the same layers with OpenAt, however the archive grows, and to know them.
func (b *Base) Pin() *pb.FetchOrder_Archive {
	pin := &pb.FetchOrder_Archive{Segment: b.tip.name(), Hash: b.tip.hash, Ca: b.verifier.CA().Certificate.Raw, TrustFormerCa: b.trustsFormerCA}
	for layer := b.under; layer != nil; layer = layer.under {
		pin.Segment, pin.Hash = pin.Segment+layersJoin+layer.tip.name(), slices.Concat(pin.Hash, layer.tip.hash)
	}
	return pin
}

// LastBeforeSplit returns the last segment at which the base is ready, and has a range of hashes in one part. It returns nothing if there is none.
func (b *Base) LastBeforeSplit(ctx context.Context, first, last uint64) (name string, _ error) {
	b = b.layerOf(first)
	for low, high := max(b.tip.ReadyIn, 1), b.tip.Number; low <= high; {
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
		damage.LastSound = s.withLaterLayers(ctx, s.soundBefore(ctx, damage.Segment), damage.Segment)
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
		last := s.unbrokenBefore(ctx, id, name)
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

// unbrokenBefore counts a base's segments before the first that is missing, or has a name. It gives less if the store fails.
func (s source) unbrokenBefore(ctx context.Context, id baseID, name string) uint64 {
	last, _, _ := s.listUnbroken(ctx, id, 0)
	if damaged, number, _ := parseName(name); damaged == id {
		return min(last, number-1)
	}
	return last
}

// readMap returns the map of a tip's state.
func (s source) readMap(ctx context.Context, t *tip) (m *pb.ClusterMap, _ error) {
	found, err := s.findPage(ctx, t.base(), t.state.MapIn, controlPages, func(p page) bool {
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
	b := &Base{Name: t.name(), Segments: t.Number, Bytes: t.BaseBytes, rt: rt, source: s, tip: t, state: t.state}
	return b, b.describe(ctx, m)
}

// describe sets Backup.
func (b *Base) describe(ctx context.Context, m *pb.ClusterMap) error {
	b.Backup = &pb.Backup{
		TakenMs: wholeUntil(b.state), Map: m, KeyGeneration: b.state.KeyGeneration,
		RootKey: b.state.Confirmation.GetRootKey().GetId(), Rehearsal: b.tip.Rehearsal != "",
	}
	for _, r := range b.state.Ranges {
		part, err := partOf(m, b.layerOf(r.Position.First).Backup.Map.Shard(r.Cut.GetShard()), r)
		if err != nil {
			return b.explain(ctx, b.tip.damaged(err))
		}
		part.Cluster, b.Backup.Parts = b.tip.Cluster, append(b.Backup.Parts, part)
	}
	return nil
}

// partTerm stands in for the term of a cut's last entry. A new epoch's group may start in any.
const partTerm = 1

// partOf describes a range as of its cut. If that is from before a split, it is of the parent's log.
func partOf(m *pb.ClusterMap, from *pb.ShardInfo, r *pb.ArchiveState_Range) (*pb.Part, error) {
	index := r.Cut.GetIndex()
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

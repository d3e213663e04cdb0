package shard

import (
	"crypto/sha256"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/cluster"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// maxAccessChanges bounds those of one ControlPage, in bytes.
const maxAccessChanges = 1 << 20

// readPage is Ledger.Records, with the supplement that an archiver asks for.
func (g *Shard) readPage(c *call.Call, l *ledger.Ledger) (*pb.RecordPage, error) {
	call := c.Request.GetReadRecords()
	page, err := l.Records(call, g.lostEverywhere)
	if err != nil || page == nil || call.Archive == nil {
		return page, err
	}
	if owned, err := l.Supplement(page); err != nil || !owned {
		return nil, err
	}
	m := g.set.Map()
	page.Archive.Epoch, _ = control.LatestLoss(m)
	page.Archive.MapVersion, page.Archive.AskedMs = m.Version, g.set.arrivalMillis(c)
	page.Archive.Cut = page.Archive.Cut && g.set.Time.KnowsTime()
	return page, nil
}

// arrivalMillis is when a call reached this node, by the cluster's time.
func (s *Set) arrivalMillis(c *call.Call) int64 {
	return s.Clock.Now().Add(c.Arrived - s.Runtime.Elapsed()).UnixMilli()
}

// ServeControlPage takes over a ReadControl. Any node answers it, from its own copies of the map and the access log.
// So an archive stays current while the control group is down, though it can't then say that it is whole.
func (s *Set) ServeControlPage(c *call.Call) {
	switch call := c.Request.GetReadControl(); {
	case !s.Time.KnowsTime():
		c.Unavailable(cluster.UnknownTime)
	case len(call.Seal) > 0:
		s.afterAnyFence(c, func() { s.attestControlPage(c, &pb.ControlPage{Asked: call, Level: s.Map().LevelInUse()}) })
	case !call.Confirm:
		s.Goroutines.Go(func() { s.answerControlCall(c, nil, 0) })
	default:
		probe := &pb.Request{Shard: control.Group, Call: &pb.Request_Probe{Probe: &pb.Probe{AsRead: true}}}
		s.Router.AskWithin(s.Timeout(), probe, func(reply *pb.Reply) {
			state, entry := reply.Control.CloneVT(), reply.ControlEntry
			s.Goroutines.Go(func() { s.answerControlCall(c, state, entry) })
		})
	}
}

// answerControlCall gives out a map only if that map's own revocations leave the caller alone, since the call passes no shard's fence.
// The state is the control group's, as of an entry, from after the call's arrival, or nil.
func (s *Set) answerControlCall(c *call.Call, state *pb.ControlState, entry uint64) {
	if state.GetMap() != nil {
		s.Router.Learn(state.Map)
	}
	from, m := c.Caller.Sender(), s.Map()
	revocable := from.Who.Revocable()
	switch known := !revocable || s.Await(func() bool { return s.Access.View().Map.Version >= m.Version }); {
	case revocable && from.Revoked():
		c.Answer(from.Denial())
	case !known:
		c.Unavailable(access.OldRevocations)
	default:
		s.nameArchive(m, c.Request.GetReadControl().ArchivePlace)
		page := s.controlPage(c, m, state, entry)
		switch {
		case state != nil:
			s.attestControlPage(c, page)
		case page.Map != nil || len(page.AccessChanges) > 0:
			s.afterAnyFence(c, func() { s.attestControlPage(c, page) })
		case !revocable || s.vouchesForMap(c, m): // A page without news asks no group, so that an idle cluster stays dormant.
			s.attestControlPage(c, page)
		}
	}
}

func (s *Set) controlPage(c *call.Call, m *pb.ClusterMap, state *pb.ControlState, entry uint64) *pb.ControlPage {
	call := c.Request.GetReadControl()
	page := &pb.ControlPage{Asked: call, MapVersion: m.Version}
	page.Epoch, _ = control.LatestLoss(m)
	if last := m.Access.GetNumber(); call.AccessAfter < last {
		changes := s.Access.After(call.AccessAfter, maxAccessChanges)
		if page.AccessChanges = changes; uint64(len(changes)) < last-call.AccessAfter {
			return page
		}
		page.AccessChanges = changes[:last-call.AccessAfter]
	}
	if call.MapVersion == nil || *call.MapVersion < m.Version {
		page.Map = m
	}
	if k := state.GetKeyring(); k != nil && !m.Settings.Provisional {
		page.Confirmation = &pb.ControlPage_Confirmation{
			AskedMs: s.arrivalMillis(c), KeyGeneration: k.Active, Entry: entry,
			RootKey: &pb.ControlPage_RootKey{Id: control.Root(k), Revision: k.RootRevision, Settled: state.InstalledRevision >= k.RootRevision},
		}
	}
	return page
}

func (s *Set) attestControlPage(c *call.Call, page *pb.ControlPage) {
	encoded, _ := page.MarshalVT() // The message has no field that can fail to encode.
	statement := proof.Statement{Kind: proof.Page, Digest: sha256.Sum256(encoded), Shard: control.Group, TimeMillis: s.Clock.Now().UnixMilli()}
	c.Reply = &pb.Reply{RecordPage: encoded, Proofs: []*pb.Proof{{Statement: statement.Encode(s.Cluster)}}}
	c.Attest()
}

// nameArchive has the map name an archiver's place, which may be empty. The archiver asks again until it sees that.
func (s *Set) nameArchive(m *pb.ClusterMap, place string) {
	known := m.ArchivePlaces()
	if place != "" && len(place) <= pb.MaxArchivePlace && len(known) < pb.MaxArchives && !slices.Contains(known, place) {
		s.ChangeMap(&pb.MapChange{IfVersion: new(m.Version), Values: []*pb.Value{pb.ArchiveValue(place)}}, func(*pb.Reply) {})
	}
}

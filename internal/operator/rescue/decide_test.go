package rescue

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A world is a cluster's past, with the truth about every verdict. Its maps, entries and plans are made by the real code.
// After each event every shard that serves decides an ID at both ends of the hashes, and a backup is taken.

type verdict struct {
	id    int
	hash  uint64
	shard uint32
	index uint64
}

type shardLog struct {
	verdicts []verdict
	last     uint64
}

type source struct {
	*pb.Backup
	logs      []shardLog
	accessLog [][]byte
}

// world is a value: an event changes a copy, and shares nothing that it changes.
type world struct {
	story   string
	m       *pb.ClusterMap
	logs    map[uint32]shardLog
	started bool // The cluster of the map has served.
	idle    bool // Its shards decide nothing.
	sources []source
	// The evidence that these leave.
	entries   []*pb.RecordEntry
	accessLog [][]byte
	recorded  int // The record has so many changes of the access log.
	lineage   []*lineage.Cluster
	anchors   []OldAnchor // These are of the clusters that have been replaced.
	// The truth.
	decided   []verdict
	givenUp   map[int]bool
	revoked   []string
	openStart bool
	// changes counts the admins' changes in the clusters that have served, each of which has left its own root key, retention and quota.
	changes byte
	rootKey string
	ceiling int64
}

var testIssuer = must.Get(pki.NewIssuer(time.Now()))

var historyLength = flag.Int("events", 3, "the most events in a history that a restore is decided after")

func machinesTagged(tag string) *pb.ClusterMap {
	node, anchor := strings.TrimSuffix("node-"+tag, "-"), strings.TrimSuffix("anchor-"+tag, "-")
	return &pb.ClusterMap{
		Settings: &pb.Settings{RotateEveryMs: 1, ElectionTimeoutMs: 1, Replicas: 1, HistoryRetentionMs: 100}, Values: pb.FirstValues(),
		Nodes: []*pb.NodeInfo{{Id: 1, Name: node, Address: node, Anchors: []string{anchor}}}, Anchors: []*pb.AnchorInfo{{Name: anchor, Address: anchor}},
	}
}

func newWorld() world {
	m := machinesTagged("")
	m.Shards = control.Place(m.Nodes, 1, 1)
	m.SetRecord("record", &pb.RecordMark{Series: 1, Number: 1})
	w := world{m: m, rootKey: "key", ceiling: 1 << 45, logs: map[uint32]shardLog{}, started: true, givenUp: map[int]bool{}, lineage: []*lineage.Cluster{{Nodes: m.Nodes, Anchors: m.Anchors}}}
	w.entries = []*pb.RecordEntry{{Origin: pb.RecordEntry_INIT}}
	return w.serve()
}

func (w world) then(event string, args ...any) world {
	w.story += fmt.Sprintf(event, args...) + "; "
	w.m, w.logs, w.givenUp = w.m.CloneVT(), maps.Clone(w.logs), maps.Clone(w.givenUp)
	w.sources, w.entries, w.accessLog, w.anchors = slices.Clip(w.sources), slices.Clip(w.entries), slices.Clip(w.accessLog), slices.Clip(w.anchors)
	w.decided, w.revoked, w.lineage = slices.Clip(w.decided), slices.Clip(w.revoked), slices.Clip(w.lineage)
	return w
}

// serve gives up what the shards that serve lack, has them decide, and takes a backup.
func (w world) serve() world {
	b := source{Backup: &pb.Backup{Map: w.m.CloneVT(), RootKey: w.rootKey}, accessLog: w.accessLog}
	for _, shard := range slices.SortedFunc(slices.Values(w.m.Shards[1:]), func(a, b *pb.ShardInfo) int { return int(a.First>>32) - int(b.First>>32) }) {
		log := w.logs[shard.Id]
		log.verdicts, log.last = slices.Clip(log.verdicts), log.last+1
		for _, hash := range []uint64{0, math.MaxUint64} {
			if hash < shard.First || shard.Last < hash || control.Held(w.m, shard) {
				continue
			}
			for _, v := range w.decided {
				w.givenUp[v.id] = w.givenUp[v.id] || v.hash == hash && !slices.Contains(log.verdicts, v)
			}
			if w.idle {
				continue
			}
			v := verdict{id: len(w.decided), hash: hash, shard: shard.Id, index: log.last}
			w.decided, log.verdicts = append(w.decided, v), append(log.verdicts, v)
		}
		w.logs[shard.Id] = log
		part := &pb.Part{Cluster: testIssuer.CA.Cluster[:], FirstEpoch: w.m.Settings.FirstEpoch, Shard: shard.CloneVT(), Log: &pb.Offer{LastIndex: log.last}}
		b.Parts, b.logs = append(b.Parts, part), append(b.logs, log)
	}
	w.sources = append(w.sources, b)
	return w
}

// logUnrecorded adds a change to the access log alone.
func (w *world) logUnrecorded(change *pb.AccessChange) {
	var encoded []byte
	encoded, w.m.Access = register.Append(w.m.Access, change)
	w.accessLog = append(w.accessLog, encoded)
}

// logAccess adds a change to the access log, and the record gets all of that.
func (w *world) logAccess(change *pb.AccessChange) {
	w.logUnrecorded(change)
	w.entries = append(w.entries, &pb.RecordEntry{AccessChanges: w.accessLog[w.recorded:], Access: w.m.Access})
	w.recorded = len(w.accessLog)
}

// join changes access with no admin's command, so a later restore's log may part from a source's.
func (w world) join() world {
	w = w.then("join")
	w.logUnrecorded(&pb.AccessChange{Connected: []string{fmt.Sprint("joined-", len(w.sources))}})
	return w.serve()
}

func (w *world) act(kind string, subject any, details ...any) {
	w.logAccess(&pb.AccessChange{Acts: []*pb.Act{pb.NewAct(kind, subject, details...)}})
}

func (l shardLog) within(shard *pb.ShardInfo) shardLog {
	l.verdicts = slices.DeleteFunc(slices.Clone(l.verdicts), func(v verdict) bool { return v.hash < shard.First || shard.Last < v.hash })
	return l
}

func (w world) split(parent uint32) world {
	w = w.then("split %d", parent)
	child := control.NextShard(w.m)
	w.m = must.Get(control.Changed(w.m, &pb.MapChange{Split: parent}))
	w.m = must.Get(control.Changed(w.m, &pb.MapChange{Settle: &pb.MapChange_Settle{Shard: child, Version: w.m.Version}}))
	w.logs[child], w.logs[parent] = w.logs[parent].within(w.m.Shard(child)), w.logs[parent].within(w.m.Shard(parent))
	w.act("split_shard", parent, "new_shard", child)
	return w.serve()
}

// lose accepts a shard's loss from a source, if accept-loss would. It may be interrupted before the release.
func (w world) lose(lost *pb.ShardInfo, from int, released bool) (world, bool) {
	w = w.then("lose %d from source %d, released: %t", lost.Id, from, released)
	b := w.sources[from]
	part := partFor(b.Backup, lost)
	if part == nil || part.Shard.Last < lost.Last || checkDescent(b.Backup, part, part.Cluster, false, w.m, lost) != nil {
		return w, false
	}
	v := view{&pb.ClusterStatus{Map: w.m, Nodes: []*pb.NodeStatus{{Id: w.m.Nodes[0].Id, Incarnation: 1}}}}
	change := must.Get(replacement(v, lost, &Plan{Part: part, Backup: b.Backup, Census: Census{Seed: []byte{1}}}, false))
	w.m = must.Get(control.Changed(w.m, change))
	heir := w.m.Shard(change.Shards[0].Id)
	w.logs[heir.Id] = b.logs[slices.Index(b.Parts, part)].within(heir)
	w.act("accepted_loss", lost.Id, "new_shard", heir.Id, "last_entry_kept", heir.Loss.Index, "log_of_shard", heir.Loss.Shard)
	if released {
		w.entries = append(w.entries, LossEntry(w.m, heir, 1))
		w.m = must.Get(control.Changed(w.m, &pb.MapChange{Values: []*pb.Value{control.ReleaseValue(heir.Id, &pb.Release{Epoch: heir.Loss.Epoch})}}))
		w.act("released_shard", heir.Id)
	}
	return w.serve(), true
}

// change revokes a name, makes a token that would replace another, and changes the root key, a retention and a quota.
func (w world) change() world {
	w = w.then("change")
	w.changes++
	w.rootKey, w.m.Settings.HistoryRetentionMs = fmt.Sprint("key-", w.changes), 100+int64(w.changes)
	quotas := []*pb.Value{{Name: pb.QuotaPrefix, Data: []byte{w.changes}}}
	w.m.Values = register.With(w.m.Values, quotas)
	w.logAccess(&pb.AccessChange{RootKey: w.rootKey, Retentions: register.RetentionsOf(w.m), Quotas: quotas})
	w.logAccess(&pb.AccessChange{Token: &pb.Token{Key: []byte{w.changes}, Name: "healthy", Replaces: 7}})
	name := fmt.Sprint("name-", len(w.revoked))
	w.revoked = append(w.revoked, name)
	w.logAccess(&pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Names: []string{name}, Number: 9}}})
	return w.serve()
}

func (w world) resume(ended bool) world {
	w = w.then("resume, ended: %t", ended)
	w.entries = append(w.entries, &pb.RecordEntry{Recovery: &pb.Recovery{Start: new(pb.Recovery_Start)}})
	if w.openStart = !ended; ended {
		w.entries = append(w.entries, &pb.RecordEntry{Recovery: &pb.Recovery{EndedStarts: []uint64{uint64(len(w.entries))}}})
	}
	if w.started {
		return w
	}
	w.started, w.idle = true, true
	w.ceiling *= 2
	w = w.serve()
	w.idle = false
	return w.serve()
}

// restore makes a cluster with all the evidence. It does not start it.
func (w world) restore(from int) world { return w.restoreWith(from, allEvidence) }

// restoreWith begins the record anew unless the evidence has it.
func (w world) restoreWith(from, has int) world {
	e := w.evidence(from, has)
	plan := must.Get(Decide(e))
	w = w.then("restore source %d with the evidence %04b", from, has)
	tag := fmt.Sprint("r", len(w.lineage))
	m := must.Get(plan.Map(machinesTagged(tag), make([][]byte, len(e.Source.Parts)), time.Time{}))
	m.Settings.Provisional, m.Settings.FirstEpoch = false, uint32(100*len(w.lineage))
	m.Values = register.With(m.Values, []*pb.Value{control.ReleaseValue(control.Group, &pb.Release{Epoch: m.Settings.FirstEpoch})})
	m.SetRecord("record", &pb.RecordMark{Series: 1, Number: 1})
	w.anchors = slices.Clone(e.Old.Anchors)
	for i, a := range w.anchors {
		w.anchors[i].Report = a.Report.CloneVT()
		w.anchors[i].Report.Retirement = &pb.Retirement{Reason: retirementReason, Successors: append(slices.Clip(a.Report.Retirement.GetSuccessors()), tag)}
	}
	w.accessLog = plan.Access.Restore(m, plan.Backup.RootKey, pki.FirstAdminName, time.Time{}, false)
	w.recorded, w.rootKey = len(w.accessLog), plan.Backup.RootKey
	entry := plan.Entry(m, "")
	if has&hasRecord == 0 {
		w.entries, entry.Origin = nil, pb.RecordEntry_LOSS
	}
	e.Record.SetLog(entry, w.accessLog)
	w.m, w.started, w.entries, w.lineage = m, false, append(w.entries, entry), append(w.lineage, lineage.New(m))
	w.logs = map[uint32]shardLog{}
	for i, log := range w.sources[from].logs {
		w.logs[m.Shards[1+i].Id] = shardLog{keptOf(plan, i, log), log.last}
	}
	return w
}

// keptOf returns the verdicts of a part that a plan keeps.
func keptOf(plan *RestorePlan, part int, log shardLog) []verdict {
	return slices.DeleteFunc(slices.Clone(log.verdicts), func(v verdict) bool {
		return slices.ContainsFunc(plan.Shortened, func(s Shortened) bool { return s.Part == part && !s.History.Contains(v.hash, v.hash, v.shard, v.index) })
	})
}

// doubts reports whether a plan puts a verdict of a part in doubt.
func doubts(plan *RestorePlan, part int, v verdict) bool {
	return slices.ContainsFunc(plan.Doubted, func(s Shortened) bool {
		return s.Part == part && slices.ContainsFunc(s.History, func(cut *pb.HistoryCut) bool {
			return !History{{Heir: math.MaxUint32, First: cut.First, Last: cut.Last, Shard: cut.Shard, Index: cut.Index}}.Contains(v.hash, v.hash, v.shard, v.index)
		})
	})
}

// next returns every world that one more event can make.
func (w world) next() (worlds []world) {
	if w.openStart {
		return nil
	}
	worlds = append(worlds, w.resume(true), w.resume(false))
	for from := range w.sources {
		worlds = append(worlds, w.restore(from), w.restore(from).resume(true))
	}
	if !w.started {
		return worlds
	}
	if shards := w.m.Shards[1:]; len(shards) == 1 && !control.Held(w.m, shards[0]) {
		worlds = append(worlds, w.split(shards[0].Id))
	}
	for _, shard := range w.m.Shards[1:] {
		for from := range w.sources {
			for _, released := range []bool{true, false} {
				if after, ok := w.lose(shard, from, released); ok {
					worlds = append(worlds, after)
				}
			}
		}
	}
	return append(worlds, w.change(), w.join())
}

// The kinds of evidence. The last two are the files that release 0.5 would have left.
const (
	hasRecord = 1 << iota
	hasAnchors
	hasOldLog
	hasOldLineage
	allEvidence = hasRecord | hasAnchors
)

func (w world) evidence(from, has int) Evidence {
	b := w.sources[from]
	e := Evidence{
		Source: b.Backup, SourceLog: b.accessLog, Record: must.Get(adminrecord.Fold(nil)), Old: new(OldMachines), CA: testIssuer.CA, Issuer: testIssuer, RootKeys: []string{"key"},
		Statements: Statements{OldClusterIsOff: true, RecordIsLost: true}, SignedByNodes: true,
	}
	for i := range w.changes {
		e.RootKeys = append(e.RootKeys, fmt.Sprint("key-", i+1))
	}
	for _, log := range b.logs {
		var c Census
		for _, v := range log.verdicts {
			c.LastVerdict = v.index
		}
		e.Censuses = append(e.Censuses, c)
	}
	if has&hasRecord == 0 {
		e.RecordFailure = adminrecord.ErrAbsent
	}
	for i, entry := range w.entries {
		if has&hasRecord != 0 {
			entry = entry.CloneVT()
			entry.Number = uint64(i + 1)
			must.Do(e.Record.Add(&adminrecord.Entry{RecordEntry: entry}))
		}
	}
	old := &pb.RecordEntry{OldFiles: new(pb.OldAdminFiles)}
	if has&hasOldLog != 0 {
		e.Record.SetLog(old, w.accessLog)
	}
	if has&hasOldLineage != 0 {
		old.OldFiles.Lineage = must.Get(json.Marshal(lineage.Lineage{Clusters: w.lineage}))
	}
	must.Do(e.Record.Apply(old))
	if has&hasAnchors != 0 {
		e.Old.Anchors = slices.Clip(w.anchors)
	}
	if has&hasAnchors != 0 && w.started {
		node := &pb.AnchorState_Node{Name: w.m.Nodes[0].Name, Record: w.m.Roster(w.m.Nodes[0].Id).WithIDCeiling(w.ceiling)}
		report := &pb.AnchorReport{Life: &pb.AnchorLife{State: pb.AnchorLifeState_LIFE_WARM}, Nodes: []*pb.AnchorState_Node{node}}
		e.Old.Anchors = append(e.Old.Anchors, OldAnchor{w.m.Anchors[0], report})
	}
	return e
}

// check decides on one source with some of the evidence, and says what is wrong with the outcome. It counts the kinds of outcome.
func (w world) check(from, has int, seen map[string]int) string {
	e, recorded := w.evidence(from, has), has&hasRecord != 0
	if e.RecordIsLost = false; !recorded {
		if _, err := Decide(e); err == nil {
			return "it goes on without the record, and without the admin's statement"
		}
		e.RecordIsLost = true
	}
	plan, err := Decide(e)
	switch {
	case (err != nil) != (recorded && w.openStart):
		return fmt.Sprintf("a start is open: %t, and it gives %v", w.openStart, err)
	case err != nil:
		seen["refused"]++
		return ""
	case !recorded && (!plan.Access.NeedsConfirmation() || !strings.HasPrefix(plan.Unknown[0], "Without the record")):
		return "it does not say that the record is lost"
	}
	// Only where all that knew of a cut is gone may a plan, which says so, bring something back.
	knowsCuts := recorded || has&hasOldLog != 0 && has&hasOldLineage != 0 || has&(hasAnchors|hasOldLog) != 0 && len(w.lineage) == 1
	for i, log := range w.sources[from].logs {
		kept := keptOf(plan, i, log)
		for _, v := range log.verdicts {
			switch keeps := slices.Contains(kept, v); {
			case keeps && doubts(plan, i, v) && recorded:
				return fmt.Sprintf("it doubts %+v, though the record has every cut", v)
			case keeps && doubts(plan, i, v):
				seen["doubted"]++
			case keeps && w.givenUp[v.id] && knowsCuts:
				return fmt.Sprintf("it brings back %+v", v)
			case !keeps && !w.givenUp[v.id] && (recorded || has&hasOldLineage == 0): // That file can't show that a restore never started.
				return fmt.Sprintf("it drops %+v, which was never given up", v)
			case !keeps:
				seen["left out"]++
			}
		}
	}
	for _, name := range w.revoked {
		if plan.Access.Table.Lookup(name).Revoked == 0 && (recorded || has&hasOldLog != 0) {
			return "it undoes the revocation of " + name
		}
	}
	if recorded {
		if wrong := w.checkSettings(plan); wrong != "" {
			return wrong
		}
	}
	seen["planned"]++
	return ""
}

// checkSettings says what a plan that has the record has undone of the admins' last change.
func (w world) checkSettings(plan *RestorePlan) string {
	m := plan.Backup.Map
	switch {
	case w.changes == 0:
	case plan.Backup.RootKey != fmt.Sprint("key-", w.changes):
		return "it goes back to the root key " + plan.Backup.RootKey
	case m.Settings.HistoryRetentionMs != 100+int64(w.changes):
		return fmt.Sprint("it goes back to the retention ", m.Settings.HistoryRetentionMs)
	case !slices.Equal(m.Value(pb.QuotaPrefix), []byte{w.changes}):
		return fmt.Sprintf("it goes back to the quota %x", m.Value(pb.QuotaPrefix))
	}
	return ""
}

// choicesOf describes all that a plan for a source has chosen.
func (w world) choicesOf(plan *RestorePlan, from int) string {
	text := fmt.Sprintf("the root key %s, %d objections, the replaced name's revocation %d, and the verdicts", plan.Backup.RootKey, len(plan.Objections), plan.Access.Table.Lookup("healthy").Revoked)
	for i, log := range w.sources[from].logs {
		text += fmt.Sprint(slices.DeleteFunc(keptOf(plan, i, log), func(v verdict) bool { return doubts(plan, i, v) }))
	}
	return text
}

func trustsClocks(plan *RestorePlan) bool {
	return slices.ContainsFunc(plan.Unknown, func(text string) bool { return strings.Contains(text, FloorByClocks) })
}

// checkAgain says how a plan is the worse for a restore that never started, after which the old anchors have been stopped.
func (w world) checkAgain(first, second, has int) string {
	direct, attempted := must.Get(Decide(w.evidence(second, has))), w.restoreWith(first, has)
	again := must.Get(Decide(attempted.evidence(second, hasRecord)))
	// Without the record, the first source may know what the second lacks. And only the nodes that it names can have been vouched for.
	informs := has&hasRecord == 0 && first > second || len(w.sources[first].accessLog) > len(w.sources[second].accessLog)
	sameNodes := has&hasRecord != 0 && !trustsClocks(must.Get(Decide(w.evidence(first, has))))
	switch want, got := w.choicesOf(direct, second), w.choicesOf(again, second); {
	case got != want && (has&hasRecord != 0 || !informs && len(w.lineage) == 1):
		return fmt.Sprintf("it takes %s, in place of %s", got, want)
	case again.Backup.Map.IDCeiling() < direct.Backup.Map.IDCeiling():
		return "its floor is lower"
	case !trustsClocks(again) && again.Backup.Map.IDCeiling() < w.ceiling:
		return "it trusts the clocks, and does not say so"
	case again.Access.Proven && !direct.Access.Proven && (!informs || has&hasRecord == 0):
		return "it takes its access for proven"
	case direct.Access.Proven && !again.Access.Proven && sameNodes:
		return "it has lost the proof of its access"
	}
	return ""
}

// visit calls a function for every world that so many events can make.
func (w world) visit(events int, do func(world)) {
	do(w)
	if events > 0 {
		for _, next := range w.next() {
			next.visit(events-1, do)
		}
	}
}

func TestARestoreThatNeverStartedWeakensNoLaterPlan(t *testing.T) {
	t.Parallel()
	newWorld().visit(*historyLength-1, func(w world) {
		for first := range w.sources {
			for second := range w.sources {
				for _, has := range []int{allEvidence, hasRecord, hasAnchors} {
					if !w.started || w.openStart {
						return
					} else if wrong := w.checkAgain(first, second, has); wrong != "" {
						t.Fatalf("after %sand a restore of source %d with the evidence %04b, one of source %d is wrong: %s", w.story, first, has, second, wrong)
					}
				}
			}
		}
	})
}

func TestARestoreRefusesOrRevivesNothingAfterEveryShortHistory(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	newWorld().visit(*historyLength, func(w world) {
		seen["histories"]++
		for from := range w.sources {
			for has := range hasOldLineage << 1 {
				if wrong := w.check(from, has, seen); wrong != "" {
					t.Fatalf("after %sa restore of source %d with the evidence %04b is wrong: %s", w.story, from, has, wrong)
				}
			}
		}
	})
	t.Log(seen)
	must.Equal(t, min(seen["refused"], seen["left out"], seen["doubted"], seen["planned"]) > 0, true)
}

func TestTheFloorOfARestorePassesEveryIDThatIsKnownToHaveBeenDecided(t *testing.T) {
	const ahead = int64(1) << 46
	floor := func(e Evidence) (floor int64, doubted bool) {
		plan := must.Get(Decide(e))
		_, floor = control.LatestLoss(must.Get(plan.Map(machinesTagged("new"), [][]byte{nil}, time.Time{})))
		return floor, trustsClocks(plan)
	}
	w := newWorld()
	e := w.evidence(0, allEvidence)
	e.Old.Anchors[0].Report.Nodes[0].Record.IdCeilingMs = ahead
	millis, doubted := floor(e)
	must.Equal(t, millis > ahead && !doubted, true)

	w.entries = append(w.entries, &pb.RecordEntry{Recovery: &pb.Recovery{FloorMs: ahead}})
	millis, doubted = floor(w.evidence(0, hasRecord))
	must.Equal(t, millis > ahead && doubted, true)
}

func TestARestoreGoesOnUnderTheLastRootKeyOrRefuses(t *testing.T) {
	w := newWorld().then("")
	w.logAccess(&pb.AccessChange{RootKey: "later"})
	choose := func(asked string, file ...string) string {
		e := w.evidence(0, allEvidence)
		e.Record.AskedRootKey, e.RootKeys = asked, file
		plan := must.Get(Decide(e))
		return fmt.Sprint(plan.Backup.RootKey, " ", len(plan.Objections))
	}
	must.Equal(t, choose("", "key", "later"), "later 0")
	must.Equal(t, choose("", "key"), "key 1")
	must.Equal(t, choose("asked", "key", "later", "asked"), "asked 0")
	must.Equal(t, choose("asked", "key", "later"), "key 1")
}

// A longer search has found this. The first source's log has parted from the record's, so its restore can't carry the token over.
func TestAKeyThatOnlyAnUnstartedRestoreHasEndedForAnotherLogsTokenStays(t *testing.T) {
	must.Equal(t, newWorld().join().restore(0).resume(true).change().checkAgain(1, 0, allEvidence), "")
}

func TestARestoreAsksForTheRootKeyIfTwoLogsThatHavePartedEachNameOne(t *testing.T) {
	w := newWorld().then("")
	w.logUnrecorded(&pb.AccessChange{RootKey: "unrecorded"})
	w.rootKey = "unrecorded"
	e := w.serve().restore(0).resume(true).evidence(1, allEvidence)
	e.RootKeys = []string{"key", "unrecorded"}
	must.Equal(t, strings.Contains(fmt.Sprint(must.Get(Decide(e)).Objections), "either may be the later one"), true)
}

// Release 0.4 did not record what a restore kept.
func TestARestoreWithoutCutsPutsAllOfAnEarlierSourceInDoubt(t *testing.T) {
	w := newWorld().restore(0).resume(true)
	w.entries[1].Recovery.Restore.Cuts = nil
	for _, rehearsal := range []bool{false, true} {
		e := w.evidence(0, allEvidence)
		e.Rehearsal = rehearsal
		plan := must.Get(Decide(e))
		must.Equal(t, [2]bool{doubts(plan, 0, w.decided[0]), len(plan.Shortened) == 0}, [2]bool{!rehearsal, true})
		must.Equal(t, strings.Contains(fmt.Sprint(plan.Unknown), "no record says how much it kept"), true)
		// No loss may go on from that source, whose seed would have no doubts.
		must.Equal(t, must.Get(plan.Map(machinesTagged("new"), [][]byte{nil}, time.Time{})).Shards[1].Loss.RolledBack, !rehearsal)
	}
}

// restartRecord begins the record anew from the running cluster, as record restart does.
func (w world) restartRecord() world {
	w = w.then("restart the record")
	begun := &pb.RecordEntry{Origin: pb.RecordEntry_LOSS, Serving: new(w.m.RestoreTag()), AccessChanges: w.accessLog, Access: w.m.Access}
	begun.Recovery = &pb.Recovery{MapRestore: w.m.OwnRestore(), MapLosses: w.m.AcceptedLosses()}
	w.entries, w.recorded = []*pb.RecordEntry{begun}, len(w.accessLog)
	return w
}

func TestARecordThatWasBegunAgainRevivesNothingAndDropsNothing(t *testing.T) {
	t.Parallel()
	exact := 0
	newWorld().visit(*historyLength, func(w world) {
		if !w.started || w.openStart {
			return
		}
		w = w.restartRecord()
		for from, source := range w.sources {
			plan := must.Get(Decide(w.evidence(from, hasRecord)))
			for i, log := range source.logs {
				kept := keptOf(plan, i, log)
				for _, v := range log.verdicts {
					keeps := slices.Contains(kept, v)
					if keeps == w.givenUp[v.id] && (!keeps || !doubts(plan, i, v)) {
						t.Fatalf("after %sa restore of source %d keeps %+v: %t", w.story, from, v, keeps)
					}
				}
			}
			if len(plan.Doubted) > 0 {
				unread := w.evidence(from, hasRecord)
				for i := range unread.Censuses {
					unread.Censuses[i].LastVerdict, unread.Censuses[i].lastOfObject = 0, 0
				}
				fetchable := &pb.Backup{RootKey: "named"}
				if must.Get(Decide(unread)).CheckFetchable(fetchable) == nil {
					t.Fatalf("after %sthe nodes may fetch source %d, whose reading would show a doubt", w.story, from)
				}
			}
			if len(plan.Doubted) == 0 && source.Map.RestoreTag() != w.m.RestoreTag() {
				exact++
			}
		}
	})
	must.Equal(t, exact > 0, true)
}

func TestAMapHasTheCutOfEveryLossThatTheRecordGets(t *testing.T) {
	t.Parallel()
	newWorld().visit(*historyLength, func(w world) {
		clusters := must.Get(w.evidence(0, hasRecord).Record.Clusters())
		recorded := slices.Clone(adminrecord.FindCluster(clusters, w.m.RestoreTag()).Losses)
		slices.Reverse(recorded)
		if inMap := w.m.AcceptedLosses(); !slices.EqualFunc(inMap, recorded, (*pb.HistoryCut).EqualVT) {
			t.Fatalf("after %sthe map has %v, and the record %v", w.story, inMap, recorded)
		}
	})
}

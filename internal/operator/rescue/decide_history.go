package rescue

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The source's map has the cuts that came before it, and the record has those that came after. A record may lack the cut of a loss
// from before it was begun, which is then read from the acts in its access log. The anchors can show that a loss is missing,
// since an heir serves only once a map with its release is anchored.
//
// A restore leaves out only what is known to have been given up. What may have been, it keeps and puts in doubt (store/doubts.go).

// Shortened is a part that reaches beyond some cuts.
type Shortened struct {
	// Part is its index in the manifest.
	Part    int
	History History
	// Earliest is the first of the cuts that it reaches beyond.
	Earliest *pb.HistoryCut
}

// laterCuts are those that have followed a source.
type laterCuts struct {
	// known are exact. What lies beyond an unsure one may have been given up.
	known, unsure History
	// reasons say why some are unsure.
	reasons []string
}

// add takes the cuts of a cluster that was made after the source. They concern each of the source's shards, whatever its ID.
func (c *laterCuts) add(more laterCuts) {
	ofEveryShard := func(h History) (all History) {
		for _, cut := range h {
			all = append(all, &pb.HistoryCut{Heir: math.MaxUint32, First: cut.First, Last: cut.Last, Shard: cut.Shard, Index: cut.Index})
		}
		return all
	}
	c.known, c.unsure = append(c.known, ofEveryShard(more.known)...), append(c.unsure, ofEveryShard(more.unsure)...)
	c.reasons = append(c.reasons, more.reasons...)
}

// doubtAll is for a loss or a restore of which nothing is known.
func (c *laterCuts) doubtAll(reason string) {
	c.unsure, c.reasons = append(c.unsure, &pb.HistoryCut{Heir: math.MaxUint32, Last: math.MaxUint64}), append(c.reasons, reason)
}

func (d *decision) followHistory() error {
	later, m := d.laterCuts(), d.Source.Map
	for i, part := range d.Backup.Parts {
		h, own := slices.Clone(later.known), part.Shard
		for _, shard := range m.Shards[1:] {
			if shard.First <= own.Last && own.First <= shard.Last {
				h = append(h, historyIn(m, shard, part.LogOf().Id)...)
			}
		}
		d.passed = append(d.passed, h.passedBy(part))
		unsure := later.unsure.passedBy(part)
		d.mayDoubt = d.mayDoubt || len(unsure) > 0 && !d.Rehearsal
		last := max(d.Censuses[i].LastVerdict, d.Censuses[i].lastOfObject) // The entries of an idle shard bring back no ID.
		if cut := h.cutBefore(own.First, own.Last, makerOf(part, last), last); cut != nil {
			d.Shortened = append(d.Shortened, Shortened{Part: i, History: h, Earliest: cut})
		}
		if cut := later.unsure.cutBefore(own.First, own.Last, makerOf(part, last), last); cut != nil {
			d.Doubted = append(d.Doubted, Shortened{Part: i, History: unsure, Earliest: cut})
		}
	}
	if len(d.Doubted) == 0 {
		return nil
	}
	unknown := "It is unknown which of the source's verdicts were given up, since " + strings.Join(slices.Compact(later.reasons), ", and ") + ". A source from after that has no such doubt"
	if d.Rehearsal { // No client takes a verdict from its CA, so all contents of a last copy can be read there.
		d.Doubted, unknown = nil, unknown+". A real restore puts them in doubt, and this rehearsal does not"
	}
	d.Unknown = append(d.Unknown, unknown)
	return nil
}

// passedBy returns the cuts that a part's log goes on beyond, each with as much of its range as the part has.
func (h History) passedBy(part *pb.Part) (passed History) {
	for _, cut := range h {
		if !(History{cut}).Contains(part.Shard.First, part.Shard.Last, part.LogOf().Id, part.Log.LastIndex) {
			passed = append(passed, &pb.HistoryCut{First: max(cut.First, part.Shard.First), Last: min(cut.Last, part.Shard.Last), Shard: cut.Shard, Index: cut.Index})
		}
	}
	return passed
}

// laterCuts returns those that have followed the source's map, in its own cluster and in the later ones.
func (d *decision) laterCuts() laterCuts {
	m, tag := d.Source.Map, d.Source.Map.RestoreTag()
	own := adminrecord.FindCluster(d.clusters, tag)
	later := d.clusters[slices.Index(d.clusters, own)+1:] // If the source's cluster is not known, any may have followed it.
	if own == nil {
		own = &adminrecord.Cluster{Tag: tag}
	}
	past := newLosses()
	past.known = control.NextShard(m)
	for _, shard := range m.Shards[1:] {
		past.shards[shard.Id] = &span{root: shard, first: shard.First, last: shard.Last}
		if control.Held(m, shard) {
			past.held[shard.Id] = m.CutAt(shard)
		}
	}
	for _, child := range m.Shards[1:] {
		if parent := past.shards[child.Parent]; child.Unborn && parent != nil {
			parent.last, parent.mayHave = child.First-1, append(parent.mayHave, past.shards[child.Id])
		}
	}
	cuts := d.lossesOf(own, past)
	for _, c := range later {
		switch {
		case !c.MayHaveServed || c.Tag == "":
		case c.Cuts != nil:
			cuts.add(d.cutsOfRestored(c, c.Cuts))
		case c.MapRestore != nil && c.MapRestore.SourceEpoch == m.Settings.FirstEpoch:
			cuts.add(d.cutsOfRestored(c, c.MapRestore.Cuts))
		default:
			cuts.doubtAll(fmt.Sprintf("the restore %s has replaced the source's cluster, and no record says how much it kept", c.Tag))
		}
	}
	return cuts
}

// cutsOfRestored returns those of a cluster's restore, and of its losses.
func (d *decision) cutsOfRestored(c *adminrecord.Cluster, restore History) laterCuts {
	past := newLosses()
	for _, cut := range restore {
		if cut.Heir != 0 {
			past.shards[cut.Heir] = &span{root: &pb.ShardInfo{Id: cut.Heir}, first: cut.First, last: cut.Last}
			past.known = max(past.known, cut.Heir+1)
		}
	}
	cuts := d.lossesOf(c, past)
	cuts.known = append(cuts.known, restore...)
	if len(c.UnsureCuts) > 0 {
		cuts.unsure, cuts.reasons = append(cuts.unsure, c.UnsureCuts...), append(cuts.reasons, fmt.Sprintf("the restore %s has put them in doubt", c.Tag))
	}
	return cuts
}

// lossesOf returns the cuts of those of a cluster's losses that may have told a client anything.
func (d *decision) lossesOf(c *adminrecord.Cluster, l *losses) laterCuts {
	l.first = l.known
	for _, act := range d.actsOf(c.Tag) { // A recorded cut goes before the act, which lacks its exact range.
		if act.Kind != "released_shard" || !slices.ContainsFunc(c.Losses, func(cut *pb.HistoryCut) bool { return fmt.Sprint(cut.Heir) == act.Subject }) {
			l.follow(act)
		}
	}
	for _, cut := range c.Losses {
		delete(l.held, cut.Heir)
		l.known = max(l.known, cut.Heir+1)
	}
	// Only a record that was kept while the cluster ran, or its anchors if no cluster has followed it, can show that an heir was never released.
	watched := d.served.Last != nil && (!c.BeforeRecord || c.Tag == d.served.Last.Tag)
	isLast := slices.ContainsFunc(d.Access.Machines.Nodes, func(n *pb.NodeInfo) bool { return d.tagOf(n.Name) == c.Tag })
	exact := watched || d.vouched && isLast
	records := d.anchoredRecords(func(node string) bool { return d.tagOf(node) == c.Tag })
	var unsure []*pb.HistoryCut
	for heir := range l.known {
		released := func(r *pb.Record) bool { return r.LastHeir >= heir && !slices.Contains(r.HeldHeirs, heir) }
		switch {
		case l.held[heir] == nil:
		case slices.ContainsFunc(records, released):
			l.release(heir)
		case !exact:
			unsure = append(unsure, l.held[heir])
		}
	}
	cuts := l.cuts(unsure)
	cuts.known = append(cuts.known, c.Losses...)
	for _, r := range records {
		if r.LastHeir >= l.known && (!watched || !slices.Contains(r.HeldHeirs, r.LastHeir)) {
			cuts.doubtAll(fmt.Sprintf("the old anchors show that shard %d was made by accepting a loss, which neither the source nor the record has", r.LastHeir))
			break
		}
	}
	return cuts
}

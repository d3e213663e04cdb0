package rescue

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The source's map has the cuts that came before it, and the record has those that came after. Release 0.5 recorded no cuts of losses,
// so those are read from the acts in its access log. The anchors can show that a loss is missing, since an heir serves only once
// a map with its release is anchored.

// Shortened is a part from which a restore leaves out what was given up.
type Shortened struct {
	// Part is its index in the manifest.
	Part    int
	History History
	// Earliest is the first of the cuts that it reaches beyond.
	Earliest *pb.HistoryCut
}

func (d *decision) followHistory() error {
	later, err := d.laterCuts()
	if err != nil {
		if err := d.CannotLeaveOut(err, d.Rehearsal); err != nil {
			return err
		}
	}
	m := d.Source.Map
	for i, part := range d.Source.Parts {
		h, own := slices.Clone(later), part.Shard
		for _, shard := range m.Shards[1:] {
			if shard.First <= own.Last && own.First <= shard.Last {
				h = append(h, historyIn(m, shard, part.LogOf().Id)...)
			}
		}
		d.passed = append(d.passed, h.passedBy(part))
		last := max(d.Censuses[i].LastVerdict, d.Censuses[i].lastOfObject) // The entries of an idle shard bring back no ID.
		if cut := h.cutBefore(own.First, own.Last, makerOf(part, last), last); cut != nil {
			d.Shortened = append(d.Shortened, Shortened{Part: i, History: h, Earliest: cut})
		}
	}
	return nil
}

// CannotLeaveOut takes the reason why what was given up has to stay in the source, and returns the refusal.
// A rehearsal only notes it, since no client takes a verdict from its CA. So the contents of a last copy can always be read.
func (p *RestorePlan) CannotLeaveOut(reason error, rehearsal bool) error {
	if !rehearsal {
		return fmt.Errorf("%w. If it is the only copy, restore it with --rehearsal, and commit the contents from there to a new cluster", reason)
	}
	p.Unknown = append(p.Unknown, "This rehearsal may have changes that were given up, and a real restore refuses its source: "+reason.Error())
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

const errSecondVerdicts = "The source may have IDs of which clients were told that they can never commit. Use a source from after that"

// laterCuts returns those that have followed the source's map, in its own cluster and in the later ones.
func (d *decision) laterCuts() (History, error) {
	m, tag := d.Source.Map, d.Source.Map.RestoreTag()
	own := adminrecord.FindCluster(d.clusters, tag)
	later := d.clusters[slices.Index(d.clusters, own)+1:] // If the source's cluster is not known, any may have followed it.
	if own == nil {
		own = &adminrecord.Cluster{Tag: tag}
	}
	past := losses{known: control.NextShard(m), shards: map[uint32]*pb.ShardInfo{}, held: map[uint32]*pb.HistoryCut{}}
	for _, shard := range m.Shards[1:] {
		if past.shards[shard.Id] = shard; control.Held(m, shard) {
			past.held[shard.Id] = cutAt(m, shard)
		}
	}
	h, err := d.lossesOf(own, past)
	for _, c := range later {
		switch {
		case err != nil || !c.MayHaveServed || c.Tag == "":
		case c.Cuts == nil:
			err = fmt.Errorf("the restore %s has replaced the source's cluster, and no record says how much it kept. %s", c.Tag, errSecondVerdicts)
		default:
			var cuts History
			cuts, err = d.cutsOfRestored(c)
			h = append(h, cuts...)
		}
	}
	return h, err
}

// cutsOfRestored returns all of a cluster that was made after the source. They concern each of the source's shards, whatever its ID.
func (d *decision) cutsOfRestored(c *adminrecord.Cluster) (History, error) {
	past := losses{shards: map[uint32]*pb.ShardInfo{}, held: map[uint32]*pb.HistoryCut{}}
	for _, cut := range c.Cuts {
		if cut.Heir != 0 {
			past.shards[cut.Heir], past.known = &pb.ShardInfo{Id: cut.Heir, First: cut.First, Last: cut.Last}, max(past.known, cut.Heir+1)
		}
	}
	h, err := d.lossesOf(c, past)
	h = append(h, c.Cuts...)
	for i, cut := range h {
		h[i] = cut.CloneVT()
		h[i].Heir = math.MaxUint32
	}
	return h, err
}

// losses follows one cluster's shards from some moment on.
type losses struct {
	// shards has, by ID, the shard of that moment that each later one has come from.
	shards map[uint32]*pb.ShardInfo
	// held has the cuts of the heirs that are not known to have been released.
	held map[uint32]*pb.HistoryCut
	// first is the ID of the first later shard, and known is above that of every heir that some evidence describes.
	first, known uint32
	served       History
}

// lossesOf returns the cuts of those of a cluster's losses that may have told a client anything.
func (d *decision) lossesOf(c *adminrecord.Cluster, l losses) (History, error) {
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
	records := d.Old.Records(func(node string) bool { return d.tagOf(node) == c.Tag })
	for _, r := range records {
		if r.LastHeir >= l.known && (!d.hasRecord || !slices.Contains(r.HeldHeirs, r.LastHeir)) {
			return nil, fmt.Errorf("the old anchors show that shard %d was made by accepting a loss, which neither the source nor the record has. %s", r.LastHeir, errSecondVerdicts)
		}
	}
	// Only a record that was kept while the cluster ran, or its anchors if no cluster has followed it, can show that an heir was never released.
	isLast := slices.ContainsFunc(d.Access.Machines.Nodes, func(n *pb.NodeInfo) bool { return d.tagOf(n.Name) == c.Tag })
	exact := d.hasRecord && (!c.BeforeRecord || c.Tag == d.Record.Serving) || d.vouched && isLast
	for heir := range l.known {
		released := func(r *pb.Record) bool { return r.LastHeir >= heir && !slices.Contains(r.HeldHeirs, heir) }
		if l.held[heir] != nil && (!exact || slices.ContainsFunc(records, released)) {
			l.release(heir)
		}
	}
	return append(l.served, c.Losses...), nil
}

// follow takes one of the access log's acts.
func (l *losses) follow(act *pb.Act) {
	id, _ := strconv.ParseUint(act.Subject, 10, 32) // Any other subject gives 0, which is no shard with objects.
	subject, made := uint32(id), uint32(detailOf(act, "new_shard", 0))
	switch root := l.shards[subject]; {
	case root == nil || made != 0 && made < l.first: // That act came before the moment.
	case act.Kind == "split_shard":
		l.shards[made] = root
	case act.Kind == "accepted_loss":
		cut := &pb.HistoryCut{Heir: made, First: root.First, Last: root.Last, Shard: uint32(detailOf(act, "log_of_shard", id)), Index: detailOf(act, "last_entry_kept", 0)}
		if earlier := l.held[cut.Shard]; earlier != nil && cut.Index > 0 {
			cut.Shard, cut.Index = earlier.Shard, earlier.Index
		}
		delete(l.held, subject) // Any release of it came before this act.
		l.shards[made], l.held[made], l.known = root, cut, max(l.known, made+1)
	case act.Kind == "released_shard" && l.held[subject] != nil:
		l.release(subject)
	}
}

// release counts an heir's cut. Release 0.4 did not say whose log a loss went on from, so its index counts for the first shard too.
func (l *losses) release(heir uint32) {
	cut, root := l.held[heir], l.shards[heir]
	if l.served = append(l.served, cut); root.Id < cut.Shard && !root.Unborn {
		l.served = append(l.served, &pb.HistoryCut{Heir: root.Id + 1, First: cut.First, Last: cut.Last, Shard: root.Id, Index: cut.Index})
	}
	delete(l.held, heir)
}

// detailOf returns one of an act's numbers, or a default if it lacks that.
func detailOf(act *pb.Act, name string, otherwise uint64) uint64 {
	for _, detail := range act.Details {
		if number, err := strconv.ParseUint(string(detail.Data), 10, 64); detail.Name == name && err == nil {
			return number
		}
	}
	return otherwise
}

// actsOf returns the acts that the record's access log has of one cluster.
func (d *decision) actsOf(tag string) []*pb.Act {
	var first []*pb.Act
	byTag, current := map[string][]*pb.Act{}, ""
	for _, encoded := range d.Record.Log {
		change := new(pb.AccessChange)
		_ = change.UnmarshalVT(encoded) // The record has verified it.
		restored := change.Event == pb.AccessChange_RESTORE || change.Event == pb.AccessChange_UNPROVEN_RESTORE
		if restored && len(change.Machines.GetNodes()) > 0 {
			current = tagIn(change.Machines.Nodes[0].Name)
			byTag[current] = nil
		}
		if current == "" {
			first = append(first, change.Acts...)
		} else {
			byTag[current] = append(byTag[current], change.Acts...)
		}
	}
	if acts, found := byTag[tag]; found || tag != d.Source.Map.RestoreTag() {
		return acts
	}
	return first // The log began in the source's cluster.
}

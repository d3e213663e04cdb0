package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// MaxShards limits a map, which every node gets whole after each change.
const MaxShards = 4096

// Changed returns the map after a change: the same one if the change is in force already, or is refused.
func Changed(old *pb.ClusterMap, c *pb.MapChange) (*pb.ClusterMap, error) {
	if c.IfVersion != nil && *c.IfVersion != old.Version {
		return old, fmt.Errorf("the map has version %d by now, not %d", old.Version, *c.IfVersion)
	}
	if c.AddNode != nil && old.Settings.GetSpareRoom() && !c.KnowsSpareRoom { // An earlier release could start from that node's folder.
		return old, errors.New("this cluster takes no node from an earlier release: upgrade the ledgerlock command")
	}
	c = c.CloneVT()
	d := draft{old.CloneVT(), old.Version + 1}
	d.Settings = cmp.Or(c.Settings, d.Settings)
	err := errors.Join(
		checkSettings(d.Settings), d.setValues(c.Values), d.setAnchors(c.Anchors), d.addNode(c.AddNode), d.removeNode(c), d.keepNode(c.KeepNode),
		d.removeAnchors(c.RemoveAnchors), d.dropShards(c.DropShards), d.putShards(c.Shards), d.split(c.Split), d.readdress(c.Readdress),
	)
	err = errors.Join(err, d.setZones(c), d.excuseEarlierLosses(old), checkSeeds(old, c), checkAnchorsStay(old, c))
	Redate(d.ClusterMap, c.Redate)
	d.Settings.Provisional = d.Settings.Provisional && !c.FinalDate
	d.Settings.SpareRoom = d.Settings.SpareRoom && d.LevelInUse() < pb.Level2
	d.settle(c.Settle)
	d.dismiss()
	if err = cmp.Or(err, d.checkRanges()); err != nil || d.EqualVT(old) {
		return old, err
	}
	d.Version = d.next
	return d.ClusterMap, nil
}

// draft is a map that is being changed.
type draft struct {
	*pb.ClusterMap
	next uint64 // This will be the map's version, if it does change.
}

func checkSettings(s *pb.Settings) error {
	if s.RotateEveryMs <= 0 || s.ElectionTimeoutMs <= 0 {
		return errors.New("the rotation period and the election time-out must be positive")
	}
	return nil
}

func (d draft) setValues(values []*pb.Value) error {
	for _, v := range values {
		at, found := d.FindValue(v.Name)
		if found {
			d.Values = slices.Delete(d.Values, at, at+1)
		}
		if len(v.Data) > 0 {
			d.Values = slices.Insert(d.Values, at, v)
		}
	}
	if err := d.dropRegister(values); err != nil {
		return err
	}
	if size := (&pb.ClusterMap{Values: d.Values}).SizeVT(); size > d.ValuesLimit() {
		return fmt.Errorf("the map's values would take %d bytes, which is over the limit of %d", size, d.ValuesLimit())
	}
	return nil
}

// checkFree refuses a machine whose name or address another one has. Names are folders' too, so case doesn't count.
func (d draft) checkFree(name, address string, self any) error {
	if name == "" || address == "" {
		return errors.New("a machine needs a name and an address")
	}
	type machine interface {
		GetName() string
		GetAddress() string
	}
	var others []machine
	for _, n := range d.Nodes {
		others = append(others, n)
	}
	for _, a := range d.Anchors {
		others = append(others, a)
	}
	for _, n := range d.FormerNodes {
		if strings.EqualFold(n.Name, name) {
			return fmt.Errorf("%s was removed, and a node's name is never used again", n.Name)
		}
	}
	for _, other := range others {
		switch {
		case other == self:
		case strings.EqualFold(other.GetName(), name):
			return fmt.Errorf("the name %s is taken, by the machine at %s", other.GetName(), other.GetAddress())
		case strings.EqualFold(other.GetAddress(), address):
			return fmt.Errorf("%s is the address of %s", address, other.GetName())
		}
	}
	return nil
}

func (d draft) setAnchors(anchors []*pb.AnchorInfo) error {
	for _, a := range anchors {
		old := d.Anchor(a.Name)
		if err := d.checkFree(a.Name, a.Address, old); err != nil {
			return err
		}
		switch strict := d.LevelInUse() >= pb.Level3; {
		case old == nil:
			d.Anchors = append(d.Anchors, &pb.AnchorInfo{Name: a.Name, Address: a.Address, Set: a.Set})
		case strict && a.Set != "" && a.Set != old.Set:
			return fmt.Errorf("the name %s is taken, by an anchor of another set", a.Name)
		case old.Address != a.Address, strict && a.Moves > old.Moves:
			old.Address, old.Moves = a.Address, d.MovesOfSuccessor(old)
		}
	}
	return nil
}

func (d draft) removeAnchors(names []string) error {
	goes := func(a *pb.AnchorInfo) bool { return slices.Contains(names, a.Name) }
	for _, name := range names {
		if i := slices.IndexFunc(d.Nodes, func(n *pb.NodeInfo) bool { return slices.Contains(n.Anchors, name) }); i >= 0 {
			return fmt.Errorf("%s uses %s, and keeps its set for life: replace the anchor, or remove the node first", d.Nodes[i].Name, name)
		}
		for _, other := range d.Anchors {
			if a := d.Anchor(name); a != nil && other.Set == a.Set && !goes(other) {
				return fmt.Errorf("a set goes as a whole, and %s is in one with %s", other.Name, name)
			}
		}
	}
	d.Anchors = slices.DeleteFunc(d.Anchors, goes)
	return nil
}

func (d draft) addNode(n *pb.NodeInfo) error {
	if n == nil {
		return nil
	}
	if old := d.NodeNamed(n.Name); old != nil {
		if n.Id = old.Id; n.EqualVT(old) {
			return nil
		}
	}
	if err := d.checkFree(n.Name, n.Address, nil); err != nil {
		return err
	}
	if found := len(d.AnchorsOf(n)); !isSetSize(found, d.LevelInUse()) || found != len(n.Anchors) {
		return fmt.Errorf("%v is not a set of this cluster's anchors", n.Anchors)
	}
	if n.Id = uint32(len(d.Nodes) + len(d.FormerNodes) + 1); n.Id > pb.MaxNodeID {
		return fmt.Errorf("a cluster can have %d nodes in all its life", pb.MaxNodeID)
	}
	d.Nodes = append(d.Nodes, n)
	return nil
}

// NextShard is the ID that a new shard gets.
func NextShard(m *pb.ClusterMap) uint32 {
	last := m.LastShard
	for _, s := range m.Shards {
		last = max(last, s.Id)
	}
	return last + 1
}

func (d draft) dropShards(ids []uint32) error {
	if slices.Contains(ids, Group) {
		return errors.New("the control group can't be dropped")
	}
	if len(ids) > 0 {
		d.LastShard = NextShard(d.ClusterMap) - 1
		d.Shards = slices.DeleteFunc(d.Shards, func(s *pb.ShardInfo) bool { return slices.Contains(ids, s.Id) })
	}
	return nil
}

// putShards adds shards, and changes their members. A new member's replica gets its ID here.
func (d draft) putShards(shards []*pb.ShardInfo) error {
	for _, s := range shards {
		old := d.Shard(s.Id)
		switch {
		case old == nil && (s.Id != NextShard(d.ClusterMap) || len(d.Shards) > MaxShards):
			return fmt.Errorf("the next shard is %d, not %d, and a cluster has at most %d", NextShard(d.ClusterMap), s.Id, MaxShards)
		case old != nil && old.Version != s.Version:
			return fmt.Errorf("shard %d has changed meanwhile", s.Id)
		case !slices.ContainsFunc(s.Members, func(m *pb.Member) bool { return !m.Leaving }):
			return fmt.Errorf("shard %d would have no member", s.Id)
		case slices.ContainsFunc(old.GetMembers(), func(m *pb.Member) bool { return s.MemberOn(m.Node) == nil }):
			return fmt.Errorf("a member of shard %d can go only once its log has dropped it", s.Id)
		}
		for _, m := range s.Members {
			was := old.MemberOn(m.Node)
			if d.Node(m.Node) == nil || s.MemberOn(m.Node) != m {
				return fmt.Errorf("shard %d names node %d twice, or there is no such node", s.Id, m.Node)
			}
			m.Replica = cmp.Or(was.GetReplica(), pb.ReplicaID(d.next, m.Node))
			m.Joining = old != nil && (was == nil || was.Joining || was.Leaving) && !m.Leaving
		}
		if old == nil {
			s.Version, s.Origin = d.next, nil
			d.Shards = append(d.Shards, s)
			slices.SortStableFunc(d.Shards[1:], func(a, b *pb.ShardInfo) int { return cmp.Compare(a.First, b.First) })
		} else if !slices.EqualFunc(old.Members, s.Members, (*pb.Member).EqualVT) {
			d.touch(old).Members = s.Members
		}
	}
	return nil
}

// touch prepares a shard to be changed.
func (d draft) touch(s *pb.ShardInfo) *pb.ShardInfo {
	s.Origin, s.Version = s.AsMade().CloneVT(), d.next
	return s
}

// split plans a child for the upper half of a shard. It is made on its parent's nodes, so it has a majority whenever its parent does.
func (d draft) split(id uint32) error {
	parent := d.Shard(id)
	switch {
	case id == Group || d.UninitializedChild(id) != nil:
		return nil
	case parent == nil:
		return fmt.Errorf("there is no shard %d", id)
	case !parent.Settled() || Held(d.ClusterMap, parent):
		return fmt.Errorf("shard %d is being moved or made: split it once that is done", id)
	case parent.First == parent.Last:
		return fmt.Errorf("shard %d has a single hash", id)
	}
	child := &pb.ShardInfo{Id: NextShard(d.ClusterMap), First: parent.Last - (parent.Last-parent.First-1)/2, Last: parent.Last, Parent: id, Unborn: true}
	if d.LevelInUse() >= pb.Level2 {
		child.InheritedEpoch = d.EpochOf(parent)
	}
	for _, m := range parent.Members {
		child.Members = append(child.Members, &pb.Member{Node: m.Node})
	}
	return d.putShards([]*pb.ShardInfo{child})
}

// settle takes a leader's word that its group is as the map wants it. Only this deletes a replica of a group that goes on.
func (d draft) settle(report *pb.MapChange_Settle) {
	s := d.Shard(report.GetShard())
	if report == nil || s == nil || s.Version != report.Version || s.Settled() {
		return
	}
	d.touch(s).Members = slices.DeleteFunc(s.Members, (*pb.Member).GetLeaving)
	for _, m := range s.Members {
		m.Joining = false
	}
	if parent := d.Shard(s.Parent); s.Unborn && parent != nil {
		d.touch(parent).Last = s.First - 1
	}
	s.Unborn = false
}

// checkRanges makes sure that each hash has one owner.
func (d draft) checkRanges() error {
	var next uint64
	ended := false
	for _, s := range d.Shards[1:] {
		if s.Unborn && d.Shard(s.Parent) != nil {
			continue
		}
		if ended || s.First != next || s.Last < s.First {
			return fmt.Errorf("the range of shard %d does not follow the one before", s.Id)
		}
		next, ended = s.Last+1, s.Last+1 == 0
	}
	if !ended {
		return errors.New("the shards' ranges leave some hashes out")
	}
	return nil
}

// Held reports whether a shard starts a new epoch, and may not serve yet.
func Held(m *pb.ClusterMap, s *pb.ShardInfo) bool {
	return s.Loss != nil && ReleaseOf(m, s.Id) == nil
}

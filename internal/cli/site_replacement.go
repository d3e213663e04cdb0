package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

// newAddress stands for what only the admin knows. It is no valid address, so a command that still has it changes nothing.
const newAddress = "HOST:PORT"

// DescribeReplacements gives the commands that replace the silent machines of a cluster with zones. They need the control group.
func DescribeReplacements(s *admin.Status, profilePath string) string {
	if len(s.Zones) == 0 || !s.Shards[0].Serving {
		return ""
	}
	r := replacement{Status: s, dir: clusterDir(profilePath), successors: map[string]string{}}
	for _, a := range s.Anchors {
		if a.Silent {
			r.silent = append(r.silent, a.Name)
			r.writes = append(r.writes, CommandLine("anchor", []string{"replace", a.Name}, []string{"--dir", r.dir, "--address", newAddress}))
		}
	}
	unused := map[string]int{} // Each zone has this many nodes with no replica, which can take a lost one's place.
	for _, n := range s.Nodes {
		if !n.Leaving && !isLost(n) && !holdsReplicas(s, n.Name) {
			unused[n.Zone]++
		}
	}
	for _, n := range s.Nodes {
		if !isLost(n) || n.Leaving {
			continue
		}
		r.silent, r.removals = append(r.silent, n.Name), append(r.removals, CommandLine("node", []string{"remove", n.Name}, []string{"--dir", r.dir}))
		if unused[n.Zone]--; unused[n.Zone] < 0 {
			r.addNode(n)
		}
	}
	if len(r.silent) == 0 {
		return ""
	}
	return r.describe()
}

// isLost reports whether a node has run, and no longer answers.
func isLost(n admin.NodeStatus) bool { return n.Silent && !n.New }

// replacement collects the commands that replace silent machines.
type replacement struct {
	*admin.Status
	dir                      string
	silent, writes, removals []string
	successors               map[string]string // These are the names of the new sets of anchors, by those of the old.
}

func (r *replacement) addNode(lost admin.NodeStatus) {
	flags := []string{"--dir", r.dir, "--address", newAddress}
	if lost.Zone != "" {
		flags = append(flags, "--zone", lost.Zone)
	}
	if slices.Contains(r.unseenSets(), lost.AnchorSet) {
		flags = append(flags, "--anchor-set", r.successorOf(lost.AnchorSet))
	}
	if !hasRootKeys(r.dir, r.Nodes) {
		flags = append(flags, "--root-keys", filepath.Join("ANY-NODE", folder.RootKeysFile))
	}
	r.writes = append(r.writes, CommandLine("node", []string{"add"}, flags))
}

// unseenSets returns the sets of anchors that only lost nodes use, so that nobody reports on them.
func (r *replacement) unseenSets() (sets []string) {
	for _, n := range r.Nodes {
		inUse := slices.ContainsFunc(r.Nodes, func(user admin.NodeStatus) bool { return user.AnchorSet == n.AnchorSet && !isLost(user) })
		if !inUse && !slices.Contains(sets, n.AnchorSet) {
			sets = append(sets, n.AnchorSet)
		}
	}
	return sets
}

func (r *replacement) anchorsOf(set string) (names, zones []string) {
	for _, a := range r.Anchors {
		if a.Set == set {
			names, zones = append(names, a.Name), append(zones, a.Zone)
		}
	}
	return names, zones
}

// successorOf names a new set in the same zones as an old one. The first call adds the command that makes it.
func (r *replacement) successorOf(set string) string {
	for i := 2; r.successors[set] == ""; i++ {
		name := fmt.Sprint(set, "-", i)
		if slices.ContainsFunc(r.Nodes, func(n admin.NodeStatus) bool { return n.AnchorSet == name }) {
			continue
		}
		r.successors[set] = name
		if added, _ := r.anchorsOf(name); added == nil {
			_, zones := r.anchorsOf(set)
			args := append([]string{"add", name}, slices.Repeat([]string{newAddress}, len(zones))...)
			r.writes = append(r.writes, CommandLine("anchor", args, []string{"--dir", r.dir, "--zones", strings.Join(zones, ",")}))
		}
	}
	return r.successors[set]
}

func (r *replacement) describe() string {
	text := fmt.Sprintf("\n\nSilent: %s. If they are gone for good, ", strings.Join(r.silent, ", "))
	if len(r.writes) > 0 {
		text += fmt.Sprintf("write new folders, each for its own %s. Skip any that you have just written:\n  %s\nStart each on its host.", newAddress, strings.Join(r.writes, "\n  "))
	} else {
		text += "start the nodes that you have added."
	}
	if len(r.successors) > 0 {
		text += " A new set of anchors must run before its node is added. It takes the place of one that only silent nodes use."
	}
	for _, set := range r.unseenSets() {
		names, _ := r.anchorsOf(set)
		r.removals = append(r.removals, CommandLine("anchor", append([]string{"remove"}, names...), []string{"--dir", r.dir}))
	}
	if len(r.removals) > 0 {
		text += " Then run:\n  " + strings.Join(r.removals, "\n  ")
	}
	return text
}

// holdsReplicas leaves out those that are still being made.
func holdsReplicas(s *admin.Status, node string) bool {
	return slices.ContainsFunc(s.Shards, func(shard admin.ShardStatus) bool {
		return slices.ContainsFunc(shard.Replicas, func(r admin.ReplicaStatus) bool { return r.Node == node && !r.New })
	})
}

// clusterDir returns the directory that init made, if the profile is in it, and otherwise a word for the admin to replace.
func clusterDir(profilePath string) string {
	dir := filepath.Dir(profilePath)
	if _, err := os.Stat(filepath.Join(dir, profile.AdminFile)); err != nil {
		return "DIR"
	}
	return dir
}

func hasRootKeys(dir string, nodes []admin.NodeStatus) bool {
	return slices.ContainsFunc(nodes, func(n admin.NodeStatus) bool {
		_, err := os.Stat(filepath.Join(dir, n.Name, folder.RootKeysFile))
		return err == nil
	})
}

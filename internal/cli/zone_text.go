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

// This file has what init and status say about zones.

// effectNotes explain the effects that are less than serving.
var effectNotes = []struct {
	effect admin.Effect
	text   string
}{
	{admin.EffectPauses, "some calls wait while that machine is down."},
	{admin.EffectNeedsAdmin, "nodes wait for resume --without, even once that host is back. With three anchors in each of three zones, they would not."},
	{admin.EffectStops, "some shards have no majority of replicas, or their nodes no majority of anchors, until the zone returns."},
	{admin.EffectUnknown, "some machines have no zone. Give them one in the topology file, or later with: ledgerlock zone set ZONE NAME..."},
}

// DescribeZoneLosses is empty for a cluster without zones.
func DescribeZoneLosses(losses []admin.ZoneLoss) string {
	if len(losses) == 0 {
		return ""
	}
	word := func(e admin.Effect) string { return strings.ReplaceAll(string(e), "_", " ") }
	share := func(r admin.Remainder) string {
		if r.Of == 0 {
			return "-"
		}
		return fmt.Sprintf("%d of %d", r.Left, r.Of)
	}
	var zones Table
	var seen []admin.Effect
	zones.Row("WITHOUT ZONE", "REPLICAS", "ANCHORS", "CLUSTER", "+ NODE RESTART", "+ ANCHOR RESTART", "+ ANCHOR REBOOT")
	for _, l := range losses {
		if l.Loss == admin.EffectUnknown {
			l.Replicas, l.Anchors = admin.Remainder{}, admin.Remainder{}
		}
		zones.Row(l.Zone, share(l.Replicas), share(l.Anchors), word(l.Loss), word(l.NodeRestart), word(l.AnchorRestart), word(l.AnchorReboot))
		seen = append(seen, l.Loss, l.NodeRestart, l.AnchorRestart, l.AnchorReboot)
	}
	text := "\n" + zones.String()
	for _, n := range effectNotes {
		if slices.Contains(seen, n.effect) {
			text += fmt.Sprintf("  %s: %s\n", word(n.effect), n.text)
		}
	}
	return text
}

// newAddress stands for what only the admin knows. It is no valid address, so a command that still has it changes nothing.
const newAddress = "HOST:PORT"

// DescribeReplacements gives the commands that replace the silent machines of a cluster with zones. They need the control group.
func DescribeReplacements(s *admin.Status, profilePath string) string {
	if len(s.Zones) == 0 || !s.Shards[0].Serving {
		return ""
	}
	dir := clusterDir(profilePath)
	var silent, writes, removals []string
	for _, a := range s.Anchors {
		if a.Silent {
			silent = append(silent, a.Name)
			writes = append(writes, CommandLine("anchor", []string{"replace", a.Name}, []string{"--dir", dir, "--address", newAddress}))
		}
	}
	unused := map[string]int{} // Each zone has this many nodes with no replica, which can take a silent one's place.
	for _, n := range s.Nodes {
		if !n.Leaving && !holdsReplicas(s, n.Name) {
			unused[n.Zone]++
		}
	}
	for _, n := range s.Nodes {
		if !n.Silent || n.Leaving || !holdsReplicas(s, n.Name) {
			continue
		}
		silent, removals = append(silent, n.Name), append(removals, CommandLine("node", []string{"remove", n.Name}, []string{"--dir", dir}))
		if unused[n.Zone]--; unused[n.Zone] >= 0 {
			continue
		}
		flags := []string{"--dir", dir, "--address", newAddress}
		if n.Zone != "" {
			flags = append(flags, "--zone", n.Zone)
		}
		if !hasRootKeys(dir, s.Nodes) {
			flags = append(flags, "--root-keys", filepath.Join("ANY-NODE", folder.RootKeysFile))
		}
		writes = append(writes, CommandLine("node", []string{"add"}, flags))
	}
	if len(silent) == 0 {
		return ""
	}
	text := fmt.Sprintf("\n\nSilent: %s. If they are gone for good, ", strings.Join(silent, ", "))
	if len(writes) > 0 {
		text += fmt.Sprintf("write new folders, each for its own %s. Skip any that you have just written:\n  %s\nStart each on its host.", newAddress, strings.Join(writes, "\n  "))
	} else {
		text += "start the nodes that you have added."
	}
	if len(removals) > 0 {
		text += " Then run:\n  " + strings.Join(removals, "\n  ")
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

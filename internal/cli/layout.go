package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

// maxLoopback bounds the nodes, and the anchors, of a cluster on one machine.
const maxLoopback = 1000

// LayoutFlags are the flags of init and up.
type LayoutFlags struct {
	Dir, Topology, record                             string
	nodes, anchors, zones, shards, replicas, basePort int
	rotateEvery                                       time.Duration
	KeepContents, KeepHistory                         Period
}

func AddLayoutFlags(cmd *cobra.Command) *LayoutFlags {
	f, flags := AddMachineFlags(cmd), cmd.Flags()
	flags.StringVar(&f.record, "record", "", RecordUsage+" (default: the topology's, or $"+adminrecord.Variable+", or DIR/record for development)")
	flags.IntVar(&f.shards, "shards", 0, "shards (default: one for each node)")
	flags.DurationVar(&f.rotateEvery, "rotate-every", 10*time.Minute, "time between key rotations")
	flags.Var(&f.KeepContents, "contents-retention", "how long replaced contents stay (default: for ever)")
	flags.Var(&f.KeepHistory, "history-retention", "how long verdicts and replaced versions stay (default: for ever)")
	return f
}

// AddMachineFlags adds those that restore takes too.
func AddMachineFlags(cmd *cobra.Command) *LayoutFlags {
	f, flags := new(LayoutFlags), cmd.Flags()
	flags.StringVar(&f.Dir, "dir", "", "the cluster's `directory`")
	flags.IntVar(&f.nodes, "nodes", 3, "nodes on loopback")
	flags.IntVar(&f.anchors, "anchors", 3, "anchors on loopback: 1, 3, 5, 6 or 9")
	flags.IntVar(&f.zones, "zones", 0, "spread the machines on loopback over zone-1, zone-2, ...")
	flags.IntVar(&f.replicas, "replicas", 0, "replicas of each shard: 3 or 5 (default 3, or 1 on a single node)")
	flags.IntVar(&f.basePort, "base-port", 0, "the first node's `port`; the other nodes and then the anchors follow (default: free ports)")
	flags.StringVar(&f.Topology, "topology", "", "a TOML `file` that names real hosts, in place of loopback")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	for _, name := range []string{"nodes", "anchors", "zones", "base-port"} {
		cmd.MarkFlagsMutuallyExclusive("topology", name)
	}
	return f
}

func (f *LayoutFlags) AdminProfile() string { return filepath.Join(f.Dir, profile.AdminFile) }

// Create makes the cluster.
func (f *LayoutFlags) Create(cmd *cobra.Command) (*topology.Topology, error) {
	t, err := f.Machines(cmd)
	if err == nil {
		_, err = deploy.Init(f.Dir, t)
	}
	return t, err
}

// Machines describes the cluster. A flag that was given overrides the topology file.
func (f *LayoutFlags) Machines(cmd *cobra.Command) (t *topology.Topology, err error) {
	given, machines := cmd.Flags().Changed, f.nodes+f.anchors
	switch {
	case f.Dir == "":
		return nil, UsageErrorf("--dir is empty")
	case min(f.nodes, f.anchors) < 1 || max(f.nodes, f.anchors) > maxLoopback:
		return nil, UsageErrorf("--nodes and --anchors are 1 to %d", maxLoopback)
	case f.zones < 0:
		return nil, UsageErrorf("--zones is negative")
	case given("rotate-every") && f.rotateEvery <= 0:
		return nil, UsageErrorf("--rotate-every must be positive")
	case given("base-port") && (f.basePort < 1 || f.basePort > 65536-machines):
		return nil, UsageErrorf("--base-port is 1 to %d, for %d machines", 65536-machines, machines)
	case given("topology"):
		if t, err = topology.Load(f.Topology); err != nil {
			return nil, err
		}
	case given("base-port"):
		t = topology.Loopback(topology.PortsFrom(f.basePort, machines), f.nodes)
	default:
		ports, err := topology.ReservePorts(machines)
		if err != nil {
			return nil, err
		}
		ports.Release()
		t = topology.Loopback(ports.Addresses, f.nodes)
	}
	t.DealZones(f.zones)
	t.Record = cmp.Or(f.record, t.Record)
	if given("shards") {
		t.Shards = f.shards
	}
	if given("replicas") {
		t.Replicas = f.replicas
	}
	if given("rotate-every") {
		t.RotateEvery.Duration = f.rotateEvery
	}
	if given("contents-retention") {
		t.ContentsRetention.Duration = f.KeepContents.Duration()
	}
	if given("history-retention") {
		t.HistoryRetention.Duration = f.KeepHistory.Duration()
	}
	return t, nil
}

// Report says what has been made, and what to do next.
func (f *LayoutFlags) Report(cmd *cobra.Command, output *ClientFlags, t *topology.Topology) error {
	var table Table
	var machines []map[string]string
	for _, m := range append(t.Nodes, t.Anchors...) {
		table.Row(Quote(filepath.Join(f.Dir, m.Name)), m.Address)
		machines = append(machines, map[string]string{"name": m.Name, "address": m.Address, "folder": filepath.Join(f.Dir, m.Name)})
	}
	next := "Start them all with: " + CommandLine("up", nil, []string{"--dir", f.Dir})
	if f.Topology != "" {
		next = "Copy each folder to its host, and start it there with: ledgerlock serve FOLDER"
	}
	if !t.Development {
		next += "\nOnce they all run, start the cluster with: " + CommandLine("resume", nil, []string{"--profile", f.AdminProfile()})
	}
	if t.HasSetOfThree() {
		Note(cmd, "a set of three anchors can't survive another anchor's reboot while one of them is dead: "+
			"its nodes then wait for an admin. A set of five survives that, so use five in production, or nine over three sites")
	}
	result, losses := map[string]any{"profile": f.AdminProfile(), "machines": machines}, t.ZoneLosses()
	if losses != nil {
		result["zones"] = losses
	}
	return output.Print(cmd, result,
		fmt.Sprintf("%s%s\n%s\nThe admin's profile is %s. The CA's key is beside it, in ca.key.", &table, DescribeZoneLosses(losses), next, Quote(f.AdminProfile())))
}

package main

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

// layoutFlags are the flags of init and up.
type layoutFlags struct {
	dir, topology                                     string
	nodes, anchors, zones, shards, replicas, basePort int
	rotateEvery                                       time.Duration
	keepContents, keepHistory                         period
}

// maxLoopback bounds the nodes, and the anchors, of a cluster on one machine.
const maxLoopback = 1000

func addLayoutFlags(cmd *cobra.Command) *layoutFlags {
	f, flags := addMachineFlags(cmd), cmd.Flags()
	flags.IntVar(&f.shards, "shards", 0, "shards (default: one for each node)")
	flags.DurationVar(&f.rotateEvery, "rotate-every", 10*time.Minute, "time between key rotations")
	flags.Var(&f.keepContents, "contents-retention", "how long replaced contents stay (default: for ever)")
	flags.Var(&f.keepHistory, "history-retention", "how long verdicts and replaced versions stay (default: for ever)")
	return f
}

// addMachineFlags adds those that restore takes too.
func addMachineFlags(cmd *cobra.Command) *layoutFlags {
	f, flags := new(layoutFlags), cmd.Flags()
	flags.StringVar(&f.dir, "dir", "", "the cluster's `directory`")
	flags.IntVar(&f.nodes, "nodes", 3, "nodes on loopback")
	flags.IntVar(&f.anchors, "anchors", 3, "anchors on loopback: 1, 3, 5, 6 or 9")
	flags.IntVar(&f.zones, "zones", 0, "spread the machines on loopback over zone-1, zone-2, ...")
	flags.IntVar(&f.replicas, "replicas", 0, "replicas of each shard: 3 or 5 (default 3, or 1 on a single node)")
	flags.IntVar(&f.basePort, "base-port", 0, "the first node's `port`; the other nodes and then the anchors follow (default: free ports)")
	flags.StringVar(&f.topology, "topology", "", "a TOML `file` that names real hosts, in place of loopback")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	for _, name := range []string{"nodes", "anchors", "zones", "base-port"} {
		cmd.MarkFlagsMutuallyExclusive("topology", name)
	}
	return f
}

func (f *layoutFlags) adminProfile() string { return filepath.Join(f.dir, profile.AdminFile) }

// create makes the cluster.
func (f *layoutFlags) create(cmd *cobra.Command) (*topology.Topology, error) {
	t, err := f.machines(cmd)
	if err == nil {
		_, err = deploy.Init(f.dir, t)
	}
	return t, err
}

// machines describes the cluster. A flag that was given overrides the topology file.
func (f *layoutFlags) machines(cmd *cobra.Command) (t *topology.Topology, err error) {
	given, machines := cmd.Flags().Changed, f.nodes+f.anchors
	switch {
	case f.dir == "":
		return nil, usageErrorf("--dir is empty")
	case min(f.nodes, f.anchors) < 1 || max(f.nodes, f.anchors) > maxLoopback:
		return nil, usageErrorf("--nodes and --anchors are 1 to %d", maxLoopback)
	case f.zones < 0:
		return nil, usageErrorf("--zones is negative")
	case given("rotate-every") && f.rotateEvery <= 0:
		return nil, usageErrorf("--rotate-every must be positive")
	case given("base-port") && (f.basePort < 1 || f.basePort > 65536-machines):
		return nil, usageErrorf("--base-port is 1 to %d, for %d machines", 65536-machines, machines)
	case given("topology"):
		if t, err = topology.Load(f.topology); err != nil {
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
		t.ContentsRetention.Duration = f.keepContents.Duration()
	}
	if given("history-retention") {
		t.HistoryRetention.Duration = f.keepHistory.Duration()
	}
	return t, nil
}

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --dir D",
		Short: "Make a cluster's files",
		Long: `Make a folder for each node and anchor, the CA's certificate ca.pem and key ca.key, and the profile admin.toml.
Neither that key nor that profile can be revoked, so keep both safe, and off the nodes.
Give people profiles of their own, with enroll --role.

Without --topology it is a development cluster on loopback. Any other starts only once you have run resume.`,
		Args: arguments(),
	}
	f, output := addLayoutFlags(cmd), addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		t, err := f.create(cmd)
		if err != nil {
			return err
		}
		return f.report(cmd, output, t)
	}
	return cmd
}

// report says what has been made, and what to do next.
func (f *layoutFlags) report(cmd *cobra.Command, output *clientFlags, t *topology.Topology) error {
	var table table
	var machines []map[string]string
	for _, m := range append(t.Nodes, t.Anchors...) {
		table.row(quote(filepath.Join(f.dir, m.Name)), m.Address)
		machines = append(machines, map[string]string{"name": m.Name, "address": m.Address, "folder": filepath.Join(f.dir, m.Name)})
	}
	next := "Start them all with: " + commandLine("up", nil, []string{"--dir", f.dir})
	if f.topology != "" {
		next = "Copy each folder to its host, and start it there with: ledgerlock serve FOLDER"
	}
	if !t.Development {
		next += "\nOnce they all run, start the cluster with: " + commandLine("resume", nil, []string{"--profile", f.adminProfile()})
	}
	if t.HasSetOfThree() {
		note(cmd, "a set of three anchors can't survive another anchor's reboot while one of them is dead: "+
			"its nodes then wait for an admin. A set of five survives that, so use five in production, or nine over three sites")
	}
	result, losses := map[string]any{"profile": f.adminProfile(), "machines": machines}, t.ZoneLosses()
	if losses != nil {
		result["zones"] = losses
	}
	return output.print(cmd, result,
		fmt.Sprintf("%s%s\n%s\nThe admin's profile is %s. The CA's key is beside it, in ca.key.", &table, describeZoneLosses(losses), next, quote(f.adminProfile())))
}

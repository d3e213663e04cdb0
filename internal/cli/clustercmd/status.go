package clustercmd

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func StatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, anchors, shards and keys",
		Long: `Show nodes, anchors, shards and keys, with the reason for anything unhealthy.
With zones, it also says what the loss of each would leave, and how to replace machines that don't answer.
It exits 0 only if every shard takes commits and every replica has joined, and 4 if it can't tell in time.

With --strict, every node also reads all of its stores, so that no unseen damage can make one disk the last copy.
A large cluster needs --wait for that. Add --quick to leave it out, if you will only restart a machine and keep its disk.
If nothing is wrong but contents that no node has, it waits no longer, and fails with the code "damaged".`,
		Args: cli.Arguments(),
	}
	f := cli.AddClientFlags(cmd)
	wait := cmd.Flags().Duration("wait", 0, "wait this long, in place of --timeout, for the cluster to be healthy")
	strict := cmd.Flags().Bool("strict", false, "fail on any problem, a lost anchor or a broken link included: use it before stopping a machine")
	quick := cmd.Flags().Bool("quick", false, "with --strict, don't have the nodes read their stores")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *wait > 0 {
			f.Timeout = *wait
			f.AwaitProfile(cmd)
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			status, err := awaitStatus(c.Ctx, statusCalls{
				await: func(final func(*admin.Status) bool) (*admin.Status, error) {
					return local.AwaitStatus(c.Ctx, c.Client, final)
				},
				check: c.Client.Admin().CheckStores,
			}, *wait > 0, *strict, *quick)
			if err != nil {
				return err
			}
			if status.Keys.Active != 0 { // The control group answers.
				c.NoteMachines()
			}
			report := struct {
				Healthy bool `json:"healthy"`
				*admin.Status
			}{status.Healthy(), status}
			if err := f.Print(cmd, report, describeStatus(status)+cli.DescribeReplacements(status, f.Profile)); err != nil || passes(status, *strict) {
				return err
			}
			return whyNot(status, *strict)
		})
	}
	return cmd
}

// statusCalls get a status: the first that is final, or one after the nodes have read their stores.
type statusCalls struct {
	await func(final func(*admin.Status) bool) (*admin.Status, error)
	check func(context.Context) (*admin.Status, error)
}

func awaitStatus(ctx context.Context, calls statusCalls, wait, strict, quick bool) (checked *admin.Status, _ error) {
	// No wait brings lost contents back, and they must not keep the stores from being read for other damage.
	sound := func(s *admin.Status) bool { return passes(s, strict) || onlyLacksContents(s) }
	final := func(s *admin.Status) bool { return !wait || sound(s) }
	for {
		status, err := calls.await(final)
		if err == nil && strict && !quick && sound(status) {
			status, err = calls.check(ctx)
		}
		switch {
		case err != nil && checked != nil: // The time has run out while that problem was being repaired.
			return checked, nil
		case err != nil, final(status), ctx.Err() != nil:
			return status, err
		}
		checked = status
	}
}

func passes(s *admin.Status, strict bool) bool {
	return s.Healthy() && (!strict || len(s.Problems()) == 0 && !s.AccessUnconfirmed)
}

// onlyLacksContents reports whether a strict status fails only for contents that no node has.
func onlyLacksContents(s *admin.Status) bool {
	lacking := 0 // Each of these replicas is one problem.
	for _, shard := range s.Shards {
		for _, r := range shard.Replicas {
			if r.DamagedVersions > 0 && !r.Seeking {
				lacking++
			}
		}
	}
	return lacking > 0 && len(s.Problems()) == lacking && s.Healthy() && !s.AccessUnconfirmed
}

// whyNot says why a status does not pass. It calls the cluster unhealthy only for a fault, and never for a doubt.
func whyNot(s *admin.Status, strict bool) error {
	silent := slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.Silent })
	faulty := strict && (len(s.Faults()) > 0 || s.AccessUnconfirmed)
	switch {
	case strict && onlyLacksContents(s):
		return fmt.Errorf("nothing else is wrong, but for some versions %w", ledgerlock.ErrDamaged)
	case s.KnownUnhealthy() && silent:
		return cli.CodeUnhealthy.Errorf("the cluster is not healthy, and some nodes don't answer")
	case s.KnownUnhealthy():
		return cli.CodeUnhealthy.Errorf("the cluster is not healthy")
	case faulty && s.Healthy():
		return cli.CodeUnhealthy.Errorf("the cluster serves, but has problems")
	case faulty:
		return cli.CodeUnhealthy.Errorf("the cluster has problems")
	}
	return cli.CodeUnknown.Errorf("it is unknown whether the cluster is healthy, since some of it has not answered in time. Give it longer with --wait")
}

func describeStatus(s *admin.Status) string {
	var machines, shards cli.Table
	state := func(good bool) string { return map[bool]string{true: "ok", false: "PROBLEM"}[good] }
	machineState := func(problem string, unknown bool, slow *admin.Slowness) string {
		if unknown {
			return "UNKNOWN"
		}
		if problem == "" && slow != nil && !slow.Recovering {
			return "slow"
		}
		return state(problem == "")
	}
	machine := func(name, address, zone, state string) {
		if len(s.Zones) == 0 {
			machines.Row(name, address, state)
		} else {
			machines.Row(name, address, state, cmp.Or(zone, "-"))
		}
	}
	machine("MACHINE", "ADDRESS", "ZONE", "STATE")
	for _, n := range s.Nodes {
		shown := machineState(n.Problem, n.Unknown, n.Slow)
		if n.Leaving && n.Problem == "" {
			shown = "leaving"
		}
		machine(n.Name, n.Address, n.Zone, shown)
	}
	for _, a := range s.Anchors {
		machine(a.Name, a.Address, a.Zone, machineState(a.Problem, a.Unknown, a.Slow))
	}
	shards.Row("SHARD", "LEADER", "JOINED", "KEY GENERATION", "STATE")
	for _, shard := range s.Shards {
		joined := 0
		for _, r := range shard.Replicas {
			if r.Joined {
				joined++
			}
		}
		generation := "-" // The control group has no generation, and a shard that is down reports none.
		if shard.KeyGeneration > 0 {
			generation = fmt.Sprint(shard.KeyGeneration)
		}
		shown := state(shard.Serving && shard.Problem == "")
		if shard.Unknown {
			shown = "UNKNOWN"
		}
		shards.Row(shard.Name(), cmp.Or(shard.Leader, "-"), fmt.Sprintf("%d of %d", joined, len(shard.Replicas)), generation, shown)
	}
	text := fmt.Sprintf("Cluster %s\n\n%s%s\n%s\n%s", s.Cluster, &machines, cli.DescribeZoneLosses(s.Zones), &shards, cli.DescribeKeys(s.Keys))
	if s.LeaderZone != "" {
		text += "\nLeaders are kept in the zone " + cli.Quote(s.LeaderZone) + ", where they can be."
	}
	text += describeDatagrams(s) + describeExpiries(s.Nodes)
	if s.AccessUnconfirmed {
		text += "\n\nThe cluster was restored, and serves only admin.toml until its access is confirmed. Run: ledgerlock clients"
	}
	if s.UpgradeUnfinished {
		text += "\n\nThe upgrade is not finished, so this release's protections are off. Once every machine runs it, run: ledgerlock finish-upgrade"
	}
	if slow := s.SlowMachines(); len(slow) > 0 {
		text += "\n\nSlow:\n  " + strings.Join(slow, "\n  ")
	}
	if hot := s.HotShards(); len(hot) > 0 {
		text += "\n\nHot:\n  " + strings.Join(hot, "\n  ")
	}
	if faults := s.Faults(); len(faults) > 0 {
		text += "\n\nProblems:\n  " + strings.Join(faults, "\n  ")
	}
	if doubts := s.Doubts(); len(doubts) > 0 {
		text += "\n\nUnknown:\n  " + strings.Join(doubts, "\n  ")
	}
	return text
}

// describeDatagrams says how clients' calls have come, and names the nodes that take only TLS.
func describeDatagrams(s *admin.Status) (text string) {
	var byDatagram, all uint64
	for _, n := range s.Nodes {
		byDatagram, all = byDatagram+n.CallsByDatagram, all+n.CallsByDatagram+n.CallsOverTLS
		if n.NoDatagrams != "" {
			text += fmt.Sprintf("\n%s serves no datagrams: %s.", n.Name, n.NoDatagrams)
		}
	}
	if all == 0 {
		return text
	}
	return fmt.Sprintf("\nSince the nodes started, %d of clients' %d calls have come by datagram, and the rest over TLS.", byDatagram, all) + text
}

// describeExpiries names the clients that the alert on expiring certificates can't.
func describeExpiries(nodes []admin.NodeStatus) (text string) {
	const soon = 30 * 24 * time.Hour
	for _, n := range nodes {
		line := fmt.Sprintf("\nThe certificate of %q, which is connected, expires at %s.", n.ExpiringClient, n.ClientExpires.Format(time.RFC3339))
		if n.ExpiringClient != "" && time.Until(n.ClientExpires) < soon && !strings.Contains(text, line) {
			text += line
		}
	}
	return text
}

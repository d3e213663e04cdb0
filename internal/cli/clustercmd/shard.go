package clustercmd

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func ShardCommand() *cobra.Command {
	return cli.ParentCommand("shard", "Show where the shards live or why one has halted, or split them",
		shardListCommand(), shardSplitCommand(), shardEvidenceCommand())
}

func shardListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show each shard's share of the objects, its nodes, and any move", Args: cli.Arguments()}
	wait := cmd.Flags().Bool("wait", false, "first follow the moves and splits until the cluster is balanced; every node must be running")
	return resizeCommand(cmd, func(r *resizing, _ []string) error {
		const lookEvery = 2 * time.Second // A move that has just ended may yet free some room.
		var version uint64
		var lookAt time.Time
		m, err := r.follow(func(m *pb.ClusterMap) (bool, error) {
			if !*wait || control.Balanced(m) {
				return true, nil
			}
			if m.Version == version && time.Now().Before(lookAt) {
				return false, nil
			}
			if m.Version == version {
				if full := r.resizer.LackRoom(r.Ctx, m); full != nil {
					return false, fmt.Errorf("the cluster is not balanced, since the next move or split has no room for its copy on %s. "+
						"The space of earlier moves and splits comes back in the background, so run this again before you make more", strings.Join(full, ", "))
				}
			}
			version, lookAt = m.Version, time.Now().Add(lookEvery)
			return false, nil
		})
		if err != nil {
			return err
		}
		return r.printShards(m)
	})
}

func (r *resizing) printShards(m *pb.ClusterMap) error {
	type shard struct {
		ID     uint32   `json:"id"`
		Share  float64  `json:"share"`
		Nodes  []string `json:"nodes"` // The first is the preferred leader.
		Change string   `json:"change,omitempty"`
	}
	var shards []shard
	var table cli.Table
	table.Row("SHARD", "SHARE", "NODES, LEADER FIRST", "CHANGE")
	for _, info := range m.Shards {
		s := shard{info.Id, info.Share(), nodeNames(m, info, func(*pb.Member) bool { return true }), describeChange(m, info)}
		table.Row(groupName(info), fmt.Sprintf("%.2f%%", 100*s.Share), strings.Join(s.Nodes, " "), cmp.Or(s.Change, "-"))
		shards = append(shards, s)
	}
	return r.Print(r.Cmd, map[string]any{"balanced": control.Balanced(m), "shards": shards}, strings.TrimSuffix(table.String(), "\n"))
}

func shardSplitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split (SHARD | --to N)",
		Short: "Halve a shard, or the widest ones until there are N",
		Long: `Give the upper half of a shard's range to a new shard, while both serve. It can't be undone.
A cluster that was made without a number of shards does this by itself as it gains nodes.`,
		Args: cobra.MaximumNArgs(1),
	}
	to := cmd.Flags().Int("to", 0, "the `number` of shards to end with")
	return resizeCommand(cmd, func(r *resizing, args []string) error {
		switch given := cmd.Flags().Changed("to"); {
		case given == (len(args) == 1):
			return cli.UsageErrorf("give either a shard's number, or --to")
		case given && (*to < 1 || *to > control.MaxShards):
			return cli.UsageErrorf("--to is 1 to %d", control.MaxShards)
		case !given:
			id, err := strconv.ParseUint(args[0], 10, 32)
			if err != nil || id == control.Group {
				return cli.UsageErrorf("%s is not a shard's number", cli.Quote(args[0]))
			}
			return r.splitOnce(uint32(id))
		}
		m, err := r.follow(func(m *pb.ClusterMap) (bool, error) { return r.splitNext(m, widestShard(m, *to)) })
		if err != nil {
			return err
		}
		return r.printShards(m)
	})
}

// splitNext asks for the split of s, once no other is under way, and reports whether none is left. Then s is nil.
func (r *resizing) splitNext(m *pb.ClusterMap, s *pb.ShardInfo) (done bool, _ error) {
	if slices.ContainsFunc(m.Shards, (*pb.ShardInfo).GetUnborn) {
		return false, nil
	}
	if s == nil || !s.Settled() || control.Held(m, s) {
		return s == nil, nil
	}
	// It names the map's version, so that a request that is sent twice splits once.
	after, err := r.resizer.Change(r.Ctx, &pb.MapChange{Split: s.Id, IfVersion: &m.Version})
	if after.GetVersion() > m.Version {
		return false, nil
	}
	return false, err
}

// widestShard returns nil once there are enough.
func widestShard(m *pb.ClusterMap, enough int) *pb.ShardInfo {
	if shards := m.Shards[1:]; len(shards) < enough {
		return slices.MaxFunc(shards, func(a, b *pb.ShardInfo) int { return cmp.Compare(a.Share(), b.Share()) })
	}
	return nil
}

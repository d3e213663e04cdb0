package clustercmd

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// resizing is a conversation that changes the map.
type resizing struct {
	*cli.Invocation
	resizer *deploy.Resizer
	dir     string // This is empty if the profile is not a plain file, and --dir was not given.
}

var errNoDir = fmt.Errorf("%w, so give --dir for the new folders", cli.ErrPiped)

// resizeCommand makes a command that changes the map. With --dir, its profile is that directory's admin.toml.
func resizeCommand(cmd *cobra.Command, run func(r *resizing, args []string) error) *cobra.Command {
	f := cli.AddClientFlags(cmd)
	dir := cmd.Flags().String("dir", "", "the cluster's `directory`, which holds admin.toml (default: the profile's)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *dir != "" && !cmd.Flags().Changed("profile") {
			f.Profile = filepath.Join(*dir, profile.AdminFile)
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			p, err := f.LoadProfile()
			if err != nil {
				return err
			}
			if *dir == "" && f.Piped == nil {
				*dir = filepath.Dir(f.Profile)
			}
			resizer := deploy.ResizerOf(p, f.Profile)
			defer resizer.Close()
			err = run(&resizing{c, resizer, *dir}, args)
			if resizer.Unrecorded != nil {
				cli.Note(cmd, "a restore may not know of this change until you run ledgerlock record check: %v", resizer.Unrecorded)
			}
			return err
		})
	}
	return cmd
}

// printFolders says how to start new machines.
func (r *resizing) printFolders(machines []topology.Machine, then string) error {
	type folder struct {
		Name    string `json:"name"`
		Address string `json:"address"`
		Folder  string `json:"folder"`
	}
	for _, m := range machines {
		f := folder{m.Name, m.Address, filepath.Join(r.dir, m.Name)}
		text := fmt.Sprintf("%s is at %s. Start it, on its host, with: %s", f.Name, f.Address, cli.CommandLine("serve", []string{f.Folder}, nil))
		if err := r.Print(r.Cmd, f, text); err != nil {
			return err
		}
	}
	cli.Note(r.Cmd, "%s", then)
	return nil
}

// follow reports the moves and splits until step says that it is done. Step may make changes.
// The time-out starts afresh whenever anything advances.
func (r *resizing) follow(step func(*pb.ClusterMap) (done bool, err error)) (*pb.ClusterMap, error) {
	const pause, detailEvery = 50 * time.Millisecond, 2 * time.Second
	var told []string
	var version uint64
	for detailAt := time.Now().Add(detailEvery); ; host.Sleep(r.Ctx, host.Real, pause) {
		m, err := r.resizer.Change(r.Ctx, nil)
		switch {
		case err == nil:
		case r.Ctx.Err() == nil || version == 0:
			return nil, err
		case len(told) == 0:
			return nil, fmt.Errorf("%w, with nothing under way. A move or a split waits until its nodes are up, and have disk space for its copy: see ledgerlock status", context.Cause(r.Ctx))
		default:
			return nil, fmt.Errorf("%w. The cluster carries on, as soon as it can, with: %s", context.Cause(r.Ctx), strings.Join(told, "; "))
		}
		if done, err := step(m); done || err != nil {
			return m, err
		}
		var status *admin.Status
		if time.Now().After(detailAt) {
			status, _ = r.Admin().Status(r.Ctx) // The status only adds detail.
			detailAt = time.Now().Add(detailEvery)
		} else if m.Version == version {
			continue
		}
		lines := describeChanges(m, status)
		for _, line := range lines {
			if !slices.ContainsFunc(told, func(old string) bool { return strings.HasPrefix(old, line) }) {
				cli.Note(r.Cmd, "%s", line)
				r.Timer.Reset(r.Timeout)
			}
		}
		told, version = lines, m.Version
	}
}

// describeChanges has a line for each group that is being moved or made. The status may be nil.
func describeChanges(m *pb.ClusterMap, status *admin.Status) (lines []string) {
	for _, s := range m.Shards {
		if s.Settled() {
			continue
		}
		line := groupName(s) + ": " + describeChange(m, s)
		if i := slices.IndexFunc(shardsOf(status), func(shard admin.ShardStatus) bool { return shard.ID == s.Id }); i >= 0 {
			for _, replica := range status.Shards[i].Replicas {
				if replica.CopiedBytes != nil {
					line += fmt.Sprintf("; on %s it is %s", replica.Node, replica.Problem)
				}
			}
		}
		lines = append(lines, line)
	}
	return lines
}

func shardsOf(status *admin.Status) []admin.ShardStatus {
	if status == nil {
		return nil
	}
	return status.Shards
}

func groupName(s *pb.ShardInfo) string { return admin.ShardStatus{ID: s.Id}.Name() }

func describeChange(m *pb.ClusterMap, s *pb.ShardInfo) string {
	switch {
	case s.Settled():
		return ""
	case s.Unborn:
		return fmt.Sprint("splitting from shard ", s.Parent)
	}
	text := "moving"
	if from := nodeNames(m, s, (*pb.Member).GetLeaving); from != nil {
		text += " from " + strings.Join(from, ", ")
	}
	if to := nodeNames(m, s, (*pb.Member).GetJoining); to != nil {
		text += " to " + strings.Join(to, ", ")
	}
	return text
}

func nodeNames(m *pb.ClusterMap, s *pb.ShardInfo, wanted func(*pb.Member) bool) (names []string) {
	for _, member := range s.Members {
		if wanted(member) {
			names = append(names, m.Node(member.Node).GetName())
		}
	}
	return names
}

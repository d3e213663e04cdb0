package clustercmd

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func nodeRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Move a node's replicas elsewhere, and take it out of the cluster",
		Long: `Move a node's replicas elsewhere, whether it is alive or dead, and then shut it out for good.
The cluster does that even if this command is interrupted, unless you run it again with --cancel in time.
The time-out runs only while nothing advances.

The node's folder holds the root keys. So the removal stays unfinished, and status --strict fails,
until you have changed the root key, or have destroyed the folder and said so with --folder-destroyed.

Unless the folder is destroyed, the CA also disowns the node, which needs ca.key. Clients then refuse the node,
and with the new ca.pem, verify takes no proof of it.`,
		Args: cli.Arguments("NAME"),
	}
	cancel := cmd.Flags().Bool("cancel", false, "keep a node whose replicas have yet to move")
	destroyed := cmd.Flags().Bool("folder-destroyed", false, "record that the node's folder, and every copy of it, is destroyed")
	cmd.MarkFlagsMutuallyExclusive("cancel", "folder-destroyed")
	return resizeCommand(cmd, func(r *resizing, args []string) error {
		name := args[0]
		if name == "" {
			return cli.UsageErrorf("NAME is empty")
		}
		before, err := r.resizer.Change(r.Ctx, nil)
		if err != nil {
			return err
		}
		finishes := *destroyed && before.Removed(name) || before.AwaitsDisowning(name) // A restore inherits unfinished removals.
		if err := topology.CheckRenamed(before, name); err != nil && !finishes {
			return err
		}
		if *cancel {
			return r.keepNode(name)
		}
		return r.removeNode(before, name, *destroyed)
	})
}

func (r *resizing) keepNode(name string) error {
	if _, err := r.resizer.Change(r.Ctx, &pb.MapChange{KeepNode: name}); err != nil {
		return err
	}
	return r.Print(r.Cmd, map[string]any{"kept": name}, name+" stays in the cluster. Any replicas that have left it move back by themselves, as far as that evens out the nodes.")
}

func (r *resizing) removeNode(before *pb.ClusterMap, name string, destroyed bool) error {
	wait, folder, runs := r.resizer.PrepareRemoval(r.Ctx, before, name)
	if wait > 0 {
		cli.Note(r.Cmd, "waiting %s, so that idle clients can still find the cluster through %s", wait.Round(time.Second), name)
		r.Timer.Reset(wait + r.Timeout)
		host.Sleep(r.Ctx, host.Real, wait)
	}
	if destroyed && runs {
		cli.Note(r.Cmd, "%s still runs, so destroy its folder as soon as this command has ended", name)
	}
	if destroyed {
		folder = &pb.RemovedFolder{Destroyed: true}
	}
	node, left := before.NodeNamed(name), 0
	change := &pb.MapChange{RemoveNode: name, RemovedFolder: folder, SeenCancellations: new(node.GetCancelledRemovals())}
	if _, err := r.resizer.Change(r.Ctx, change); err != nil {
		return err
	}
	after, err := r.follow(func(m *pb.ClusterMap) (bool, error) {
		if now := len(m.FirstPromises(node.GetId())); now != left && now > 0 {
			cli.Note(r.Cmd, "replicas left on %s: %d", name, now)
			left = now
		}
		return !m.NodeNamed(name).GetLeaving(), nil
	})
	if err != nil {
		return fmt.Errorf("%s is not removed yet: %w\nThe cluster shuts it out as soon as its replicas have moved. To keep it, run: %s",
			name, err, cli.CommandLine("node", nil, []string{"remove", name, "--cancel"}))
	}
	if !after.Removed(name) {
		return fmt.Errorf("the removal of %s has been cancelled", name)
	}
	r.forgetNode(node)
	disowned := r.disown(after, name)
	r.Timer.Reset(r.Timeout)
	if err := r.Admin().Record(r.Ctx); err != nil {
		return fmt.Errorf("%s is removed, but a restore would trust its folder again. %w: %w", name, admin.ErrNotRecorded, err)
	}
	return r.printRemoval(name, after.FolderDestroyed(name), disowned)
}

// disown brings the CA's list of disowned nodes up to date, and reports whether that has succeeded.
func (r *resizing) disown(m *pb.ClusterMap, name string) bool {
	listed := slices.Contains(m.Disowned().GetNames(), name)
	if m.FolderDestroyed(name) && !listed {
		return true
	}
	changed, err := r.resizer.Disown(r.Ctx)
	switch {
	case err != nil && m.FolderDestroyed(name):
		cli.Note(r.Cmd, "ca.pem still disowns the proofs of %s, until the first admin repeats this command: %v", name, err)
	case err != nil:
		cli.Note(r.Cmd, "cannot update the list of disowned nodes: %v", err)
	case changed != "":
		cli.Note(r.Cmd, "%s has a new list of disowned nodes, so give it to those who run verify", changed)
	}
	return err == nil || listed
}

// forgetNode clears what this machine has of a removed node, which is nil if an earlier command has removed it.
func (r *resizing) forgetNode(node *pb.NodeInfo) {
	if r.Piped != nil {
		cli.Note(r.Cmd, "%v, so take the node's address out of it yourself", cli.ErrPiped)
	} else if err := r.resizer.Forget(r.Ctx, node.GetAddress()); err != nil {
		cli.Note(r.Cmd, "its address is still in the profile: %v", err)
	}
	if r.dir != "" {
		if err := deploy.RemoveAbandoned(r.dir); err != nil {
			cli.Note(r.Cmd, "cannot clear away the keys that an interrupted node add may have left: %v", err)
		}
	}
}

func (r *resizing) printRemoval(name string, destroyed, disowned bool) error {
	finished, text := destroyed, name+" is removed."
	if !destroyed {
		var err error
		if finished, err = r.resizer.RootKeyChangedSince(r.Ctx, name); err != nil {
			cli.Note(r.Cmd, "cannot tell whether the root key has changed since: %v", err)
		}
	}
	if !finished {
		text += " The removal is unfinished, since its folder holds the root key in use.\n" +
			"Change the root key, or switch it off, destroy its folder and every copy of it, and run: " +
			cli.CommandLine("node", nil, []string{"remove", name, "--folder-destroyed"})
	}
	if !destroyed && !disowned {
		finished = false
		text += "\nClients still trust its folder. As the first admin, with ca.key, run: " + cli.CommandLine("node", nil, []string{"remove", name})
	}
	return r.Print(r.Cmd, map[string]any{"removed": name, "finished": finished}, text)
}

package clustercmd

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/page"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func UpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up --dir D",
		Short: "Run every node and anchor of a cluster on this machine",
		Long: `Run init if D holds no cluster, then every node and anchor in D, until interrupted.

Each logs to D/NAME.log. One that ends is reported, and not restarted: start it again with serve.
After this machine has rebooted, it shows the evidence of resume, and asks for your word.`,
		Args: cli.Arguments(),
	}
	f := cli.AddLayoutFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cli.QueueOutput(cmd)
		if _, err := os.Stat(f.AdminProfile()); errors.Is(err, fs.ErrNotExist) {
			if _, err := f.Create(cmd); err != nil {
				return err
			}
		} else if cmd.Flags().NFlag() > 1 {
			cli.Note(cmd, "%s holds a cluster already, which keeps its own layout and settings", cli.Quote(f.Dir))
		}
		dir, err := host.OpenDir(f.Dir)
		if err != nil {
			return err
		}
		lock, err := dir.Lock()
		if err != nil {
			return err
		}
		defer lock.Close()
		binary, err := os.Executable()
		if err != nil {
			return err
		}
		cluster, err := local.Launch(f.Dir, binary)
		if err != nil {
			return err
		}
		return errors.Join(supervise(cmd, cluster, f.AdminProfile()), cluster.Close())
	}
	return cmd
}

// supervise reports on a cluster until the command is interrupted, a machine can't start, or all have ended.
func supervise(cmd *cobra.Command, cluster *local.Cluster, profile string) error {
	ctx := cmd.Context()
	client, err := ledgerlock.New(cluster.AdminProfile())
	if err != nil {
		return err
	}
	defer client.Close()
	statusPage, err := page.Serve(anyLoopbackPort, page.Through(client))
	if err != nil {
		return err
	}
	defer statusPage.Close()
	switch err := awaitStart(cmd, cluster); {
	case ctx.Err() != nil:
		return nil
	case cluster.Crashed() != nil:
		return cluster.Crashed()
	case err != nil:
		cli.Note(cmd, "%v\nThe machines keep running. See %s or: %s", err, statusPage.URL, cli.CommandLine("status", nil, []string{"--profile", profile}))
	default:
		if profile, err = filepath.Abs(profile); err != nil { // The other terminal may be in any directory.
			return err
		}
		err := cli.PrintLine(cmd, "The cluster is ready. Ctrl-C stops it. Its status page is at\n  %s\nIn another terminal:\n  export LEDGERLOCK_PROFILE=%s",
			statusPage.URL, cli.Quote(profile))
		if err != nil {
			return err
		}
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-cluster.Exits():
			cli.Note(cmd, "%v\nIt is not restarted.", err)
			if !slices.ContainsFunc(cluster.Machines(), cluster.Running) {
				return errors.New("every machine has ended")
			}
		}
	}
}

// awaitStart waits until the cluster is healthy. If its anchors have lost their memory, it asks for the word, and then waits without a limit.
func awaitStart(cmd *cobra.Command, cluster *local.Cluster) (err error) {
	const startTimeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(cmd.Context(), startTimeout)
	defer cancel()
	// The steps grow, since on a slow machine one status can take longer than the first.
	for step := time.Second; ctx.Err() == nil && cluster.Crashed() == nil; step = min(2*step, 5*time.Second) {
		brief, cancel := context.WithTimeout(ctx, step)
		err = cluster.WaitHealthy(brief)
		if cancel(); err == nil {
			return nil
		}
		brief, cancel = context.WithTimeout(ctx, 5*time.Second) // The nodes may have ended.
		r, failure := deploy.Resume(brief, cluster.AdminProfile(), nil, new(pb.Resume))
		cancel()
		isCold := func(a *pb.ResumePlan_Anchor) bool { return a.NeedsWord && a.State != pb.StateAttested }
		if failure == nil && len(r.SilentNodes)+len(r.Obstacles) == 0 && (len(r.Vetoes) > 0 || slices.ContainsFunc(r.Anchors, isCold)) {
			askForWord(cmd, cluster.AdminProfile(), r)
			return cluster.WaitHealthy(cmd.Context())
		}
	}
	return cmp.Or(err, ctx.Err(), cluster.Crashed())
}

// askForWord shows the evidence, and gives the word in the background if the user types it.
func askForWord(cmd *cobra.Command, admin *ledgerlock.Profile, r *deploy.Resumption) {
	flags := []string{"--profile", admin.Path}
	cli.Note(cmd, "the anchors have lost their memory, as after a reboot, so the cluster waits.\n\n%s\n", describeResumption(r, new(pb.Resume)))
	if r.Token == "" {
		cli.Note(cmd, "it can't resume, because %s.\nThe machines keep running. See: %s", strings.Join(r.Vetoes, ";\nand "), cli.CommandLine("resume", nil, flags))
		return
	}
	cli.Note(cmd, "to confirm that, type yes, or run: %s", cli.CommandLine("resume", nil, append(flags, "--confirm", r.Token)))
	local.AllowBackgroundReads()
	go func() {
		for answers := bufio.NewScanner(cmd.InOrStdin()); answers.Scan(); {
			if !strings.EqualFold(strings.TrimSpace(answers.Text()), "yes") {
				continue
			}
			if now, err := deploy.Resume(cmd.Context(), admin, nil, &pb.Resume{Confirm: r.Token}); err != nil || !now.Given {
				cli.Note(cmd, "the word was not given. See why with: %s", cli.CommandLine("resume", nil, flags))
			}
			return
		}
	}()
}

package main

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/page"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up --dir D",
		Short: "Run every node and anchor of a cluster on this machine",
		Long: `Run init if D holds no cluster, then every node and anchor in D, until interrupted.

Each logs to D/NAME.log. One that ends is reported, and not restarted: start it again with serve.`,
		Args: arguments(),
	}
	f := addLayoutFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		queueOutput(cmd)
		if _, err := os.Stat(f.adminProfile()); errors.Is(err, fs.ErrNotExist) {
			if _, err := f.create(cmd); err != nil {
				return err
			}
		} else if cmd.Flags().NFlag() > 1 {
			note(cmd, "%s holds a cluster already, which keeps its own layout and settings", quote(f.dir))
		}
		dir, err := host.OpenDir(f.dir)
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
		cluster, err := local.Launch(f.dir, binary)
		if err != nil {
			return err
		}
		return errors.Join(supervise(cmd, cluster, f.adminProfile()), cluster.Close())
	}
	return cmd
}

// supervise reports on a cluster until the command is interrupted, a machine can't start, or all have ended.
func supervise(cmd *cobra.Command, cluster *local.Cluster, profile string) error {
	const startTimeout = 30 * time.Second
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
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	switch err := cluster.WaitHealthy(starting); {
	case ctx.Err() != nil:
		return nil
	case cluster.Crashed() != nil:
		return cluster.Crashed()
	case err != nil:
		note(cmd, "%v\nThe machines keep running. See %s or: %s", err, statusPage.URL, commandLine("status", nil, []string{"--profile", profile}))
	default:
		if profile, err = filepath.Abs(profile); err != nil { // The other terminal may be in any directory.
			return err
		}
		err := printLine(cmd, "The cluster is ready. Ctrl-C stops it. Its status page is at\n  %s\nIn another terminal:\n  export LEDGERLOCK_PROFILE=%s",
			statusPage.URL, quote(profile))
		if err != nil {
			return err
		}
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-cluster.Exits():
			note(cmd, "%v\nIt is not restarted.", err)
			if !slices.ContainsFunc(cluster.Machines(), cluster.Running) {
				return errors.New("every machine has ended")
			}
		}
	}
}

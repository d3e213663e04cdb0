package recoverycmd

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/web"
)

func backupFollowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "follow DEST",
		Short: "Keep an archive within seconds of the cluster",
		Long: `Copy all that the cluster holds to DEST, and then each change, until interrupted. "restore --from DEST" needs no other backup.

It needs an archiver's profile, which gives no key and allows nothing else, or an admin's.
It outlasts any outage of the cluster or of DEST, and goes on where DEST ends, so it can be killed at any time.
A second follower of the same DEST stands by, and takes over within seconds.

A base is a full copy, with the changes since. A new one is made after a change of the root key or the CA, an accepted loss or a restore,
if the follower fell behind the history retention, and otherwise each week, or once in the cluster's shorter retention if that is longer.

` + cli.PlacesHelp,
		Example: `  ledgerlock enroll archiver --role archiver --out archiver.toml
  ledgerlock backup follow s3://backups/ledgerlock --profile archiver.toml --metrics 127.0.0.1:7411`,
		Args: cli.Arguments("DEST"),
	}
	f, keep, every := cli.AddClientFlags(cmd), cli.Lifetime(7*cli.Day), cli.Period{}
	config := archive.Config{Runtime: host.Real}
	cmd.Flags().Var(&keep, "keep", "delete a base once a later one has been ready for this long")
	cmd.Flags().Var(&every, "base-every", "make a new base this often, such as 30d")
	cmd.Flags().BoolVar(&config.NewBase, "new-base", false, "make a new base now, even in a directory that no longer has the archive")
	metrics := cmd.Flags().String("metrics", "", "serve /metrics on this `address`, such as 127.0.0.1:7411")
	cmd.Flag("timeout").Hidden, cmd.Flag("json").Usage = true, "log as JSON"
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if args[0] == "" {
			return cli.UsageErrorf("DEST is empty")
		}
		profile, err := f.LoadProfile()
		if err != nil {
			return err
		}
		who := profile.Credentials.Identity
		if who.Role != pki.Archiver && who.Role != pki.Admin {
			return fmt.Errorf("%w: %s may not archive the cluster. See \"ledgerlock backup follow --help\"", ledgerlock.ErrDenied, who)
		}
		// The library's client keeps the list of nodes, and takes up a renewed certificate.
		client, err := ledgerlock.New(profile, ledgerlock.WithStateDir(f.State), func(s *setup.Client) {
			s.OnPool = func(pool *link.Pool, verifier *proof.Verifier) { config.Pool, config.Verifier = pool, verifier }
		})
		if err != nil {
			return err
		}
		defer client.Close()
		if config.Store, err = place.OpenArchive(args[0], (&cli.Invocation{Client: client, ClientFlags: f}).StateDir, config.NewBase); err != nil {
			return err
		}
		if config.Place, err = deploy.ArchivePlace(args[0]); err != nil {
			return err
		}
		if stderr, options := cli.QueueOutput(cmd), cli.LogOptions(slog.LevelInfo); f.JSON {
			cli.LogThrough(stderr, slog.NewJSONHandler(stderr, options))
		} else {
			cli.LogThrough(stderr, slog.NewTextHandler(stderr, options))
		}
		config.Logger, config.Keep, config.BaseEvery = slog.Default(), time.Duration(keep), every.Duration()
		follower := archive.NewFollower(config)
		if *metrics != "" {
			server, err := web.Serve(*metrics, follower.Metrics(who.Name))
			if err != nil {
				return fmt.Errorf("--metrics: %w", err)
			}
			defer server.Close()
			slog.Info("serving metrics", "url", server.URL+"/metrics")
		}
		go logArchiving(cmd.Context(), follower)
		return follower.Run(cmd.Context())
	}
	return cmd
}

func backupForgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget DEST",
		Short: "Stop resume from reading an archive that is no longer kept",
		Long:  `Each follower tells the cluster its DEST, and resume reads those. Once a follower has been stopped for good, this takes its DEST off that list.`,
		Args:  cli.Arguments("DEST"),
	}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			where, err := deploy.ArchivePlace(args[0])
			if err != nil {
				return err
			}
			m, err := manage.ChangeMap(c.Ctx, c.Keeper().Pool, new(pb.MapChange))
			if err != nil {
				return err
			}
			if slices.Contains(m.ArchivePlaces(), args[0]) {
				where = args[0]
			} else if !slices.Contains(m.ArchivePlaces(), where) {
				return cli.CodeRefused.Errorf("the cluster names no archive at %s, but only %q", cli.Quote(where), m.ArchivePlaces())
			}
			if _, err := manage.ChangeMap(c.Ctx, c.Keeper().Pool, &pb.MapChange{Values: []*pb.Value{{Name: pb.ArchiveValue(where).Name}}}); err != nil {
				return err
			}
			return f.Print(cmd, map[string]string{"forgotten": where}, "The cluster no longer names that archive.")
		})
	}
	return cmd
}

// logArchiving shows the progress of a new base, and of a follower that is behind. It is silent about one that keeps up.
func logArchiving(ctx context.Context, follower *archive.Follower) {
	for behind := false; host.Sleep(ctx, host.Real, cli.LogEvery); {
		s := follower.Status()
		if b := s.Building; b != nil {
			slog.Info("copying", "shards_done", fmt.Sprintf("%d/%d", b.Shards, b.AllShards), "mib", b.Bytes>>20)
		} else if s.WholeUntil.IsZero() && s.Failures == 0 {
			slog.Info("waiting for the cluster or the store to answer")
		}
		switch lag := s.Lag.Round(time.Second / 10); {
		case lag > cli.LogEvery && !s.WholeUntil.IsZero():
			behind = true
			slog.Warn("the archive is behind", "lag", lag, "written_mib", s.Bytes>>20)
		case behind && lag <= cli.LogEvery:
			behind = false
			slog.Info("the archive has caught up", "missed_contents", s.MissedContents)
		}
	}
}

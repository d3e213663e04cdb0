package recoverycmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

func BackupCommand() *cobra.Command {
	return cli.ParentCommand("backup", "Keep an archive, take, verify or combine backups, read a version in one, or seed a node's repair with one",
		backupCreateCommand(), backupFollowCommand(), backupForgetCommand(), backupVerifyCommand(), backupCombineCommand(), backupExtractCommand(), backupSeedCommand())
}

// withRescue runs work with an admin. The time-out starts afresh whenever that makes progress.
func withRescue(f *cli.ClientFlags, cmd *cobra.Command, work func(*cli.Invocation, *rescue.Admin) error) error {
	return f.WithClient(cmd, func(c *cli.Invocation) error {
		profile, err := f.LoadProfile()
		if err != nil {
			return err
		}
		show := showSteps(cmd)
		admin, err := deploy.Rescuer(profile, f.Timeout, func(step string) { c.Timer.Reset(f.Timeout); show(step) })
		if err != nil {
			return err
		}
		defer admin.Close()
		return work(c, admin)
	})
}

// showSteps returns a function that prints a step of long work now and then.
func showSteps(cmd *cobra.Command) func(step string) {
	shown := time.Now()
	return func(step string) {
		if time.Since(shown) > 2*time.Second {
			cli.Note(cmd, "%s", step)
			shown = time.Now()
		}
	}
}

// backupReport is what the backup commands print.
type backupReport struct {
	Cluster string       `json:"cluster"`
	Taken   time.Time    `json:"taken"`
	Parts   []partReport `json:"parts"`
	// AccessGap says what a salvage lacks of the access log.
	AccessGap string `json:"access_gap,omitempty"`
	// Archive is set for an archive, which is whole up to the time in Taken.
	Archive *archiveReport `json:"archive,omitempty"`
}

type partReport struct {
	Shard   uint32 `json:"shard"`
	Index   uint64 `json:"index"`
	Current bool   `json:"current"` // The part holds every verdict that was given before the backup began.
	Bytes   int64  `json:"bytes"`
	// These leave out the entries after the source's last checkpoint,
	Objects  int `json:"objects"`
	Receipts int `json:"receipts"`
	Closures int `json:"closures"`
	// whose commits are yet to be decided, and may make more objects.
	LoggedCommits int `json:"logged_commits"`
	LoggedObjects int `json:"logged_objects"`
	// LostContents counts the versions whose contents no replica could read, and Unread names the copies that may hold more.
	LostContents int      `json:"lost_contents"`
	Unread       []string `json:"unread,omitempty"`
	// Holes are where no copy could read the records, and Missing the versions whose receipts are lost.
	Holes   []holeReport            `json:"holes,omitempty"`
	Missing []store.MissingVersions `json:"missing,omitempty"`
	// DoubtfulHeads are the ranges of names of which a salvage may have lost versions without a trace.
	DoubtfulHeads []doubtReport `json:"doubtful_heads,omitempty"`
	// Unproven counts its last entries that may never have committed, and UnprovenIDs are what those would decide.
	Unproven    uint64           `json:"unproven_entries,omitempty"`
	UnprovenIDs []rescue.Request `json:"unproven_ids,omitempty"`
}

func reportPart(part *pb.Part, c rescue.Census) partReport {
	return partReport{part.Shard.GetId(), part.Log.GetLastIndex(), part.Current, part.Bytes, c.Objects, c.Receipts, c.Closures, c.LoggedCommits, c.LoggedObjects, c.Lost, unreadOf(part), reportHoles(part), c.Missing, reportDoubts(c), part.Unproven(), c.Unproven}
}

// verifyBackup checks a backup or an archive, and prints what it holds.
func verifyBackup(f *cli.ClientFlags, cmd *cobra.Command, source rescue.Source) error {
	b, err := source.Load()
	if err != nil {
		return err
	}
	report := backupReport{Cluster: fmt.Sprintf("%x", b.Parts[0].Cluster), Taken: time.UnixMilli(b.TakenMs).UTC(), Archive: reportArchive(source)}
	var t cli.Table
	var gaps, unproven string
	t.Row("SHARD", "UP TO ENTRY", "OBJECTS", "RECEIPTS", "CLOSURES", "BYTES", "")
	censuses, err := source.Verify(cmd.Context(), rescue.Pass{Runtime: host.Real, Parts: b.Parts, Progress: showSteps(cmd)})
	for i, c := range censuses {
		part := b.Parts[i]
		p := reportPart(part, c)
		report.Parts, unproven = append(report.Parts, p), unproven+describeUnproven(part, c)
		if gaps += describeGaps(part, c); !part.Current && p.Index == 0 {
			gaps += fmt.Sprintf("EMPTY: it holds nothing of shard %d. If another backup has that, see `backup combine --help`.\n", p.Shard)
		}
		t.Row(p.Shard, p.Index, upTo(p.Objects, p.LoggedObjects), upTo(p.Receipts, p.LoggedCommits), p.Closures, p.Bytes,
			map[bool]string{false: "salvaged: it may lack verdicts"}[p.Current])
	}
	// A salvage takes as much of the access log as is left.
	if failure := source.VerifyAccess(b); errors.Is(failure, rescue.ErrAccessShort) && slices.ContainsFunc(b.Parts, func(p *pb.Part) bool { return !p.Current }) {
		gaps, report.AccessGap = gaps+fmt.Sprintf("MISSING: %v.\n", failure), failure.Error()
	} else {
		err = errors.Join(err, failure)
	}
	if err != nil && cmd.Context().Err() != nil {
		return fmt.Errorf("it has not been verified: %w", context.Cause(cmd.Context()))
	} else if err != nil {
		return err
	}
	subject := fmt.Sprintf("The backup of cluster %s, begun at %s,", report.Cluster, cli.Date(report.Taken))
	if report.Archive != nil {
		subject = "The archive of cluster " + report.Cluster
	}
	text := fmt.Sprintf("%s\n%s is intact.", &t, unproven+subject)
	if gaps != "" {
		text = fmt.Sprintf("%s\n%s%s is incomplete. What it holds passes every check.", &t, cli.Harmless(gaps)+unproven, subject)
	}
	text += "\n" + describeSource(source, b)
	if slices.ContainsFunc(report.Parts, func(p partReport) bool { return p.LoggedCommits > 0 }) {
		text += "\n\"Up to\" counts the commits that are still in a log. Any that was closed makes no receipt."
	}
	return f.Print(cmd, report, text)
}

// describeGaps has a line for each thing that a salvage could not read.
func describeGaps(part *pb.Part, c rescue.Census) (lines string) {
	if c.Lost > 0 {
		lines = fmt.Sprintf("DAMAGED: shard %d lacks the contents of %s, which no replica could read.\n", part.Shard.GetId(), cli.Plural(c.Lost, "version"))
	}
	lines += describeHoles(part, c)
	for _, unread := range unreadOf(part) {
		lines += fmt.Sprintf("NOT READ: a copy of shard %d that may hold more: %s\n", part.Shard.GetId(), unread)
	}
	return lines
}

// unreadOf lists all that may hold more of a shard than its part does.
func unreadOf(part *pb.Part) []string {
	if part.Reached == 0 {
		return part.Unread
	}
	return append(slices.Clone(part.Unread), fmt.Sprintf("its replicas had entries %d to %d, which are damaged, gone, or not known to be committed",
		part.Log.GetLastIndex()+1, part.Reached))
}

// upTo is a count, to which the log may add.
func upTo(stored, logged int) string {
	if logged == 0 {
		return fmt.Sprint(stored)
	}
	return fmt.Sprint("up to ", stored+logged)
}

func backupCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create DEST",
		Short: "Copy every shard into a new directory or a bucket, while the cluster runs",
		Long: `Copy every shard to an empty place, while the cluster runs, and verify the copy. It holds every verdict
that was given before the command began. Contents stay sealed: keep the root keys and the admin's profile too.

` + cli.PlacesHelp,
		Args: cli.Arguments("DEST"),
	}
	f, scope := cli.AddClientFlags(cmd), new(rescue.Scope)
	cmd.Flags().Uint32Var(&scope.Shard, "shard", 0, "copy only this `shard`")
	cmd.Flags().BoolVar(&scope.Salvage, "salvage", false, "of a shard that does not serve or is damaged, take all that is left")
	cmd.Flags().StringArrayVar(&scope.Removed, "removed", nil, "with --salvage, trust what this removed `node` has kept; may be repeated")
	rate := cmd.Flags().Uint32("max-rate", 0, "copy at most so many `MiB` a second, to leave room on a slow network (default: no limit)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if scope.MaxRate = int64(*rate) << 20; *rate != 0 && scope.MaxRate < rescue.MinRate {
			return cli.UsageErrorf("--max-rate must be at least %d", rescue.MinRate>>20)
		}
		if len(scope.Removed) > 0 && !scope.Salvage {
			return cli.UsageErrorf("--removed needs --salvage")
		}
		return withRescue(f, cmd, func(c *cli.Invocation, admin *rescue.Admin) error {
			uploads := place.WithUploadProgress(c.Ctx, func() {
				if !admin.Repeating() {
					c.Timer.Reset(f.Timeout)
				}
			})
			dir, err := cli.NewBackupAt(uploads, args[0], f.Timeout)
			if err != nil {
				return err
			}
			if _, err := admin.Backup(c.Ctx, dir, *scope); err != nil && cmd.Context().Err() != nil {
				return fmt.Errorf("no backup was made: %w", context.Cause(cmd.Context())) // The cluster is not at fault.
			} else if err != nil {
				return err
			}
			c.Timer.Stop() // The rest waits for no cluster.
			return verifyBackup(f, cmd, rescue.BackupIn(dir))
		})
	}
	return cmd
}

func backupVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify BACKUP", Short: "Check all of a backup or an archive, offline", Args: cli.Arguments("BACKUP")}
	f := addSourceFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		source, err := f.open(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return verifyBackup(f.ClientFlags, cmd, source)
	}
	return advisingOnDamage(cmd)
}

func backupCombineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "combine DEST SALVAGE BACKUP",
		Short: "Fill a salvage's gaps from another backup, offline",
		Long: `Write a new backup that has, for each shard, the part of two others that reaches further, with any damaged contents and
records filled in from the other. Use it before a restore, if a salvage lacks anything that your last backup has. Neither of the two is changed.
With an admin's profile it signs the result, if both are signed under that profile's CA.`,
		Args: cli.Arguments("DEST", "SALVAGE", "BACKUP"),
	}
	f := cli.AddClientFlags(cmd)
	rootKeys := cmd.Flags().String("root-keys", "", "a node's root-keys `file`, to fill a hole from the log entries with which a backup ends")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var roots seal.RootKeys
		if *rootKeys != "" {
			if roots, err = profile.ParseSecret(*rootKeys, folder.ParseRootKeys); err != nil {
				return err
			}
		}
		salvage, err := plainBackupAt(cmd, args[1], f.Timeout)
		if err != nil {
			return err
		}
		other, err := plainBackupAt(cmd, args[2], f.Timeout)
		if err != nil {
			return err
		}
		dir, err := cli.NewBackupAt(cmd.Context(), args[0], f.Timeout)
		if err != nil {
			return err
		}
		var signer *pki.Credentials
		if admin, err := f.LoadProfile(); err == nil && admin.Credentials.Identity.Role == pki.Admin {
			signer = admin.Credentials.Current()
		}
		if err := rescue.CombineAs(signer, dir, salvage, other, roots); err != nil {
			return err
		}
		return verifyBackup(f, cmd, rescue.BackupIn(dir))
	}
	return cmd
}

// seedTimeout is how long backup seed waits for a bucket. It has no --timeout.
const seedTimeout = 2 * time.Minute

func backupSeedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seed BACKUP FOLDER",
		Short: "Let a node's stale replicas start their repair from a backup",
		Long: `Put a backup's shards into a node's folder, on its own machine. Its stale replicas take them in, and copy only
the rest from their peers. A replica still rejoins only with all that it promised, so this can roll nothing back.`,
		Args: cli.Arguments("BACKUP", "FOLDER"),
	}
	output := cli.AddJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		from, err := plainBackupAt(cmd, args[0], seedTimeout)
		if err != nil {
			return err
		}
		shards, err := deploy.Seed(cmd.Context(), from, args[1], showSteps(cmd))
		if err != nil {
			return err
		}
		return output.Print(cmd, map[string]any{"seeded": shards},
			fmt.Sprintf("Seeded %s. Start the node, if it is not running.", cli.Plural(len(shards), "shard")))
	}
	return cmd
}

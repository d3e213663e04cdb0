package recoverycmd

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/fetch"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// sourceFlags are those of a command that reads either a backup or an archive.
type sourceFlags struct {
	*cli.ClientFlags
	upTo          string
	trustFormerCA bool
}

func addSourceFlags(cmd *cobra.Command) *sourceFlags {
	f := &sourceFlags{ClientFlags: cli.AddClientFlags(cmd)}
	cmd.Flags().StringVar(&f.upTo, "up-to", "", "read an archive only up to this `segment`, such as epoch-0000000000/base-000001/000000/042")
	cmd.Flags().BoolVar(&f.trustFormerCA, "trust-former-ca", false, "accept an archive that nodes signed which were removed before the CA was replaced")
	return f
}

// archiveAt returns nil unless a place holds an archive. A manifest beside that does not count, since no node has signed it.
func archiveAt(ctx context.Context, where string, timeout time.Duration) (backup.Store, error) {
	store, err := place.OpenWithTimeout(where, timeout)
	if err != nil {
		return nil, err
	}
	if found, err := archive.Exists(ctx, store); !found || err != nil {
		return nil, err
	}
	return store, nil
}

// open returns the backup or the archive in a place.
func (f *sourceFlags) open(ctx context.Context, where string) (rescue.Source, error) {
	store, err := archiveAt(ctx, where, f.Timeout)
	switch {
	case err != nil:
		return nil, err
	case store == nil && f.upTo != "":
		return nil, cli.UsageErrorf("--up-to is for an archive, and %s holds none", cli.Quote(where))
	case store == nil:
		dir, err := cli.BackupAt(ctx, where, f.Timeout)
		return rescue.BackupIn(dir), err
	}
	profile, err := f.LoadProfile()
	if err != nil {
		return nil, fmt.Errorf("%s is an archive, whose signatures are checked with any profile of its cluster: %w", cli.Quote(where), err)
	}
	opened, trust := new(rescue.Archive), archive.TrustFormerCA(f.trustFormerCA)
	if f.upTo == "" {
		opened.Base, err = archive.Open(ctx, host.Real, store, profile.Credentials.CA, trust)
	} else {
		opened.Base, err = archive.OpenAt(ctx, host.Real, store, profile.Credentials.CA, f.upTo, trust)
	}
	return opened, err
}

// plainBackupAt is backupAt for a command that needs the terms of a log, which an archive lacks.
func plainBackupAt(cmd *cobra.Command, where string, timeout time.Duration) (backup.Place, error) {
	if store, err := archiveAt(cmd.Context(), where, timeout); err != nil {
		return nil, err
	} else if store != nil {
		return nil, cli.UsageErrorf("%s is an archive, and %q takes only what \"backup create\" has made. An archive works with restore, accept-loss, backup verify and backup extract",
			cli.Quote(where), "backup "+cmd.Name())
	}
	return cli.BackupAt(cmd.Context(), where, timeout)
}

// advisingOnDamage makes a command say how to go on from an archive that it has found damaged.
func advisingOnDamage(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if errors.Is(err, archive.ErrFormerCA) {
			return fmt.Errorf("%w\nA node that was removed may have signed it. Unless a thief of the old CA's key could write to the archive, add: --trust-former-ca", err)
		}
		if errors.As(err, new(*fetch.NodeError)) {
			return fmt.Errorf("%w\nMend that, and repeat the command. Each node's user must be able to read a source's directory, at the same path. "+
				"If the nodes can't reach the source, stop them, and restore into another directory without --fetch", err)
		}
		if damage, ok := errors.AsType[*archive.DamagedError](err); ok && damage.LastSound != "" {
			return fmt.Errorf("%w\nTo give up all that follows, revocations too, add: --up-to %s\nIf the cluster still runs, make a new base with \"backup follow --new-base\"", err, damage.LastSound)
		}
		return err
	}
	return cmd
}

// archiveReport is what a command's JSON says about an archive.
type archiveReport struct {
	Segment  string `json:"segment"` // This is the last.
	Segments uint64 `json:"segments"`
	Bytes    int64  `json:"bytes"`
}

// reportArchive returns nil for a backup.
func reportArchive(source rescue.Source) *archiveReport {
	if a, ok := source.(*rescue.Archive); ok {
		return &archiveReport{a.Name, a.Segments, a.Bytes}
	}
	return nil
}

const trustUnsignedUsage = "take a backup that lacks the admin's signature that it should have"

// describeSource says what vouches for a source with that manifest.
func describeSource(source rescue.Source, b *pb.Backup) string {
	a, whole := reportArchive(source), time.UnixMilli(b.TakenMs)
	if signer, signed := rescue.SignerOf(b); signed {
		return fmt.Sprintf("This backup is signed by %s, under the CA %s.", cli.Harmless(signer.String()), pki.KeyID(b.Signature.Ca))
	} else if a == nil {
		return "This backup is not signed."
	}
	return fmt.Sprintf("The archive is whole up to %s, as the cluster's nodes have signed. It ends with %s.\n"+
		"If the cluster ran after that, the follower was behind or idle, or later segments have been deleted.", cli.Date(whole), a.Segment)
}

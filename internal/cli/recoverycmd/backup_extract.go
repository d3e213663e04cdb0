package recoverycmd

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func backupExtractCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "extract BACKUP OBJECT",
		Short: "Print one version's contents from a backup, offline",
		Long: `Print the contents that an object has in a backup, a salvage or an archive, raw. Use it to bring back a version that the cluster
reports as damaged or lost: extract it from a backup that has it, and commit it again.`,
		Args: cli.Arguments("BACKUP", "OBJECT"),
	}
	f := addSourceFlags(cmd)
	version := cmd.Flags().Uint64("version", 0, "extract this `version`, from 1 (default: the newest in the backup)")
	rootKeys := cmd.Flags().String("root-keys", "", "a node's root-keys `file`, with the keys from the time of the backup")
	out := cmd.Flags().String("out", "", "write the contents to this new `file`, which only you can read")
	cobra.CheckErr(cmd.MarkFlagRequired("root-keys"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("version") && *version == 0 {
			return cli.UsageErrorf("versions count from 1")
		}
		roots, err := profile.ParseSecret(*rootKeys, folder.ParseRootKeys)
		if err != nil {
			return err
		}
		from, err := f.open(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		shown := time.Now()
		found, err := rescue.Extract(cmd.Context(), from, args[1], proof.Version(*version), roots, func() {
			if time.Since(shown) > 2*time.Second {
				cli.Note(cmd, "reading the backup")
				shown = time.Now()
			}
		})
		if err != nil {
			return err
		}
		if *out == "" {
			_, err = cmd.OutOrStdout().Write(found.Contents)
		} else if err = writeNewFile(*out, found.Contents); err == nil {
			err = cli.PrintLine(cmd, "Wrote version %d of %s to %s.", found.Version, cli.Quote(args[1]), cli.Quote(*out))
		}
		return err
	}
	return advisingOnDamage(cmd)
}

// writeNewFile replaces nothing, since the path may be that of the keys, or of a part of the backup.
func writeNewFile(path string, contents []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(contents)
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

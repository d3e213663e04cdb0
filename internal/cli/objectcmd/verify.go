package objectcmd

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// maxVerdict is many times the size of any verdict.
const maxVerdict = 64 << 10

func VerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE --ca CA",
		Short: "Check a saved verdict, or an exported history, offline",
		Long: `Check every field of a verdict that was saved from --json, or of a history from "audit --export",
without the cluster. - is standard input.

A sound verdict gives its own exit code: 0 committed, 3 closed, 5 reused. A sound history gives 0. Anything else gives 1,
but for a proof by a removed node whose folder may survive, which gives 4.
The proof of a reused ID shows which contents the ID belongs to, and not which were turned away, so --contents gives 1 for it.`,
		Args: cli.Arguments("FILE"),
	}
	f := cli.AddClientFlags(cmd)
	caFile := cmd.Flags().String("ca", "", "the cluster's CA certificate `file`, ca.pem")
	contentsFile := cmd.Flags().String("contents", "", "also check that the verdict, or the head of a history with contents, is about this `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("ca"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ca, err := cli.ReadInput(cmd, *caFile, profile.MaxFile)
		if err != nil {
			return err
		}
		var v ledgerlock.Verdict
		var history ledgerlock.VerifiedHistory
		err = cli.WithInput(cmd, args[0], func(name string, input io.Reader) error {
			buffered := bufio.NewReaderSize(profile.Decoded(input), maxVerdict+1)
			start, err := buffered.Peek(maxVerdict + 1)
			switch {
			case ledgerlock.IsHistory(start):
				history, err = ledgerlock.VerifyHistory(buffered, ca)
				v = history.Last
			case bytes.Count(start, []byte(`"outcome":`)) > 1 && !json.Valid(start):
				err = fmt.Errorf("%s holds several verdicts: verify each line on its own, or a whole chain from audit --export", name)
			case err == nil:
				err = fmt.Errorf("%s is no exported history, and is over the limit of %d bytes for one verdict", name, maxVerdict)
			case errors.Is(err, io.EOF):
				v, err = ledgerlock.Verify(start, ca)
			}
			if errors.Is(err, ledgerlock.ErrDisowned) {
				return cli.CodeUnknown.Errorf("%s can't be verified: %w. Get a fresh proof from lookup, or from audit --export", name, err)
			}
			if err != nil && !errors.As(err, new(*fs.PathError)) {
				return cli.CodeBadProof.Errorf("%w", err)
			}
			return err
		})
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("contents") {
			contents, err := cli.ReadInput(cmd, *contentsFile, ledgerlock.MaxContents)
			if err != nil {
				return err
			}
			if history.Object != "" && !hasSalt(v) {
				return cli.CodeBadProof.Errorf("%s", "the history is sound, but it can't confirm any contents, since it was exported without --with-contents. "+
					`Verify the output of "get --json" with --contents instead, and compare its hash with this head's: `+history.Head.Hash.String())
			}
			if err := checkContents(v, contents); err != nil {
				return err
			}
		}
		if v.Outcome == ledgerlock.Reused {
			cli.Note(cmd, "%s", unsignedRejection)
		}
		if history.Object == "" {
			return f.Conclude(cmd, v)
		}
		return f.Print(cmd, history, fmt.Sprintf("sound: %q, %s, up to version %d, which was its head at %s",
			history.Object, cli.VersionsChecked(history.Versions, history.Opened, history.Dropped), history.Head.Version, history.Time.Format(time.RFC3339)))
	}
	return cmd
}

func hasSalt(v ledgerlock.Verdict) bool {
	var exported pb.Proof
	return exported.UnmarshalVT(v.Proof()) == nil && len(exported.Salt) > 0
}

const unsignedRejection = "the proof shows which contents the ID belongs to, but no signature shows which were turned away"

// checkContents returns nil if a signature shows that the verdict's outcome is that of these contents.
// A digest that differs shows nothing, since no signature covers its salt.
func checkContents(v ledgerlock.Verdict, contents []byte) error {
	switch matches := v.Matches(contents); {
	case v.Outcome == ledgerlock.Reused && matches:
		return cli.CodeBadProof.Errorf("the verdict says reused, but its proof shows that the ID belongs to these very contents")
	case v.Outcome == ledgerlock.Reused:
		return cli.CodeBadProof.Errorf("%s", unsignedRejection)
	case matches, v.Closure != nil && v.Closure.Reason == ledgerlock.Resolved: // Such a closure is about all contents.
		return nil
	case !hasSalt(v):
		return cli.CodeBadProof.Errorf("the verdict is sound, but it has no salt, as when an operator got it, so it can't confirm any contents")
	}
	return cli.CodeBadProof.Errorf("the verdict is sound, but it is not about these contents")
}

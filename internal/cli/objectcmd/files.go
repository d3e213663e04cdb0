package objectcmd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
)

// filesFlags let get and log look into envelopes.
type filesFlags struct {
	wanted    bool
	trust     *cli.TrustFlag
	approvals *approval.Checker
	last      []envelope.File // These are the files of the version that log printed last.
}

// versionFiles is a line of JSON. It keeps the verdict apart, so that verify can take that.
type versionFiles struct {
	Verdict ledgerlock.Verdict `json:"verdict"`
	approval.Summary
}

func addFilesFlags(cmd *cobra.Command, use string) *filesFlags {
	f := &filesFlags{trust: cli.AddTrustFlag(cmd, "check approvals against the roots in")}
	cmd.Flags().BoolVar(&f.wanted, "files", false, use)
	return f
}

func (f *filesFlags) read(cmd *cobra.Command, unpacks bool) (err error) {
	if f.wanted || unpacks {
		f.approvals, err = f.trust.Checker(cmd)
	} else if cmd.Flags().Changed("trust") {
		err = cli.UsageErrorf("--trust would check nothing here: add --files")
	}
	return err
}

func (f *filesFlags) list(c *cli.Invocation, value ledgerlock.Value) error {
	s := f.approvals.Summarize(value.Verdict.Object, value.Contents)
	text := fmt.Sprintf("version %d: %s", value.Head().Version, cmp.Or(s.Damage, s.Approval))
	for _, file := range s.Files {
		if file.Path == "" {
			text += fmt.Sprintf("\na single file of %s", cli.Plural(file.Size, "byte"))
		} else {
			text += fmt.Sprintf("\n%s %7d %s", file.Mode, file.Size, cli.Quote(file.Path))
		}
	}
	return c.Print(c.Cmd, versionFiles{value.Verdict, s}, text)
}

// unpack with roots writes only what they have had approved, as an agent would.
func (f *filesFlags) unpack(c *cli.Invocation, value ledgerlock.Value, path string) error {
	s := f.approvals.Summarize(value.Verdict.Object, value.Contents)
	e, err := envelope.Open(value.Contents)
	switch {
	case err != nil, f.approvals.Roots != nil && !s.Approved:
		return cli.CodeInvalid.Errorf("version %d was not unpacked: %s", value.Head().Version, cmp.Or(s.Damage, s.Approval))
	case e.Files != nil:
		err = envelope.Unpack(e.Files, path)
	default:
		var file *os.File
		if file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			_, err = file.Write(e.Payload)
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		return err
	}
	return c.Print(c.Cmd, versionFiles{value.Verdict, s}, fmt.Sprintf("%s has version %d", cli.Quote(path), value.Head().Version))
}

func (f *filesFlags) log(c *cli.Invocation, v ledgerlock.Verdict) error {
	value, err := c.GetVersion(c.Ctx, v.Object, v.Receipt.Version)
	line, lines := versionFiles{Verdict: v}, []string{cli.VersionLine(v)}
	var e envelope.Envelope
	switch {
	case errors.Is(err, ledgerlock.ErrDeleted):
	case errors.Is(err, ledgerlock.ErrDropped), errors.Is(err, ledgerlock.ErrDamaged):
		line.Damage = err.Error()
		lines = append(lines, line.Damage)
	case err != nil:
		return err
	default:
		line.Summary = f.approvals.Summarize(v.Object, value.Contents)
		lines = append(lines, cmp.Or(line.Damage, line.Approval))
		e, _ = envelope.Open(value.Contents) // The summary has any error.
	}
	if e.Files != nil {
		for change := range envelope.Changes(f.last, e.Files) {
			verb := change.Verb()
			if f.last == nil {
				verb = "has"
			}
			lines = append(lines, verb+" "+cli.Quote(change.Path))
		}
	}
	f.last = e.Files
	return c.PrintItem(line, strings.Join(lines, "\n  "))
}

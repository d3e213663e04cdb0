package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const versionsFlag = "versions"

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit [PREFIX]",
		Short: "Verify whole chains, and the key generation of each version",
		Long: `Verify every version of every object under PREFIX: its proof, its link to the version before, that its key
generation was the active one at its place in the shard's log, and that its contents open under that generation.
It prints each finding, and then the authors and the counts. It exits 0 only if it finished and found nothing.
Deleted objects are included.

With --export, the argument is one OBJECT, whose history is also written to a file that "ledgerlock verify" checks offline.` + auditFormat,
		Args: cobra.MaximumNArgs(1),
	}
	f, flags := addClientFlags(cmd), cmd.Flags()
	skip := flags.Bool("skip-contents", false, "check the signed statements alone, and fetch no contents")
	export := flags.String("export", "", "write the object's history to this `file`")
	withContents := flags.Bool("with-contents", false, "put each version's contents in the export, unsealed")
	flags.Bool(versionsFlag, false, "also print each version, with its author")
	cmd.MarkFlagsMutuallyExclusive("skip-contents", "with-contents")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case flags.Changed("export") && (len(args) == 0 || *export == "" || *export == "-"):
			return usageErrorf("--export needs a file's name, and an OBJECT")
		case *withContents && *export == "":
			return usageErrorf("--with-contents needs --export")
		}
		return f.withClient(cmd, func(c *invocation) (err error) {
			c.boundMemory()
			plan := ledgerlock.Audit{Objects: args, SkipContents: *skip, Patience: f.timeout}
			if *export != "" {
				c.timer.Stop()
				return c.audit(plan, func(plan ledgerlock.Audit) (counts ledgerlock.AuditCounts, err error) {
					err = replaceFile(*export, func(file io.Writer) (err error) {
						counts, err = c.Export(c.ctx, plan, file, *withContents)
						return err
					})
					return counts, err
				})
			}
			prefix := append(args, "")[0]
			if plan.Objects, err = c.names(c.ListWithDeleted(c.ctx, prefix, "")); err != nil {
				return err
			}
			if len(plan.Objects) == 0 && prefix != "" {
				return codeNotFound.errorf("no object starts with %s", quote(prefix))
			}
			return c.audit(plan, func(plan ledgerlock.Audit) (ledgerlock.AuditCounts, error) { return c.Audit(c.ctx, plan) })
		})
	}
	return cmd
}

// audit runs a plan, and prints its findings and counts.
func (c *invocation) audit(plan ledgerlock.Audit, run func(ledgerlock.Audit) (ledgerlock.AuditCounts, error)) error {
	var unprinted error
	bar := newProgressBar(c.cmd)
	plan.Progress = func(n ledgerlock.AuditCounts) { bar.show("auditing", n.Objects, len(plan.Objects)) }
	plan.Each = func(finding ledgerlock.Finding) {
		bar.clear()
		unprinted = cmp.Or(unprinted, c.print(c.cmd, finding, finding.String()))
	}
	authors := authorCounts{}
	listVersions, _ := c.cmd.Flags().GetBool(versionsFlag)
	plan.EachVersion = func(v ledgerlock.Verdict) {
		if v.Author != "" {
			authors[v.Author]++
		}
		if listVersions {
			unprinted = cmp.Or(unprinted, c.print(c.cmd, v, quote(v.Object)+"  "+versionLine(v)))
		}
	}
	n, err := run(plan)
	bar.clear()
	result := "sound"
	if n.Findings > 0 {
		result = "broken"
	} else if err != nil {
		result = "unfinished"
	}
	summary := struct {
		Result string `json:"result"`
		ledgerlock.AuditCounts
	}{result, n}
	text := fmt.Sprintf("%s: %s, %s, %s",
		result, plural(n.Objects, "object"), versionsChecked(n.Versions, n.Opened, n.Dropped), plural(n.Findings, "finding"))
	if unopened := n.Versions - n.Opened; result == "sound" && unopened > 0 {
		why := "a retention has dropped them"
		if plan.SkipContents {
			why = "of --skip-contents"
		}
		note(c.cmd, "not checked: the contents of %s, because %s", plural(unopened, "version"), why)
	}
	if len(authors) > 0 {
		text = fmt.Sprintf("authors: %s\n%s", authors, text)
	}
	if err = cmp.Or(err, unprinted, c.print(c.cmd, summary, text)); err == nil && n.Findings > 0 {
		return codeBadProof.errorf("the audit has %s", plural(n.Findings, "finding"))
	}
	return err
}

func versionsChecked(versions, opened, dropped int) string {
	text := fmt.Sprintf("%s (%d with their contents)", plural(versions, "version"), opened)
	if dropped > 0 {
		text += fmt.Sprintf(", %d more dropped by the retention", dropped)
	}
	return text
}

// replaceFile leaves what is at path alone unless write succeeds.
func replaceFile(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file", quote(path))
	}
	name := filepath.Base(path)
	return host.Replace(host.DirAt(filepath.Dir(path)), name, fmt.Sprintf("%s.%x.tmp", name, host.Random()), func(f host.File) error {
		return write(io.NewOffsetWriter(f, 0))
	})
}

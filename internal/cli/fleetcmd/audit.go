package fleetcmd

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const versionsFlag = "versions"

func AuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit [PREFIX]",
		Short: "Verify whole chains, and the key generation of each version",
		Long: `Verify every version of every object under PREFIX: its proof, its link to the version before, that its key
generation was the active one at its place in the shard's log, and that its contents open under that generation.
It prints each finding, and then the authors and the counts. It exits 0 only if it finished and found nothing.
Deleted objects are included.

With --export, the argument is one OBJECT, whose history is also written to a file that "ledgerlock verify" checks offline.` + cli.AuditFormat,
		Args: cobra.MaximumNArgs(1),
	}
	f, flags := cli.AddClientFlags(cmd), cmd.Flags()
	skip := flags.Bool("skip-contents", false, "check the signed statements alone, and fetch no contents")
	export := flags.String("export", "", "write the object's history to this `file`")
	withContents := flags.Bool("with-contents", false, "put each version's contents in the export, unsealed")
	flags.Bool(versionsFlag, false, "also print each version, with its author")
	cmd.MarkFlagsMutuallyExclusive("skip-contents", "with-contents")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case flags.Changed("export") && (len(args) == 0 || *export == "" || *export == "-"):
			return cli.UsageErrorf("--export needs a file's name, and an OBJECT")
		case *withContents && *export == "":
			return cli.UsageErrorf("--with-contents needs --export")
		}
		return f.WithClient(cmd, func(c *cli.Invocation) (err error) {
			c.BoundMemory()
			plan := ledgerlock.Audit{Objects: args, SkipContents: *skip, Patience: f.Timeout}
			if *export != "" {
				c.Timer.Stop()
				return runAudit(c, plan, func(plan ledgerlock.Audit) (counts ledgerlock.AuditCounts, err error) {
					err = replaceFile(*export, func(file io.Writer) (err error) {
						counts, err = c.Export(c.Ctx, plan, file, *withContents)
						return err
					})
					return counts, err
				})
			}
			prefix := append(args, "")[0]
			if plan.Objects, err = c.Names(c.ListWithDeleted(c.Ctx, prefix, "")); err != nil {
				return err
			}
			if len(plan.Objects) == 0 && prefix != "" {
				return cli.CodeNotFound.Errorf("no object starts with %s", cli.Quote(prefix))
			}
			return runAudit(c, plan, func(plan ledgerlock.Audit) (ledgerlock.AuditCounts, error) { return c.Audit(c.Ctx, plan) })
		})
	}
	return cmd
}

// runAudit runs a plan, and prints its findings and counts.
func runAudit(c *cli.Invocation, plan ledgerlock.Audit, run func(ledgerlock.Audit) (ledgerlock.AuditCounts, error)) error {
	var unprinted error
	bar := cli.NewProgressBar(c.Cmd)
	plan.Progress = func(n ledgerlock.AuditCounts) { bar.Show("auditing", n.Objects, len(plan.Objects)) }
	plan.Each = func(finding ledgerlock.Finding) {
		bar.Clear()
		unprinted = cmp.Or(unprinted, c.Print(c.Cmd, finding, finding.String()))
	}
	authors := authorCounts{}
	listVersions, _ := c.Cmd.Flags().GetBool(versionsFlag)
	plan.EachVersion = func(v ledgerlock.Verdict) {
		if v.Author != "" {
			authors[v.Author]++
		}
		if listVersions {
			unprinted = cmp.Or(unprinted, c.Print(c.Cmd, v, cli.Quote(v.Object)+"  "+cli.VersionLine(v)))
		}
	}
	n, err := run(plan)
	bar.Clear()
	result := "sound"
	if n.Findings > 0 {
		result = "broken"
	} else if err != nil {
		result = "unfinished"
	}
	summary := struct {
		Result     string `json:"result"`
		Unfinished bool   `json:"unfinished,omitempty"`
		ledgerlock.AuditCounts
	}{result, err != nil, n}
	if n.Findings > 0 && err != nil {
		result += " and unfinished"
	}
	text := fmt.Sprintf("%s: %s, %s, %s",
		result, cli.Plural(n.Objects, "object"), cli.VersionsChecked(n.Versions, n.Opened, n.Dropped), cli.Plural(n.Findings, "finding"))
	if unopened := n.Versions - n.Opened; result == "sound" && unopened > 0 {
		why := "a retention has dropped them"
		if plan.SkipContents {
			why = "of --skip-contents"
		}
		cli.Note(c.Cmd, "not checked: the contents of %s, because %s", cli.Plural(unopened, "version"), why)
	}
	if len(authors) > 0 {
		text = fmt.Sprintf("authors: %s\n%s", authors, text)
	}
	if err = cmp.Or(err, unprinted, c.Print(c.Cmd, summary, text)); err == nil && n.Findings > 0 {
		return cli.CodeBadProof.Errorf("the audit has %s", cli.Plural(n.Findings, "finding"))
	}
	return err
}

// replaceFile leaves what is at path alone unless write succeeds.
func replaceFile(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file", cli.Quote(path))
	}
	name := filepath.Base(path)
	return host.Replace(host.DirAt(filepath.Dir(path)), name, fmt.Sprintf("%s.%x.tmp", name, host.Random()), func(f host.File) error {
		return write(io.NewOffsetWriter(f, 0))
	})
}

// authorCounts is the number of versions that each name has committed.
type authorCounts map[string]int

// String names those with the most versions.
func (a authorCounts) String() string {
	const shown = 5
	names := slices.SortedFunc(maps.Keys(a), func(x, y string) int { return cmp.Or(cmp.Compare(a[y], a[x]), strings.Compare(x, y)) })
	var parts []string
	for _, name := range names[:min(len(names), shown)] {
		parts = append(parts, fmt.Sprintf("%s (%s)", cli.Quote(name), cli.Plural(a[name], "version")))
	}
	if len(names) > shown {
		parts = append(parts, fmt.Sprintf("and %d more", len(names)-shown))
	}
	return strings.Join(parts, ", ")
}

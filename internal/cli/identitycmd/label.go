package identitycmd

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
)

func LabelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "label {NAME | --list FILE} [KEY=VALUE | KEY-]...",
		Short: "Give names labels, by which rollouts and counts choose them",
		Long: `Set labels of a name, or of each name in a list. KEY- removes one, and the others stay. Only admins may.
Without labels on the command line, the list is a table: --column has the names, and each other heading is a label's key.
An empty cell removes that label. Nothing changes unless all of it is right, and it is safe to repeat.

A key or a value has up to 63 ASCII letters, digits and . _ -, and starts and ends with a letter or a digit.
A key may begin with a domain and a /. A name has up to 32 labels.`,
		Example: "  ledgerlock label a17 site=ber ring=canary spare-\n  ledgerlock label --list fleet.csv --column serial --keys site,model --new",
	}
	f, list := cli.AddClientFlags(cmd), cli.AddListFlags(cmd)
	keys := cmd.Flags().StringSlice("keys", nil, "take only the table's columns with these `headings`, in any case")
	allowNew := cmd.Flags().Bool("new", false, "also label names that the register lacks, which have yet to join")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch isTable := list.Path != "" && len(args) == 0; {
		case list.Path == "" && (len(args) < 2 || strings.Contains(args[0], "=")):
			return cli.UsageErrorf("give a NAME and its labels, such as: a17 site=ber")
		case list.Path == "" && list.Column != "":
			return cli.UsageErrorf("--column goes with --list")
		case isTable && list.Column == "":
			return cli.UsageErrorf("give labels for the list, such as site=ber, or else the heading of a table's names with --column")
		case cmd.Flags().Changed("keys") && (!isTable || len(*keys) == 0):
			return cli.UsageErrorf("--keys names columns of a table, and goes without labels on the command line")
		}
		return cli.RefuseEmpty(cmd, "list", "column")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		rows, err := readLabelRows(cmd, list, *keys, args)
		if err != nil {
			return err
		}
		changes := make([]admin.LabelChange, len(rows))
		for i, row := range rows {
			changes[i] = admin.LabelChange{Name: row.Name, Set: row.Set, Remove: row.Remove}
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			bar := cli.NewProgressBar(cmd)
			c.Timer.Stop()
			changed, err := c.Admin().Label(c.Ctx, changes, admin.LabelOptions{New: *allowNew, Progress: func(labelled int) {
				c.Timer.Reset(c.Timeout)
				bar.Show("labelling", labelled, len(changes))
			}})
			bar.Clear()
			if refused, ok := errors.AsType[*admin.LabelError](err); ok {
				return explainRefusedLabel(refused, list.Path, rows[refused.Index].Line)
			} else if err := c.RecordAfter(err); err != nil {
				return err
			}
			return f.Print(cmd, map[string]any{"names": len(changes), "changed": changed}, fmt.Sprintf("Labelled %s, of which %d changed.", cli.Plural(len(changes), "name"), changed))
		})
	}
	return cmd
}

// explainRefusedLabel takes the line of the list, or 0 if that is not known.
func explainRefusedLabel(refused *admin.LabelError, path string, line int) error {
	err := fmt.Errorf("nothing has changed: %w", refused)
	if line > 0 {
		err = fmt.Errorf("nothing has changed: list %s: line %d: %w", cli.Quote(path), line, refused)
	}
	if errors.Is(err, admin.ErrUnknownName) {
		return cli.CodeNotFound.Errorf("%w. Check its spelling, or add --new if it has yet to join", err)
	}
	return err
}

func readLabelRows(cmd *cobra.Command, list *cli.ListFlags, keys, args []string) (rows []enrolment.LabelRow, _ error) {
	if len(args) == 0 {
		data, err := cli.ReadInput(cmd, list.Path, enrolment.MaxList)
		if err != nil {
			return nil, err
		}
		if rows, err = enrolment.ParseLabelTable(data, list.Column, keys); err != nil {
			return nil, fmt.Errorf("list %s: %w", cli.Quote(list.Path), err)
		}
		return rows, nil
	}
	given := args
	if list.Path == "" {
		given = args[1:]
	}
	set, remove, err := parseLabelChanges(given)
	if err != nil {
		return nil, err
	}
	names, err := list.Names(cmd, args)
	for _, name := range names {
		rows = append(rows, enrolment.LabelRow{Name: name, Set: set, Remove: remove})
	}
	return rows, err
}

// parseLabelChanges reads arguments such as site=ber and spare-.
func parseLabelChanges(args []string) (set map[string]string, remove []string, err error) {
	var pairs []string
	for _, arg := range args {
		key, removes := strings.CutSuffix(arg, "-")
		if !removes || strings.Contains(arg, "=") {
			pairs = append(pairs, arg)
		} else if err := label.CheckKey(key); err != nil {
			return nil, nil, cli.UsageErrorf("%w", err)
		} else {
			remove = append(remove, key)
		}
	}
	set, err = parseLabels(pairs)
	if i := slices.IndexFunc(remove, func(key string) bool { return set[key] != "" }); i >= 0 {
		err = cli.UsageErrorf("the label %s is both set and removed", remove[i])
	}
	return set, remove, err
}

// parseLabels reads arguments such as site=ber, and site=ber,ring=1.
func parseLabels(args []string) (map[string]string, error) {
	labels := map[string]string{}
	for _, arg := range args {
		for pair := range strings.SplitSeq(arg, ",") {
			key, value, found := strings.Cut(pair, "=")
			if !found {
				return nil, cli.UsageErrorf("%.80q is no label: write key=value", pair)
			}
			if earlier, repeated := labels[key]; repeated && earlier != value {
				return nil, cli.UsageErrorf("the label %.80q has two values", key)
			}
			labels[key] = value
		}
	}
	if _, err := label.SetOf(labels); err != nil {
		return nil, cli.UsageErrorf("%w", err)
	}
	return labels, nil
}

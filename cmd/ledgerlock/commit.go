package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

func commitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "commit OBJECT FILE",
		Short: "Commit a file as an object's next version",
		Long: `Commit FILE (- is standard input) as the object's next version, and print the verified verdict.

Exit codes: 0 committed, 3 closed (it can never commit), 4 unknown (no proof yet), 5 reused (the ID
belongs to other contents). 1 means that this call sent nothing, which says nothing about earlier
calls with the ID. Repeating a commit with its --id is always safe.`,
		Args: arguments("OBJECT", "FILE"),
	}
	f := addClientFlags(cmd)
	idText := cmd.Flags().String("id", "", "the change's `ID` (default: a new one)")
	expect := cmd.Flags().Uint64("expect", 0, "commit only on this `version`; 0 creates (default: on whatever the head is)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var options []ledgerlock.WriteOption
		if cmd.Flags().Changed("id") {
			id, err := parseID(*idText)
			if err != nil {
				return err
			}
			options = append(options, ledgerlock.WithID(id))
		}
		contents, err := readInput(cmd, args[1], ledgerlock.MaxContents)
		if err != nil {
			return err
		}
		return f.converse(cmd, func(c *conversation) error {
			var v ledgerlock.Verdict
			var again []string
			if cmd.Flags().Changed("expect") {
				v, err = c.Commit(c.ctx, args[0], ledgerlock.Head{Version: ledgerlock.Version(*expect)}, contents, options...)
				again = []string{"--expect", strconv.FormatUint(*expect, 10)}
			} else {
				v, err = c.Put(c.ctx, args[0], contents, options...)
			}
			if err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
			if v.Outcome == ledgerlock.Unknown {
				defer advise(cmd, v, "it may have committed, or may still. To keep trying, with the same contents:\n  %s\n"+
					"To get its verdict, and close it if it has none:\n  %s",
					suggest(cmd, "commit", args, append([]string{"--id", v.ID.String()}, again...)...), suggestResolve(cmd, v))
			}
			return f.conclude(cmd, v)
		})
	}
	return cmd
}

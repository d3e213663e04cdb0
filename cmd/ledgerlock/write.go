package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

func idCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "id",
		Short: "Print a new transaction ID",
		Long: `Print a new transaction ID. It carries the authority's time if a profile is given and the
cluster answers within a second, and this machine's time otherwise.`,
		Args: arguments(),
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		show := func(id ledgerlock.ID) error { return f.print(cmd, map[string]any{"id": id}, id.String()) }
		if f.profile == "" {
			return show(proof.NewID(time.Now()))
		}
		f.timeout = min(f.timeout, time.Second)
		return f.converse(cmd, func(c *conversation) error {
			id, err := c.NewID(c.ctx)
			if err := context.Cause(cmd.Context()); err != nil {
				return err
			}
			if err != nil {
				note(cmd, "using this machine's clock: %v", err)
				id = proof.NewID(time.Now())
			}
			return show(id)
		})
	}
	return cmd
}

func parseID(text string) (ledgerlock.ID, error) {
	id, err := ledgerlock.ParseID(text)
	if err != nil {
		return id, usageErrorf("%w; ledgerlock id makes one", err)
	}
	return id, nil
}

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
				defer note(cmd, "it may have committed, or may still. To keep trying, with the same contents:\n  %s\n"+
					"To get its verdict, and close it if it has none:\n  %s",
					suggest(cmd, "commit", args, append([]string{"--id", v.ID.String()}, again...)...), suggestResolve(cmd, v))
			}
			return f.conclude(cmd, v)
		})
	}
	return cmd
}

func suggestResolve(cmd *cobra.Command, v ledgerlock.Verdict) string {
	return suggest(cmd, "resolve", []string{v.Object, v.ID.String()})
}

func resolveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resolve OBJECT ID",
		Short: "Print an ID's verdict, and close the ID if it has none",
		Args:  arguments("OBJECT", "ID"),
	}
	f := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseID(args[1])
		if err != nil {
			return err
		}
		return f.converse(cmd, func(c *conversation) error {
			v, err := c.Resolve(c.ctx, args[0], id)
			if err != nil {
				return err
			}
			if v.Outcome == ledgerlock.Unknown {
				defer note(cmd, "there is no proof yet. To ask again:\n  %s", suggestResolve(cmd, v))
			}
			return f.conclude(cmd, v)
		})
	}
	return cmd
}

func reconcileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reconcile OBJECT",
		Short: "Fence older writers, settle intents, and list what this client missed",
		Long: `Fence every older writer of the object, settle the intents in the state directory, and list
what committed since this client last knew. Run it after a crash, or a restore from a snapshot.`,
		Args: arguments("OBJECT"),
	}
	f := addClientFlags(cmd)
	cmd.Flags().Bool(acknowledgeFlag, false, "go on even if an admin has accepted the loss of a version that this client has proof of")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.converse(cmd, func(c *conversation) error { return c.reconcile(args[0]) })
	}
	return cmd
}

func (c *conversation) reconcile(object string) error {
	session, err := c.acknowledging(object)
	if err != nil {
		return err
	}
	settled := session.Settled()
	for _, v := range settled {
		if err := c.list(v, v.String()); err != nil {
			return err
		}
	}
	for v, err := range session.Missed(c.ctx) {
		if passGap(c.cmd, err) {
			continue
		}
		listed := func(s ledgerlock.Verdict) bool { return s.ID == v.ID && s.Outcome == v.Outcome }
		if err == nil && !slices.ContainsFunc(settled, listed) {
			err = c.list(v, v.String())
		}
		if err != nil {
			return err
		}
	}
	if !c.json {
		err = printLine(c.cmd, "%q is at version %d. No earlier request can commit any more.", object, session.Head().Version)
	}
	for _, v := range settled {
		if v.Outcome == ledgerlock.Unknown {
			note(c.cmd, "an intent has no verdict. To ask again:\n  %s", suggestResolve(c.cmd, v))
			err = exitUnknown
		}
	}
	return err
}

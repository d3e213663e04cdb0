package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/faults"
)

func runCommand() *cobra.Command {
	var o faults.Options
	var keep bool
	cmd := &cobra.Command{
		Use: "run [SCENARIO]", Short: "Start a cluster on this machine, break it under load, and check the history",
		Long: "Start a cluster on this machine, break it under load, and check the history.\n\nScenarios (the default is the first):\n",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			scenario, err := faults.Find(append(args, faults.Scenarios[0].Name)[0])
			if err != nil {
				return fmt.Errorf("%w; --help lists them", err)
			}
			o.Out = cmd.OutOrStdout()
			return run(cmd, scenario, o, keep)
		},
	}
	for _, s := range faults.Scenarios {
		cmd.Long += fmt.Sprintf("\n  %-16s %s\n  %-16s %d clients, %.0f calls/s, %v", s.Name, s.About, "", s.Clients, s.Rate, s.Duration)
		cmd.ValidArgs = append(cmd.ValidArgs, s.Name)
	}
	flags := cmd.Flags()
	flags.Uint64Var(&o.Seed, "seed", 1, "picks the faults and the calls")
	flags.IntVar(&o.Clients, "clients", 0, "appliances, each with its own identity, connection and state (default: the scenario's)")
	flags.Float64Var(&o.Rate, "rate", 0, "calls a second (default: the scenario's)")
	flags.DurationVar(&o.Duration, "duration", 0, "length of the faults (default: the scenario's)")
	flags.IntVar(&o.Nodes, "nodes", 0, "nodes (default: 3, or one for each 10,000 clients)")
	flags.IntVar(&o.Anchors, "anchors", 0, "anchors (default: 3, or the scenario's)")
	flags.DurationVar(&o.Bound, "bound", 30*time.Second, "how long recovery, and any call, may take once faults stop")
	flags.StringVar(&o.Dir, "dir", os.TempDir(), "where to make the run's directory")
	flags.StringVar(&o.StateDir, "state", "", "where to keep the appliances' state (default: with the rest)")
	flags.StringVar(&o.Binary, "binary", "", "the ledgerlock command (default: built from the module in the working directory)")
	flags.BoolVar(&o.TLSOnly, "tls-only", false, "the appliances use no datagrams")
	flags.BoolVar(&keep, "keep", false, "keep the logs, disks and records of a run that passes")
	return cmd
}

func run(cmd *cobra.Command, s faults.Scenario, o faults.Options, keep bool) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	o.FleetCommand = []string{self, "fleet"}
	if o.Binary == "" {
		if o.Binary, err = local.Binary(); err != nil {
			return fmt.Errorf("run this in a checkout, or name a --binary: %w", err)
		}
	}
	if o.StateDir != "" {
		if o.StateDir, err = os.MkdirTemp(o.StateDir, "ledgerlock-state-"); err != nil {
			return err
		}
		defer os.RemoveAll(o.StateDir) //nolint:errcheck // only scratch space is at stake
	}
	if o.Dir, err = os.MkdirTemp(o.Dir, "ledgerlock-faults-"); err != nil {
		return err
	}
	result, err := faults.Run(cmd.Context(), s, o)
	if result.Report != nil {
		printFaults(o.Out, result.Faults)
		fmt.Fprintln(o.Out, result.Report)
		if err != nil || keep {
			fmt.Fprintf(o.Out, "The logs, disks and records are in %s\n", o.Dir)
		}
	}
	if err == nil {
		fmt.Fprintln(o.Out, "Every promise was kept.")
	}
	if result.Report == nil || err == nil && !keep {
		return errors.Join(err, os.RemoveAll(o.Dir))
	}
	return err
}

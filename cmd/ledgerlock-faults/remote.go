package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/faults"
)

func loadCommand() *cobra.Command {
	var o faults.LoadOptions
	var steady bool
	cmd := &cobra.Command{
		Use: "load PROFILE RECORD", Short: "Load any cluster while you break it, and record what the clients see",
		Long: "Load any cluster while you break it, and record what the clients see.\n\n" +
			"PROFILE is the admin.toml that init wrote, with ca.key beside it. RECORD is a new file, on a disk that your faults leave alone.\n" +
			"Stop your faults before --duration ends. The objects that it makes under --prefix stay for good.",
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o.Profile, o.Record, o.Mixed = args[0], args[1], !steady
			o.Prefix += rand.Text()[:8] + "/" // the checker must see an object's whole life
			if o.StateDir, err = os.MkdirTemp(o.StateDir, "ledgerlock-state-"); err != nil {
				return err
			}
			defer os.RemoveAll(o.StateDir) //nolint:errcheck // only scratch space is at stake
			tally, err := faults.Load(cmd.Context(), o)
			if len(tally) > 0 {
				printFaults(cmd.OutOrStdout(), tally)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&o.Seed, "seed", 1, "picks the calls and the appliances' faults")
	flags.IntVar(&o.Clients, "clients", 100, "appliances, each with its own identity, connection and state")
	flags.IntVar(&o.First, "first", 0, "the first appliance's number, to tell several loads apart")
	flags.Float64Var(&o.Rate, "rate", 1000, "calls a second")
	flags.DurationVar(&o.Duration, "duration", time.Minute, "length of the load")
	flags.DurationVar(&o.Timeout, "timeout", 2*time.Second, "limit on one call")
	flags.DurationVar(&o.Patience, "patience", 3*time.Minute, "limit on the start, and on each step of the audit")
	flags.DurationVar(&o.ClientFaultGap, "client-faults", 0, "mean time between crashes, restores and clones of appliances (default: none)")
	flags.StringVar(&o.StateDir, "state", os.TempDir(), "where to keep the appliances' state")
	flags.StringVar(&o.Prefix, "prefix", "faults/", "what the objects' names start with")
	flags.BoolVar(&steady, "steady", false, "only commit 1 KiB in a session, in place of every kind of call")
	return cmd
}

func checkCommand() *cobra.Command {
	var o check.Options
	var object string
	cmd := &cobra.Command{
		Use: "check RECORD...", Short: "Check records against every promise", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, records []string) error {
			out := cmd.OutOrStdout()
			if object != "" {
				return check.Scan(records, func(e check.Event) {
					if e.Object == object {
						fmt.Fprintln(out, e)
					}
				})
			}
			report, err := check.Files(records, o)
			if err != nil {
				return err
			}
			if fmt.Fprintln(out, report); report.Err() == nil {
				fmt.Fprintln(out, "Every promise was kept.")
			}
			return report.Err()
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&o.Bound, "bound", 30*time.Second, "how long a call may take once faults stop; 0 checks safety alone")
	flags.DurationVar(&o.Skew, "skew", 0, "the most by which the clocks of the machines that recorded differ")
	flags.StringVar(&object, "show", "", "print this object's events, and check nothing")
	return cmd
}

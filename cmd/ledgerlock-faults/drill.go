package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/testing/faults"
)

func drillCommand() *cobra.Command {
	d := new(faults.Drill)
	var steps string
	cmd := &cobra.Command{
		Use: "drill", Short: "Play one machine's part in a timetable of faults on many machines",
		Long: "Play one machine's part in a timetable of faults on many machines.\n\n" +
			"Give every machine, and the report, the same flags. Their clocks must agree within --skew.\n" +
			"The steps count from --start. A step is TIME:ACT or TIME:ACT:MACHINE,... The acts:\n\n" + faults.Acts(),
		PersistentPreRunE: func(*cobra.Command, []string) (err error) {
			d.Steps, err = faults.ParseSteps(steps)
			return err
		},
	}
	flags := cmd.PersistentFlags()
	flags.TimeVar(&d.Start, "start", time.Time{}, []string{time.RFC3339}, "when the timetable begins, in RFC 3339; leave time to open the sessions")
	flags.StringVar(&steps, "steps", "", `the timetable, such as "10s:measure 1m:cut 2m:heal 3m:end"`)
	flags.IntVar(&d.Appliances, "appliances", 60000, "in the whole fleet, each with its own identity, connection and state directory")
	flags.Float64Var(&d.Rate, "rate", 20000, "commits a second, of the whole fleet")
	flags.BoolVar(&d.Watching, "watching", false, "each appliance watches its object, as an agent does")
	flags.BoolVar(&d.WatchingBefore, "watching-before", false, "with --watching, it also does so before power-off")
	flags.DurationVar(&d.Bound, "bound", 30*time.Second, "how long a call, or a rotation, may take with no fault")
	flags.DurationVar(&d.Skew, "skew", 100*time.Millisecond, "the most by which two machines' clocks differ")
	flags.DurationVar(&d.Recovery, "recovery", 150*time.Second, "how long after the start of a replacement the cluster may take to be healthy")
	_ = cmd.MarkPersistentFlagRequired("start") // it exists
	cmd.AddCommand(drillServeCommand(d), drillFleetCommand(d), drillAdminCommand(d), drillReportCommand(d))
	return cmd
}

func drillServeCommand(d *faults.Drill) *cobra.Command {
	cmd := &cobra.Command{Use: "serve FOLDER", Short: "Run a node or an anchor, until interrupted", Args: cobra.ExactArgs(1)}
	binary := cmd.Flags().String("binary", "ledgerlock", "the ledgerlock command")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return d.Serve(cmd.Context(), *binary, args[0], os.Stderr)
	}
	return cmd
}

func drillFleetCommand(d *faults.Drill) *cobra.Command {
	cmd := &cobra.Command{
		Use: "fleet PROFILE DIR DIGEST", Short: "Run some of the appliances, with their state and record in DIR, and check them",
		Args: cobra.ExactArgs(3),
	}
	var config faults.FleetConfig
	flags := cmd.Flags()
	share := flags.String("part", "1/1", "take share `I/N` of the appliances")
	flags.IntVar(&d.Entries, "entries", 8, "how many of the nodes these appliances have in their profiles; 0 is all")
	flags.Uint64Var(&config.Seed, "seed", 1, "picks the contents and the arrivals")
	flags.BoolVar(&config.TLSOnly, "tls-only", false, "the appliances use no datagrams")
	flags.DurationVar(&config.Timeout, "timeout", 10*time.Second, "limit on one call, after which the appliance makes another")
	flags.DurationVar(&config.Patience, "patience", 3*time.Minute, "limit on the start, and on each step of the audit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var part, parts int
		if _, err := fmt.Sscanf(*share+"\n", "%d/%d\n", &part, &parts); err != nil {
			return fmt.Errorf("--part is I/N, not %q", *share)
		}
		config.Profile, config.StateDir = args[0], args[1]
		config.Record = filepath.Join(args[1], fmt.Sprintf("fleet-%d.record", part))
		config.Prefix = fmt.Sprintf("drill/%d/", d.Start.Unix()) // the checker must see an object's whole life
		return d.Fleet(cmd.Context(), part, parts, config, args[2])
	}
	return cmd
}

func drillAdminCommand(d *faults.Drill) *cobra.Command {
	return &cobra.Command{
		Use: "admin PROFILE DIR DIGEST", Short: "Rotate the keys and watch the cluster, with the record in DIR", Args: cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			return d.Admin(cmd.Context(), args[0], filepath.Join(args[1], "admin.record"), args[2], cmd.OutOrStdout())
		},
	}
}

func drillReportCommand(d *faults.Drill) *cobra.Command {
	cmd := &cobra.Command{Use: "report DIGEST...", Short: "Print the figures, and finish the check", Args: cobra.MinimumNArgs(1)}
	every := cmd.Flags().Duration("every", 0, "also print the latency in steps of this length")
	cmd.RunE = func(cmd *cobra.Command, digests []string) error {
		err := d.Report(digests, *every, cmd.OutOrStdout())
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "Every promise was kept.")
		}
		return err
	}
	return cmd
}

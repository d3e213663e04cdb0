// Command ledgerlock-faults breaks Ledgerlock under load, and checks that it kept its promises.
package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/testing/faults"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "ledgerlock-faults", Short: "Break Ledgerlock under load, and check that it kept its promises",
		SilenceUsage: true,
	}
	root.AddCommand(runCommand(), loadCommand(), checkCommand(), drillCommand(), &cobra.Command{
		Use: "fleet", Hidden: true, Args: cobra.NoArgs, // run starts its appliances with this
		RunE: func(cmd *cobra.Command, _ []string) error {
			return faults.ServeFleet(cmd.Context(), os.Stdin, os.Stdout)
		},
	})
	return root
}

func printFaults(w io.Writer, tally faults.Tally) {
	total := 0
	for _, name := range slices.Sorted(maps.Keys(tally)) {
		fmt.Fprintf(w, "%7d  %s\n", tally[name], name)
		total += tally[name]
	}
	fmt.Fprintf(w, "%7d  faults in all\n", total)
}

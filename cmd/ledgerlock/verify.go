package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

// maxVerdict is many times the size of any verdict or CA certificate.
const maxVerdict = 64 << 10

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE --ca CA",
		Short: "Check a saved verdict offline",
		Long: `Check every field of a verdict that was saved from --json (- is standard input), without the cluster.

A sound verdict gives its own exit code: 0 committed, 3 closed, 5 reused. Anything else gives 1.`,
		Args: arguments("FILE"),
	}
	f := addClientFlags(cmd)
	caFile := cmd.Flags().String("ca", "", "the cluster's CA certificate `file`, ca.pem")
	contentsFile := cmd.Flags().String("contents", "", "also check that the verdict is about this `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("ca"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		saved, err := readInput(cmd, args[0], maxVerdict)
		if err != nil {
			return err
		}
		ca, err := readInput(cmd, *caFile, maxVerdict)
		if err != nil {
			return err
		}
		v, err := ledgerlock.Verify(saved, ca)
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("contents") {
			contents, err := readInput(cmd, *contentsFile, ledgerlock.MaxContents)
			if err != nil {
				return err
			}
			if !v.Matches(contents) {
				return errors.New("the verdict is sound, but it is not about these contents")
			}
		}
		return f.conclude(cmd, v)
	}
	return cmd
}

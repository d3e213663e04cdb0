package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
)

// ExitCode is an error that has been reported already, and ends the program with that code.
type ExitCode int

const (
	ExitError   ExitCode = 1
	exitUsage   ExitCode = 2
	ExitClosed  ExitCode = 3
	ExitUnknown ExitCode = 4
	ExitReused  ExitCode = 5
)

func (c ExitCode) Error() string { return fmt.Sprintf("exit code %d", int(c)) }

// usageError is a mistake on the command line.
type usageError struct{ error }

func UsageErrorf(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// Run executes the command that the arguments name, reports its error, and returns its exit code.
func Run(ctx context.Context, root *cobra.Command) ExitCode {
	parsed := false // Any error before this is set is about the command line.
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		if err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups()); err != nil {
			return err
		}
		parsed = true
		catchHangups(cmd)
		ctx = cmd.Context()
		if err := refuseURLs(cmd, args); err != nil {
			return err
		}
		return resolvePaths(cmd, args)
	}
	results := &resultWriter{Writer: os.Stdout}
	root.SetOut(results)
	cmd, err := root.ExecuteContextC(ctx)
	if code, reported := errors.AsType[ExitCode](err); reported || err == nil {
		return code
	}
	exit, code := ExitError, CodeOf(err, context.Cause(ctx))
	if code == CodeUnknown {
		exit = ExitUnknown
	}
	misused := !parsed || errors.As(err, new(usageError))
	err = errors.New(renewal.HideTokens(err.Error())) // A token may have been given in place of a file or a name.
	if misused {
		exit, code = exitUsage, codeUsage
		Note(cmd, "%s", strings.ReplaceAll(err.Error(), "\n\t", "\n  ")) // Cobra indents its suggestions with tabs.
		fmt.Fprintf(cmd.ErrOrStderr(), "See: %s --help\n", cmd.CommandPath())
	} else {
		Note(cmd, "%v", err)
	}
	if asksForJSON(cmd, os.Args[1:], parsed) {
		printError(cmd, results, code, err)
	}
	return exit
}

// Arguments accepts exactly the named arguments.
func Arguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		switch {
		case len(args) < len(names):
			return fmt.Errorf("%s is missing", names[len(args)])
		case len(args) > len(names):
			return fmt.Errorf("unexpected argument %s", Quote(args[len(names)]))
		}
		return nil
	}
}

// ParentCommand only holds other commands.
func ParentCommand(name, short string, commands ...*cobra.Command) *cobra.Command {
	var names []string
	for _, cmd := range commands {
		names = append(names, cmd.Name())
	}
	last := len(names) - 1
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		_, path, _ := strings.Cut(cmd.CommandPath(), " ")
		return UsageErrorf("%s needs a command: %s or %s", path, strings.Join(names[:last], ", "), names[last])
	}}
	cmd.AddCommand(commands...)
	return cmd
}

// RemovedFlag hides a flag of an earlier release. Giving it fails with a reason that names its replacement.
func RemovedFlag(cmd *cobra.Command, name string, reason error) {
	cmd.Flags().BoolFunc(name, "", func(value string) error {
		if value == "false" {
			return nil
		}
		return reason
	})
	cobra.CheckErr(cmd.Flags().MarkHidden(name))
}

// Command ledgerlock runs a Ledgerlock cluster, and commits to it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/server/daemon"
	"github.com/ledgerlock/ledgerlock/internal/server/monitor"
	"github.com/ledgerlock/ledgerlock/internal/shared/logqueue"
)

// exitCode is an error that has been reported already, and ends the program with that code.
type exitCode int

const (
	exitError   exitCode = 1
	exitUsage   exitCode = 2
	exitClosed  exitCode = 3
	exitUnknown exitCode = 4
	exitReused  exitCode = 5
)

func (c exitCode) Error() string { return fmt.Sprintf("exit code %d", int(c)) }

// usageError is a mistake on the command line.
type usageError struct{ error }

func usageErrorf(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

func main() {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		daemon.RestartWithTimerSlack()
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal kills the process.
	code := run(ctx)
	logqueue.Flush()
	os.Exit(int(code))
}

func run(ctx context.Context) exitCode {
	root := rootCommand()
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
	if code, reported := errors.AsType[exitCode](err); reported || err == nil {
		return code
	}
	exit, code := exitError, codeOf(err, context.Cause(ctx))
	misused := !parsed || errors.As(err, new(usageError))
	err = errors.New(renewal.HideTokens(err.Error())) // A token may have been given in place of a file or a name.
	if misused {
		exit, code = exitUsage, codeUsage
		note(cmd, "%s", strings.ReplaceAll(err.Error(), "\n\t", "\n  ")) // Cobra indents its suggestions with tabs.
		fmt.Fprintf(cmd.ErrOrStderr(), "See: %s --help\n", cmd.CommandPath())
	} else {
		note(cmd, "%v", err)
	}
	if asksForJSON(cmd, os.Args[1:], parsed) {
		printError(cmd, results, code, err)
	}
	return exit
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "ledgerlock",
		Short: "A commit authority that proves whether a change happened",
		Long: `Ledgerlock is a commit authority that proves whether a change happened.

Exit codes: 0 committed or done, 1 error, 2 usage, 3 closed, 4 unknown, 5 reused, 6 rollout stopped.`,
		Version:       monitor.Release(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Running a cluster:", demoCommand(), initCommand(), serveCommand(), upCommand(), resumeCommand())
	group("Administration:", statusCommand(), pageCommand(), keysCommand(), finishUpgradeCommand())
	group("Storage and disasters:", retentionCommand(), quotaCommand(), backupCommand(), acceptLossCommand(), restoreCommand(), acknowledgeCommand())
	group("Identity:", tokenCommand(), joinCommand(), issuerCommand(), enrollCommand(), requestCommand(), renewCommand(), revokeCommand(), clientsCommand(), revocationsCommand())
	group("Growing and shrinking:", nodeCommand(), shardCommand(), anchorCommand(), zoneCommand(), moveCommand())
	group("Objects:", idCommand(), commitCommand(), deleteCommand(), lookupCommand(), resolveCommand(), reconcileCommand(), getCommand(), logCommand(), verifyCommand())
	group("Following objects:", listCommand(), watchCommand(), agentCommand(), localCommand())
	group("Many objects:", rolloutCommand(), rolloutsCommand(), fleetCommand(), auditCommand())
	group("For programs in other languages:", gatewayCommand())
	root.AddCommand(benchCommand(), versionCommand())
	useDecimalFlags(root)
	return root
}

// arguments accepts exactly the named arguments.
func arguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		switch {
		case len(args) < len(names):
			return fmt.Errorf("%s is missing", names[len(args)])
		case len(args) > len(names):
			return fmt.Errorf("unexpected argument %s", quote(args[len(names)]))
		}
		return nil
	}
}

// parentCommand only holds other commands.
func parentCommand(name, short string, commands ...*cobra.Command) *cobra.Command {
	var names []string
	for _, cmd := range commands {
		names = append(names, cmd.Name())
	}
	last := len(names) - 1
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		_, path, _ := strings.Cut(cmd.CommandPath(), " ")
		return usageErrorf("%s needs a command: %s or %s", path, strings.Join(names[:last], ", "), names[last])
	}}
	cmd.AddCommand(commands...)
	return cmd
}

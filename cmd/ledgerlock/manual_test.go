package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/testing/manual"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var (
	commandStart = regexp.MustCompile(`(?m)(?:^|[|;(&$]|until )\s*ledgerlock `)
	shellWord    = regexp.MustCompile(`^(?:[ \t]|\\\n)*((?:'[^']*'|"[^"]*"|[^\s'"|;&<>()#\\])+)`)
	bareCommand  = regexp.MustCompile(`^\S+ ([a-z]|.*--)`) // A sentence may leave out "ledgerlock".
	redirection  = regexp.MustCompile(` [0-9]>`)
)

// invocations returns the arguments of each ledgerlock command in a shell script.
func invocations(script string) (all [][]string) {
	script = redirection.ReplaceAllString(script, " >")
	for _, at := range commandStart.FindAllStringIndex(script, -1) {
		var args []string
		for rest := script[at[1]:]; shellWord.MatchString(rest); {
			m := shellWord.FindStringSubmatch(rest)
			args, rest = append(args, strings.Trim(m[1], `'"`)), rest[len(m[0]):]
		}
		all = append(all, args)
	}
	return all
}

// findCommand returns the command that the arguments name, and the rest of them.
func findCommand(args []string) (*cobra.Command, []string, error) {
	root := rootCommand()
	root.InitDefaultHelpCmd()
	root.InitDefaultCompletionCmd()
	cmd, rest, err := root.Find(args)
	if err != nil {
		return nil, nil, err
	}
	cmd.InitDefaultHelpFlag()
	if cmd.HasSubCommands() && len(rest) > 0 && !strings.HasPrefix(rest[0], "-") {
		return nil, nil, fmt.Errorf("unknown command %q", rest[0])
	}
	return cmd, rest, nil
}

// checkWhole checks a command line as the program does before it runs one.
func checkWhole(args []string) error {
	cmd, rest, err := findCommand(args)
	if err != nil {
		return err
	}
	if err := cmd.ParseFlags(rest); err != nil {
		return err
	}
	return errors.Join(cmd.ValidateArgs(cmd.Flags().Args()), cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
}

// checkNames checks only that a command and its flags exist, since a sentence may leave out the rest.
func checkNames(args []string) error {
	cmd, rest, err := findCommand(args)
	for _, arg := range rest {
		if name, ok := strings.CutPrefix(arg, "--"); ok && cmd.Flag(name) == nil {
			return fmt.Errorf("unknown flag %s", arg)
		}
	}
	return err
}

func TestEveryCommandInTheManualParses(t *testing.T) {
	commands, lines := withDescendants(rootCommand()), 0
	for path, page := range must.Get(manual.Pages("../..")) {
		for _, block := range manual.Blocks(page) {
			if !strings.HasPrefix(block.Info, "sh") && block.Info != "console" {
				continue
			}
			for _, args := range invocations(block.Text) {
				lines++
				if err := checkWhole(args); err != nil {
					t.Errorf("%s: ledgerlock %s: %v", path, strings.Join(args, " "), err)
				}
			}
		}
		for _, span := range manual.Spans(page) {
			text, isCommand := strings.CutPrefix(span, "ledgerlock ")
			first, _, _ := strings.Cut(text, " ")
			named := slices.ContainsFunc(commands[0].Commands(), func(c *cobra.Command) bool { return c.Name() == first })
			if isCommand || named && bareCommand.MatchString(text) {
				if err := checkNames(strings.Fields(text)); err != nil {
					t.Errorf("%s: %s: %v", path, span, err)
				}
			}
		}
	}
	if lines < 100 {
		t.Errorf("only %d command lines were found", lines)
	}
}

func TestWrongCommandsInTheManualAreFound(t *testing.T) {
	for script, want := range map[string]string{
		"ledgerlock comit a b":                                "unknown command",
		"x=$(ledgerlock keys turn)":                           "unknown command",
		"echo | ledgerlock commit 'a b' # c":                  "FILE is missing",
		"ledgerlock get \"a\" \\\n\t--versions 3 > out":       "unknown flag",
		"(umask 077; ledgerlock status --wait soon 2> error)": "invalid",
	} {
		must.Fail(t, checkWhole(invocations(script)[0]), want)
	}
	must.Fail(t, checkNames([]string{"status", "--strictly"}), "unknown flag")
}

package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
)

// clientFlags are the flags that every client and admin command takes.
type clientFlags struct {
	profile, state string
	timeout        time.Duration
	json           bool
	noCompress     bool
	deletesOnce    bool                // The client never deletes what is not there.
	piped          *ledgerlock.Profile // This is the profile, once it has been read from something other than a plain file.
}

func addClientFlags(cmd *cobra.Command) *clientFlags {
	f, flags := addJSONFlag(cmd), cmd.Flags()
	flags.StringVar(&f.profile, "profile", "", "the profile's `file` (default $LEDGERLOCK_PROFILE)")
	flags.StringVar(&f.state, "state", "", "the state `directory` (default $LEDGERLOCK_STATE, or one under ~/.local/state/ledgerlock)")
	flags.DurationVar(&f.timeout, "timeout", 30*time.Second, "how long to keep trying")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if f.timeout <= 0 {
			return usageErrorf("--timeout must be positive")
		}
		f.profile, f.state = cmp.Or(f.profile, os.Getenv("LEDGERLOCK_PROFILE")), cmp.Or(f.state, os.Getenv("LEDGERLOCK_STATE"))
		return nil
	}
	return f
}

// addCompressFlag is for the commands that commit contents.
func (f *clientFlags) addCompressFlag(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.noCompress, "no-compress", false, "seal contents as they are, so that their size says nothing about a secret in them")
}

// compressFlag is what a suggested command needs, if it is to commit contents as this one does.
func (f *clientFlags) compressFlag() []string {
	if f.noCompress {
		return []string{"--no-compress"}
	}
	return nil
}

// errPiped says why a command can't use the files that belong beside the profile.
var errPiped = errors.New("the profile is not a plain file")

func (f *clientFlags) loadProfile() (*ledgerlock.Profile, error) {
	if f.profile == "" {
		return nil, usageErrorf("no profile: give --profile FILE, or set LEDGERLOCK_PROFILE")
	}
	if f.piped != nil { // A pipe can't be read twice.
		return f.piped, nil
	}
	p, err := ledgerlock.LoadProfile(f.profile)
	if err == nil && p.Path == "" {
		f.piped = p
	}
	return p, err
}

// awaitProfile waits, out of the time-out, for a profile that up has yet to write.
func (f *clientFlags) awaitProfile(cmd *cobra.Command) {
	const step = 50 * time.Millisecond
	for waited := time.Duration(0); f.profile != "" && f.timeout > step && cmd.Context().Err() == nil; waited += step {
		if _, err := os.Stat(f.profile); !errors.Is(err, fs.ErrNotExist) {
			return
		}
		if waited == time.Second {
			note(cmd, "waiting for the profile %s, which does not exist yet", quote(f.profile))
		}
		time.Sleep(step)
		f.timeout -= step
	}
}

// invocation is one command's use of the cluster.
type invocation struct {
	*ledgerlock.Client
	*clientFlags
	cmd        *cobra.Command
	ctx        context.Context // This ends with the time-out, or a signal.
	timer      *time.Timer
	firstAdmin bool // The profile is that of the first admin.
	directory  *intent.Directory
}

// withClient runs talk with a client, within the time-out.
func (f *clientFlags) withClient(cmd *cobra.Command, talk func(*invocation) error) error {
	profile, err := f.loadProfile()
	if err != nil {
		return err
	}
	if tag := profile.Credentials.CA.Rehearsal(); tag != "" {
		note(cmd, "this is rehearsal %s, and not the real cluster", tag)
	}
	if err := checkOperator(cmd, profile); err != nil {
		return err
	}
	client, directory, err := f.newClient(profile)
	if err != nil {
		return err
	}
	c := &invocation{Client: client, clientFlags: f, cmd: cmd, directory: directory, firstAdmin: profile.Credentials.Identity.FirstAdmin()}
	defer func() {
		if err := client.Close(); err != nil {
			note(cmd, "%v", err)
		}
	}()
	ctx, cancel := context.WithCancelCause(cmd.Context())
	defer cancel(nil)
	timer := time.AfterFunc(f.timeout, func() { cancel(link.Timeoutf("timed out after %s", f.timeout)) })
	defer timer.Stop()
	c.ctx, c.timer = ctx, timer
	return talk(c)
}

func (f *clientFlags) newClient(profile *ledgerlock.Profile) (client *ledgerlock.Client, directory *intent.Directory, err error) {
	client, err = ledgerlock.New(profile, ledgerlock.WithStateDir(f.state), func(s *setup.Client) {
		s.DeletesOnce, s.Uncompressed = f.deletesOnce, f.noCompress
		s.OnState = func(d *intent.Directory) {
			directory = d
			d.UseForCommand()
		}
	})
	return client, directory, err
}

// list prints one of many results. The time-out starts afresh, however long the printing waits.
func (c *invocation) list(v any, text string) error {
	c.timer.Stop()
	defer c.timer.Reset(c.timeout)
	return c.print(c.cmd, v, text)
}

// print writes a result as JSON or as text.
func (f *clientFlags) print(cmd *cobra.Command, value any, text string) error {
	if f.json {
		return printJSON(cmd, value)
	}
	return printLine(cmd, "%s", text)
}

// conclude prints a verdict, and returns its exit code even if it can't be printed.
func (f *clientFlags) conclude(cmd *cobra.Command, v ledgerlock.Verdict) error {
	if err := f.print(cmd, v, v.String()); err != nil {
		note(cmd, "%v\n%s", err, v)
	}
	return exitFor(v.Outcome)
}

// concludeWrite is conclude for a command that has told the state directory to hold its intents.
// A run that is killed before it has printed its verdict so leaves its intent.
func (c *invocation) concludeWrite(v ledgerlock.Verdict) error {
	exit := c.conclude(c.cmd, v)
	c.directory.Release()
	if v.Outcome == ledgerlock.Committed {
		heads := c.directory.Heads(v.Object)
		if mark := heads.Mark(); mark.Hash == v.Receipt.Previous {
			heads.Printed(mark, v.Receipt.Head())
		}
	}
	return exit
}

func exitFor(outcome ledgerlock.Outcome) error {
	switch outcome {
	case ledgerlock.Committed:
		return nil
	case ledgerlock.Closed:
		return exitClosed
	case ledgerlock.Reused:
		return exitReused
	}
	return exitUnknown
}

// suggest writes a command that uses the same cluster and state directory as this one.
func suggest(cmd *cobra.Command, name string, args []string, flags ...string) string {
	return commandLine(name, args, append(flags, givenFlags(cmd, "profile", "state")...))
}

// givenFlags returns those of the named flags that are on the command line, with their values.
func givenFlags(cmd *cobra.Command, names ...string) (flags []string) {
	for _, name := range names {
		if flag := cmd.Flag(name); flag.Changed {
			flags = append(flags, "--"+name, flag.Value.String())
		}
	}
	return flags
}

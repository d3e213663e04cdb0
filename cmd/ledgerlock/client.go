package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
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
	told       []ledgerlock.Verdict // These are the receipts that it has told, whose intents it is to drop or mark.
}

// withClient runs talk with a client, within the time-out.
func (f *clientFlags) withClient(cmd *cobra.Command, talk func(*invocation) error) (result error) {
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
		err := client.Close()
		if err != nil {
			note(cmd, "%v", err)
		}
		if result == nil && errors.Is(err, intent.ErrUnrecorded) && c.wouldBeToldAgain(profile) {
			note(cmd, "run the same line again once that is mended")
			result = exitUnknown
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
		s.DeletesOnce = f.deletesOnce
		s.OnState = func(d *intent.Directory) {
			directory = d
			d.UseForCommand()
		}
	})
	return client, directory, err
}

// wouldBeToldAgain reports whether the next change with the same contents will be given a receipt that this command has told.
// That must then be a repeat, and not a later change. A write that has failed may be readable all the same, so it reads the directory afresh.
func (c *invocation) wouldBeToldAgain(profile *ledgerlock.Profile) bool {
	client, directory, err := c.newClient(profile)
	if err != nil {
		return len(c.told) > 0
	}
	defer client.Close()
	return slices.ContainsFunc(c.told, func(v ledgerlock.Verdict) bool {
		untold, err := directory.SeemsUntold(context.WithoutCancel(c.ctx), v.Object, v.ID)
		return err != nil || untold
	})
}

// noteTold is for a verdict that the command tells its caller.
func (c *invocation) noteTold(v ledgerlock.Verdict) {
	if v.Outcome == ledgerlock.Committed {
		c.told = append(c.told, v)
	}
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
	f.printVerdict(cmd, v)
	return exitFor(v.Outcome)
}

// concludeWrite is conclude for a command that has told the state directory to hold its intents.
// They stay unless the verdict has been printed, so that the next command still finds them.
func (c *invocation) concludeWrite(v ledgerlock.Verdict) error {
	if c.noteTold(v); c.printVerdict(c.cmd, v) {
		c.directory.Release()
	} else {
		c.directory.ReleaseAsShown()
	}
	return exitFor(v.Outcome)
}

func (f *clientFlags) printVerdict(cmd *cobra.Command, v ledgerlock.Verdict) (printed bool) {
	err := f.print(cmd, v, v.String())
	if err != nil {
		note(cmd, "%v\n%s", err, v)
	}
	return err == nil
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

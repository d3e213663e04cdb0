package objectcmd

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func CommitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "commit OBJECT {FILE | DIR}",
		Short: "Commit a file, or a directory, as an object's next version",
		Long: `Commit FILE (- is standard input) as the object's next version, and print the verified verdict.
A directory is packed as a bundle, for agent --dir. The same files always give the same bytes.

Exit codes: 0 committed, 3 closed (it can never commit), 4 unknown (no proof yet), 5 reused (the ID
belongs to other contents). 1 means that this call sent nothing, which says nothing about earlier
calls with the ID.

With --id-file or --id, repeating the command is always safe: the change commits at most once.
An ID file names one change. Keep it with the job, and give the next change another.

Without an ID, each run is a new change. If a run that has ended has left an unsettled intent for the
object in the state directory, this one sends nothing, exits 4, and says how to repeat or settle that.`,
		Example: `  for try in 1 2 3 4 5; do
    ledgerlock commit site/7/config config.toml --id-file job.id
    code=$?; [ $code = 4 ] || break
  done`,
		Args: cli.Arguments("OBJECT", "FILE"),
	}
	f, input, naming := cli.AddClientFlags(cmd), cli.AddContentsFlags(cmd), addChangeFlags(cmd)
	f.AddCompressFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ch, err := naming.change(cmd, args[0])
		if err != nil {
			return err
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			return makeChange(c, ch, func() ([]byte, error) { return input.Read(cmd, args[1]) })
		})
	}
	return cmd
}

// changeFlags belong to a command that changes one object.
type changeFlags struct {
	ids    *cli.IDFlags
	expect uint64
}

func addChangeFlags(cmd *cobra.Command) *changeFlags {
	f := &changeFlags{ids: cli.AddIDFlags(cmd, "the change's")}
	cmd.Flags().Uint64Var(&f.expect, "expect", 0, "commit only on this `version`; 0 creates (default: on whatever the head is)")
	return f
}

func (f *changeFlags) change(cmd *cobra.Command, object string) (ch change, err error) {
	if ch.object = object; cmd.Flags().Changed("expect") {
		ch.expect = new(ledgerlock.Version(f.expect))
	}
	ch.IDFlags = f.ids
	return ch, f.ids.Parse(cmd)
}

// change is what a commit or delete line asks for.
type change struct {
	object       string
	contents     []byte
	*cli.IDFlags                     // The ID is zero if the library is to mint one.
	deletion     bool                // It has no contents.
	expect       *ledgerlock.Version // This is nil if any head will do.
}

// askTimeout is how long a command waits for the object's fence before it reads its input.
const askTimeout = time.Second

// beginChange makes a change known to later Opens. It asks the shard, so that an earlier Open which the state directory
// does not know of leaves the change alone. Without a prompt answer, the change knows what the directory does.
func beginChange(c *cli.Invocation, object string) (intent.Write, error) {
	if err := c.Directory.Refresh(c.Ctx); err != nil {
		return intent.Write{}, err
	}
	begun := c.Directory.Heads(object).BeginWrite(c.Ctx, proof.Writer{})
	deadline := time.Now().Add(min(askTimeout, c.Timeout/2))
	ctx, cancel := context.WithDeadline(c.Ctx, deadline)
	defer cancel()
	if fence, err := c.FenceOf(ctx, object); err == nil && time.Now().Before(deadline) { // The change meets any error again.
		begun.Know(fence)
	}
	return begun, nil
}

// makeChange makes a change with the contents that read returns, and prints its verdict. The time-out stands still during read.
func makeChange(c *cli.Invocation, ch change, read func() ([]byte, error)) (err error) {
	start := time.Now()
	begun, unready := beginChange(c, ch.object)
	defer begun.End()
	c.Timer.Stop()
	left := c.Timeout - time.Since(start)
	if ch.contents, err = read(); err != nil {
		return err
	} else if unready != nil {
		return concludeUnsent(c, ch, unready)
	}
	c.Timer.Reset(left)
	// The leader gives turns by a call's deadline, which the invocation's timer does not show.
	var cancel context.CancelFunc
	c.Ctx, cancel = context.WithTimeoutCause(begun.Within(c.Ctx), left, link.Timeoutf("timed out after %s", c.Timeout))
	defer cancel()
	id, err := c.LoadID(ch.IDFlags)
	if err != nil && isInDoubt(c, ch, err) {
		return concludeUnsent(c, ch, err)
	} else if err == nil && id == (ledgerlock.ID{}) {
		err = refuseIfUnsettled(c, ch)
	}
	if err != nil {
		return err
	}
	c.Directory.Hold()
	v, err := send(c, ch)
	if err != nil {
		return concludeUnsent(c, ch, err)
	}
	return concludeCommit(c, ch, v)
}

// concludeUnsent ends a run that has sent nothing.
func concludeUnsent(c *cli.Invocation, ch change, err error) error {
	if !isInDoubt(c, ch, err) {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	return concludeCommit(c, ch, ledgerlock.Verdict{Object: ch.object, ID: ch.ID, Cause: err})
}

// isInDoubt reports whether a run that has sent nothing ends as unknown all the same, since an earlier run may have used its ID.
// An ID file's loop must outlast an outage even if the state directory is gone.
func isInDoubt(c *cli.Invocation, ch change, err error) bool {
	if code := cli.CodeOf(err, context.Cause(c.Cmd.Context())); ch.File != "" && (code == cli.CodeUnavailable || code == cli.CodeInterrupted) {
		return true
	}
	saved, _ := c.Directory.TryLoad(ch.object, ch.ID)
	return saved != nil
}

func send(c *cli.Invocation, ch change) (ledgerlock.Verdict, error) {
	var options []ledgerlock.WriteOption
	if ch.ID != (ledgerlock.ID{}) {
		options = append(options, ledgerlock.WithID(ch.ID))
	}
	switch {
	case ch.deletion:
		return sendDeletion(c, ch, options)
	case ch.expect != nil:
		return c.Commit(c.Ctx, ch.object, ledgerlock.Head{Version: *ch.expect}, ch.contents, options...)
	}
	return c.Put(c.Ctx, ch.object, ch.contents, options...)
}

func concludeCommit(c *cli.Invocation, ch change, v ledgerlock.Verdict) error {
	if v.Outcome == ledgerlock.Closed && errors.Is(v.Cause, ledgerlock.ErrNotFound) && ch.ID == (ledgerlock.ID{}) {
		c.Directory.Release() // Another deletion has won the race, and this line ends as if it had come afterwards.
		return v.Cause
	}
	exit := c.ConcludeWrite(v)
	switch {
	case v.ID == (ledgerlock.ID{}):
		cli.Note(c.Cmd, "this run sent nothing. To keep trying%s:\n  %s", ch.sameContents(), suggestRepeat(c, ch, v.ID))
	case v.Outcome == ledgerlock.Unknown:
		advise(c.Cmd, v, "it may have committed, or may still. To keep trying%s:\n  %s\n"+
			"To get its verdict, and close it if it has none:\n  %s", ch.sameContents(), suggestRepeat(c, ch, v.ID), suggestResolve(c.Cmd, v))
	case v.Outcome == ledgerlock.Committed && v.Earlier:
		noteEarlier(c, v)
	}
	return exit
}

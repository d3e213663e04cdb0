package objectcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
)

const acknowledgeFlag = "acknowledge-loss"

func ReconcileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reconcile OBJECT",
		Short: "Fence older writers, settle intents, and list what this client missed",
		Long: `Fence every older writer of the object, settle the intents in the state directory, and list
the versions after those that it has printed before. Run it after a crash, or a restore from a snapshot.
A write that a command, program or gateway with this state directory has begun is stopped, unless it has committed.
One with another state directory may make a new request, and commit.
With --acknowledge-loss, a profile that may only read the object acknowledges the loss, and does nothing else.`,
		Args: cli.Arguments("OBJECT"),
	}
	f := cli.AddClientFlags(cmd)
	cmd.Flags().Bool(acknowledgeFlag, false, "go on even if an admin has accepted a loss that this client or its name has yet to acknowledge")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error { return reconcile(c, args[0]) })
	}
	return cmd
}

func reconcile(c *cli.Invocation, object string) error {
	c.Directory.Hold()
	acknowledge, _ := c.Cmd.Flags().GetBool(acknowledgeFlag)
	var head ledgerlock.Head
	if acknowledge {
		var err error
		if head, err = acknowledging(c, object); err != nil {
			return err
		}
	}
	session, err := c.Open(c.Ctx, object)
	if acknowledge && errors.Is(err, link.ErrMayNotWrite) { // A client that may only read has no writers to fence.
		if c.JSON {
			return nil
		}
		return cli.PrintLine(c.Cmd, "%q is at version %d. This profile may only read it, so nothing was fenced or settled.", object, head.Version)
	} else if err != nil {
		return err
	}
	settled := session.Settled()
	for _, v := range settled {
		if err := c.PrintItem(v, v.String()); err != nil {
			return err
		}
	}
	c.Directory.Release()
	if err := listUnprinted(c, object, session, acknowledge); err != nil {
		return err
	}
	c.Directory.AwaitWatchers(c.Ctx)
	if !session.Recorded() {
		cli.Note(c.Cmd, "until the cluster's upgrade is finished, a write that is still running can make a new request, "+
			"if it has another state directory or this one is restored")
	}
	if !c.JSON {
		err = cli.PrintLine(c.Cmd, "%q is at version %d. No earlier request can commit any more.", object, session.Head().Version)
	}
	for _, v := range settled {
		if v.Outcome == ledgerlock.Unknown {
			advise(c.Cmd, v, "an intent has no verdict. To ask again:\n  %s", suggestResolve(c.Cmd, v))
			err = cli.ExitUnknown
		}
	}
	return err
}

// listUnprinted lists the versions after the cursor, apart from those of the intents that the session has settled.
// If the cursor's own version has been lost, it lists them all, provided that it may acknowledge that.
func listUnprinted(c *cli.Invocation, object string, session *ledgerlock.Session, acknowledge bool) error {
	listed := map[ledgerlock.ID]bool{}
	for _, v := range session.Settled() {
		listed[v.ID] = v.Outcome == ledgerlock.Committed
	}
	heads := c.Directory.Heads(object)
	mark := heads.Mark()
	for v, err := range session.MissedSince(c.Ctx, mark.Head) {
		if passGap(c.Cmd, err) {
			continue
		}
		if errors.Is(err, ledgerlock.ErrNotFound) && mark.Version > 0 {
			lost := fmt.Sprintf("the chain of %q lacks the version %d that this client has printed", object, mark.Version)
			if !acknowledge {
				return fmt.Errorf("%w: %s. To list all versions again:\n  %s", ledgerlock.ErrLost, lost, cli.Suggest(c.Cmd, "reconcile", []string{object}, "--"+acknowledgeFlag))
			}
			cli.Note(c.Cmd, "acknowledged: %s", lost)
			heads.Rewind(mark)
			return listUnprinted(c, object, session, false)
		}
		if err == nil && !listed[v.ID] {
			err = c.PrintItem(v, v.String())
		}
		if err != nil {
			return err
		}
		heads.Printed(mark, v.Receipt.Head())
	}
	return nil
}

// acknowledging returns an object's head, after acknowledging any loss.
func acknowledging(c *cli.Invocation, object string) (ledgerlock.Head, error) {
	for {
		head, err := c.Head(c.Ctx, object)
		loss, lost := errors.AsType[*ledgerlock.LossError](err)
		if !lost {
			return head, err
		}
		if err := c.AcknowledgeLoss(c.Ctx, loss); err != nil {
			return head, err
		}
		if loss.AnyObject {
			cli.Note(c.Cmd, "acknowledged: %s", loss.Summary())
		} else {
			cli.Note(c.Cmd, "acknowledged: %s, and this client had proof of version %d", loss.Summary(), loss.Lost.Version)
		}
	}
}

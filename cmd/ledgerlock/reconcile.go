package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

const acknowledgeFlag = "acknowledge-loss"

func reconcileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reconcile OBJECT",
		Short: "Fence older writers, settle intents, and list what this client missed",
		Long: `Fence every older writer of the object, settle the intents in the state directory, and list
the versions after those that it has printed before. Run it after a crash, or a restore from a snapshot.
With --acknowledge-loss, a profile that may only read the object acknowledges the loss, and does nothing else.`,
		Args: arguments("OBJECT"),
	}
	f := addClientFlags(cmd)
	cmd.Flags().Bool(acknowledgeFlag, false, "go on even if an admin has accepted a loss that this client or its name has yet to acknowledge")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.withClient(cmd, func(c *invocation) error { return c.reconcile(args[0]) })
	}
	return cmd
}

func (c *invocation) reconcile(object string) error {
	c.directory.Hold()
	acknowledge, _ := c.cmd.Flags().GetBool(acknowledgeFlag)
	var head ledgerlock.Head
	if acknowledge {
		var err error
		if head, err = c.acknowledging(object); err != nil {
			return err
		}
	}
	session, err := c.Open(c.ctx, object)
	if acknowledge && errors.Is(err, ledgerlock.ErrDenied) { // A client that may only read has no writers to fence.
		if c.json {
			return nil
		}
		return printLine(c.cmd, "%q is at version %d. This profile may only read it, so nothing was fenced or settled.", object, head.Version)
	} else if err != nil {
		return err
	}
	settled := session.Settled()
	for _, v := range settled {
		if err := c.list(v, v.String()); err != nil {
			return err
		}
	}
	c.directory.Release()
	if err := c.listUnprinted(object, session); err != nil {
		return err
	}
	if !c.json {
		err = printLine(c.cmd, "%q is at version %d. No earlier request can commit any more.", object, session.Head().Version)
	}
	for _, v := range settled {
		if v.Outcome == ledgerlock.Unknown {
			advise(c.cmd, v, "an intent has no verdict. To ask again:\n  %s", suggestResolve(c.cmd, v))
			err = exitUnknown
		}
	}
	return err
}

// listUnprinted lists the versions after the cursor, apart from those of the intents that the session has settled.
func (c *invocation) listUnprinted(object string, session *ledgerlock.Session) error {
	listed := map[ledgerlock.ID]bool{}
	for _, v := range session.Settled() {
		listed[v.ID] = v.Outcome == ledgerlock.Committed
	}
	heads := c.directory.Heads(object)
	mark := heads.Mark()
	for v, err := range session.MissedSince(c.ctx, mark.Head) {
		if passGap(c.cmd, err) {
			continue
		}
		if err == nil && !listed[v.ID] {
			err = c.list(v, v.String())
		}
		if err != nil {
			return err
		}
		heads.Printed(mark, v.Receipt.Head())
	}
	return nil
}

// acknowledging returns an object's head, after acknowledging any loss.
func (c *invocation) acknowledging(object string) (ledgerlock.Head, error) {
	for {
		head, err := c.Head(c.ctx, object)
		loss, lost := errors.AsType[*ledgerlock.LossError](err)
		if !lost {
			return head, err
		}
		if err := c.AcknowledgeLoss(c.ctx, loss); err != nil {
			return head, err
		}
		if loss.AnyObject {
			note(c.cmd, "acknowledged: %s", loss.Summary())
		} else {
			note(c.cmd, "acknowledged: %s, and this client had proof of version %d", loss.Summary(), loss.Lost.Version)
		}
	}
}

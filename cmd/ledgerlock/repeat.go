package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
)

// commitOnce commits a change that has no ID. An intent for its object and contents means that an earlier command
// never printed its verdict, so this one is a repeat. A new ID is minted only with proof that every such ID is closed.
func (c *invocation) commitOnce(ch change) error {
	earlier, err := c.claimInDoubt(ch)
	if doubt, ok := errors.AsType[*ledgerlock.VerdictError](err); ok {
		next := "To keep trying, run the same line again"
		if errors.Is(err, intent.ErrShown) {
			next = "If it is a new change, run it again after:\n  " + suggest(c.cmd, "reconcile", []string{ch.object})
		}
		defer note(c.cmd, "%v\nThis line sent nothing, and has no ID of its own. %s", err, next)
		return c.concludeWrite(doubt.Verdict)
	} else if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	if len(earlier) == 1 && ch.expectsAs(earlier[0]) {
		ch.id = earlier[0].ID()
		note(c.cmd, "resuming the ID %s, an earlier %s whose verdict was never printed", ch.id, ch.kind())
		v, err := c.send(ch)
		if err != nil {
			v = ledgerlock.Verdict{Object: ch.object, ID: ch.id, Cause: err} // The earlier command may have sent the request.
		}
		return c.concludeRepeat(ch, earlier[0], v)
	}

	// Sending one of these again could commit it beside another, or on a version that this line rules out.
	// Each that has committed is a verdict to be printed, so all but the one that this line prints stay for other repeats.
	var outcome ledgerlock.Verdict
	var request *ledgerlock.Request // This is the request that has that outcome.
	for _, r := range earlier {
		v, _ := c.Resolve(c.ctx, ch.object, r.ID()) // An error is also the cause of an unknown verdict.
		note(c.cmd, "an earlier %s was in doubt, and is %s", ch.kind(), v)
		if request != nil && (v.Outcome == ledgerlock.Unknown || v.Outcome == ledgerlock.Committed) {
			c.directory.Keep(ch.object, request.ID())
		}
		if v.Outcome == ledgerlock.Unknown {
			return c.concludeRepeat(ch, r, v)
		}
		if v.Outcome == ledgerlock.Committed {
			outcome, request = v, r
		}
	}
	if request != nil {
		return c.concludeRepeat(ch, request, outcome)
	}
	return c.commit(ch)
}

// claimInDoubt is inDoubt, and sees to it that no other command resumes the same requests.
func (c *invocation) claimInDoubt(ch change) ([]*ledgerlock.Request, error) {
	earlier, err := c.inDoubt(ch)
	if err != nil || len(earlier) == 0 {
		return nil, err
	}
	if err = c.directory.Claim(c.ctx, ch.object); err == nil {
		earlier, err = c.inDoubt(ch)
	}
	if err != nil && !errors.Is(err, ledgerlock.ErrUnknown) {
		err = ledgerlock.Verdict{Object: ch.object, Cause: fmt.Errorf("an earlier %s is in doubt: %w", ch.kind(), err)}.Err()
	}
	return earlier, err
}

// inDoubt returns the unsettled requests that make the same change.
func (c *invocation) inDoubt(ch change) ([]*ledgerlock.Request, error) {
	if ch.deletion {
		return c.DeletionsInDoubt(c.ctx, ch.object)
	}
	earlier, err := c.InDoubt(c.ctx, ch.object, ch.contents)
	for i := 0; i < len(earlier) && err == nil && ch.expect != nil; i++ {
		err = c.checkUntold(ch.object, earlier[i].ID())
	}
	return earlier, err
}

// checkUntold is for a line with a condition. Unless it is a repeat, no earlier request's receipt is an answer to it.
func (c *invocation) checkUntold(object string, id ledgerlock.ID) error {
	doubts, err := c.directory.Doubts(c.ctx, object)
	if !slices.ContainsFunc(doubts, func(d intent.Doubt) bool { return d.ID == id && d.Shown }) { // Another line may have dropped it.
		return err
	}
	v, err := c.Lookup(c.ctx, object, id)
	if err == nil && v.Outcome != ledgerlock.Closed {
		err = intent.ErrShown
	}
	if err == nil || errors.Is(err, ledgerlock.ErrTooOld) {
		return nil
	}
	return ledgerlock.Verdict{Object: object, Cause: fmt.Errorf("cannot tell whether this repeats the change %s: %w", id, err)}.Err()
}

func (ch change) kind() string {
	if ch.deletion {
		return "deletion"
	}
	return "commit of these contents"
}

// expectsAs reports whether a request puts the same condition on the head as the change does.
func (ch change) expectsAs(r *ledgerlock.Request) bool {
	version, required := r.Expected()
	if ch.expect == nil {
		return !required
	}
	return required && version == *ch.expect
}

// concludeRepeat prints the verdict of an earlier command's request, and says what has happened to the head since then.
func (c *invocation) concludeRepeat(ch change, r *ledgerlock.Request, v ledgerlock.Verdict) error {
	exit := c.concludeCommit(ch, v)
	if errors.Is(v.Cause, ledgerlock.ErrTooOld) {
		note(c.cmd, "this line gets that answer until the intent is dropped:\n  %s", suggest(c.cmd, "reconcile", []string{ch.object}))
	}
	if v.Outcome != ledgerlock.Committed {
		return exit
	}
	if expected, _ := r.Expected(); v.Receipt.Version > expected+1 {
		note(c.cmd, "the head had moved from version %d to %d before this committed", expected, v.Receipt.Version-1)
	}
	switch head, err := c.Head(c.ctx, ch.object); {
	case err != nil:
		note(c.cmd, "cannot tell whether version %d is still the head: %v", v.Receipt.Version, err)
	case head != v.Receipt.Head() && ch.deletion:
		note(c.cmd, "the head has moved since, to version %d. To delete that too, run this again", head.Version)
	case head != v.Receipt.Head():
		note(c.cmd, "the head has moved since, to version %d. To put these contents on top of that, commit them again", head.Version)
	}
	return exit
}

package check

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock"
)

// ErrOutOfOrder means that a watch has repeated a version, gone back, or left a gap that it was not allowed.
var ErrOutOfOrder = errors.New("a watch is out of order")

// Watch records all that the library's yields, so that it is checked against the chain, and shows each value to
// visit until that returns false, with the error if its contents were dropped.
// It checks the order itself. If skips is set, the watch is of only the newest.
func (c *Client) Watch(ctx context.Context, object string, after ledgerlock.Head, skips bool, visit func(ledgerlock.Value, error) bool, options ...ledgerlock.WatchOption) error {
	if skips {
		options = append(options, ledgerlock.OnlyNewest())
	}
	start, last := c.witness.Now(), after.Version
	for v, err := range c.library.Watch(ctx, object, after, options...) {
		if gap, ok := errors.AsType[*ledgerlock.DroppedError](err); ok && gap.Through.Version > last && !skips {
			_ = c.learnGap(object, start, err)
			last = gap.Through.Version
			continue
		}
		if errors.Is(err, ledgerlock.ErrDeleted) {
			err = nil
		} else if r := v.Verdict.Receipt; r != nil && r.Deleted {
			return fmt.Errorf("%w: the deletion of %q came as if it had contents", ledgerlock.ErrBadProof, object)
		}
		if err != nil && (v.Verdict.Receipt == nil || skips) {
			return err
		}
		version := v.Head().Version
		if version <= last || version > last+1 && !skips {
			return fmt.Errorf("%w: version %d of %q came after %d", ErrOutOfOrder, version, object, last)
		}
		if err == nil {
			c.learnValue(object, start, v)
		} else {
			c.learn(object, start, v.Verdict)
		}
		if !visit(v, err) {
			break
		}
		last = version
	}
	return nil
}

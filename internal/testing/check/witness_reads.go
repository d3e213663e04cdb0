package check

import (
	"context"
	"errors"
	"iter"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
)

// read records the end of a call that reads the head.
func (c *Client) read(e Event, head ledgerlock.Head, err error) {
	if e.End, e.Outcome = c.witness.Now(), failure(err); err == nil {
		e.Outcome, e.Version, e.Hash = Answered, uint64(head.Version), cut(head.Hash[:])
	}
	c.witness.Recorder.Record(e)
}

func (c *Client) learn(object string, start int64, v ledgerlock.Verdict) {
	c.answer(Event{Op: Learn, Client: c.number, Object: object, ID: v.ID, Start: start}, v, nil, nil)
}

// learnValue records a version with its contents. Version 0 has neither.
func (c *Client) learnValue(object string, start int64, v ledgerlock.Value) {
	if v.Verdict.Outcome != ledgerlock.Unknown {
		e := Event{Op: Learn, Client: c.number, Object: object, ID: v.Verdict.ID, Start: start, Contents: Fingerprint(contentsOf(v))}
		c.answer(e, v.Verdict, nil, func(a *attested) bool { return a.hasContents(contentsOf(v)) })
	}
}

// learnAll records verdicts, and shows each to visit unless that is nil.
// It goes on past dropped history, and reports that at the end.
func (c *Client) learnAll(object string, verdicts iter.Seq2[ledgerlock.Verdict, error], visit func(ledgerlock.Verdict)) (dropped error) {
	start := c.witness.Now()
	for v, err := range verdicts {
		if gap := c.learnGap(object, start, err); gap != nil {
			dropped = gap
			continue
		} else if err != nil {
			return err
		}
		if c.learn(object, start, v); visit != nil {
			visit(v)
		}
	}
	return dropped
}

// learnGap records an error that says that history was dropped, and returns it. For any other it returns nil.
func (c *Client) learnGap(object string, start int64, err error) error {
	gap, ok := errors.AsType[*ledgerlock.DroppedError](err)
	if !ok {
		return nil
	}
	e := Event{Op: Learn, Outcome: Dropped, Client: c.number, Object: object, Start: start, End: c.witness.Now()}
	a, err := c.witness.Proofs.verify(gap.Proof())
	if err != nil || a.Kind != Horizon || a.object != object || a.Version != uint64(gap.Through.Version) || a.Hash != cut(gap.Through.Hash[:]) {
		e.Flaw = "dropped history comes without a horizon that proves it"
	} else {
		e.Statement = a.Statement
	}
	c.witness.Recorder.Record(e)
	return gap
}

// Head records the library's.
func (c *Client) Head(ctx context.Context, object string) (ledgerlock.Head, error) {
	e := c.begin(Read, object, ledgerlock.ID{})
	read := c.library.Head
	if c.pipelined != nil {
		read = c.pipelined.head
	}
	head, err := read(ctx, object)
	c.read(e, head, err)
	return head, err
}

// Get records the library's. An object that is not found was read at version 0, or at its deletion.
func (c *Client) Get(ctx context.Context, object string) (ledgerlock.Value, error) {
	if c.pipelined != nil {
		return c.get(ctx, object, c.pipelined.get)
	}
	return c.get(ctx, object, c.library.Get)
}

// GetSince records the library's, as Get does.
func (c *Client) GetSince(ctx context.Context, object string, head ledgerlock.Head, contents []byte) (ledgerlock.Value, error) {
	return c.get(ctx, object, func(ctx context.Context, object string) (ledgerlock.Value, error) {
		return c.library.GetSince(ctx, object, head, contents)
	})
}

func (c *Client) get(ctx context.Context, object string, read func(context.Context, string) (ledgerlock.Value, error)) (ledgerlock.Value, error) {
	e := c.begin(Read, object, ledgerlock.ID{})
	v, err := read(ctx, object)
	if errors.Is(err, ledgerlock.ErrNotFound) {
		c.read(e, v.Head(), nil)
	} else {
		c.read(e, v.Head(), err)
	}
	c.learnValue(object, e.Start, v)
	return v, err
}

// GetVersion records the library's.
func (c *Client) GetVersion(ctx context.Context, object string, version ledgerlock.Version) (ledgerlock.Value, error) {
	start := c.witness.Now()
	v, err := c.library.GetVersion(ctx, object, version)
	c.learnValue(object, start, v)
	_ = c.learnGap(object, start, err)
	return v, err
}

// History records all that the library's yields, and shows each verdict to visit unless that is nil.
func (c *Client) History(ctx context.Context, object string, from ledgerlock.Version, visit func(ledgerlock.Verdict)) error {
	return c.learnAll(object, c.library.HistoryWithAuthors(ctx, object, from), visit)
}

// Audit records an object's final head and its whole chain. Nothing may write to it any more.
// It reads back the contents of at most so many versions, evenly spaced from the head down.
// The receipts of the others still bind their contents by their digests.
func (c *Client) Audit(ctx context.Context, object string, most ledgerlock.Version) error {
	e := c.begin(Audit, object, ledgerlock.ID{})
	head, err := c.library.Head(ctx, object)
	if c.read(e, head, err); err != nil {
		return err
	}
	if err := c.History(ctx, object, 1, nil); err != nil && !errors.Is(err, ledgerlock.ErrDropped) {
		return err
	}
	stride := (head.Version-1)/most + 1
	for version := head.Version; version > 0; version -= min(version, stride) {
		if _, err := c.GetVersion(ctx, object, version); err != nil && !errors.Is(err, ledgerlock.ErrDropped) && !errors.Is(err, ledgerlock.ErrDeleted) {
			return err
		}
	}
	return nil
}

// retired records a report that the generations below one are retired.
func (c *Client) retired(below ledgerlock.KeyGeneration) {
	e := c.begin(Retired, "", ledgerlock.ID{})
	e.End, e.Key = e.Start, uint64(below)
	c.witness.Recorder.Record(e)
}

// Status records which key generations the library's reports as retired.
func (c *Client) Status(ctx context.Context) (*admin.Status, error) {
	status, err := c.library.Admin().Status(ctx)
	if err == nil {
		c.retired(status.Keys.RetiredBelow)
	}
	return status, err
}

// RotateKeys records that the older generations are retired, once the library's has returned.
func (c *Client) RotateKeys(ctx context.Context, emergency bool) (ledgerlock.KeyGeneration, error) {
	active, err := c.library.Admin().RotateKeys(ctx, emergency)
	if err == nil {
		c.retired(active)
	}
	return active, err
}

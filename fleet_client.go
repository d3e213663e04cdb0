package ledgerlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// fleetClient gives package fleet its calls on single objects. The interface fleet.Client describes them.
type fleetClient struct {
	client   *Client
	pipeline *Pipeline
}

func (c *Client) fleet(idleTimeout time.Duration) fleet.Fleet {
	return fleet.Fleet{Client: c.fleetCalls(), Runtime: c.rt, Identity: *c.newestRights(), IdleTimeout: idleTimeout}
}

func (c *Client) fleetCalls() fleetClient {
	return fleetClient{c, c.Pipeline(PipelineLimits{Bytes: fleet.MaxBytes})}
}

func (f fleetClient) List(ctx context.Context, prefix string) iter.Seq2[fleet.Head, error] {
	return func(yield func(fleet.Head, error) bool) {
		for entry, err := range f.client.list(ctx, prefix, "", true) {
			if !yield(fleet.Head{Object: entry.Object, Version: entry.Head.Version, Deleted: entry.Deleted}, err) {
				return
			}
		}
	}
}

func (f fleetClient) Read(ctx context.Context, object string, version Version) ([]byte, error) {
	value, err := f.client.GetVersion(ctx, object, version)
	switch {
	case errors.Is(err, ErrDeleted):
		err = fleet.ErrDeleted
	case errors.Is(err, ErrNotFound):
		err = fleet.ErrNotFound
	case errors.Is(err, ErrDropped):
		err = fleet.ErrDropped
	}
	return value.Contents, err
}

func (f fleetClient) Lookup(ctx context.Context, object string, id ID) (fleet.Answer, error) {
	return answerOf(f.client.Lookup(ctx, object, id))
}

func (f fleetClient) Check(ctx context.Context, object string, id ID, contents []byte, settle bool) (fleet.Answer, error) {
	w := f.client.newWrite(ctx, object, contents, []WriteOption{WithID(id)})
	if w.err != nil {
		return answerOf(w.failed(w.err))
	}
	found, err := w.lookup(ctx, id)
	if err != nil {
		return answerOf(w.failed(fmt.Errorf("asking %q: %w", object, err)))
	}
	if found != nil {
		v := found.verdictOn(w.identify(found.secret))
		if v.Earlier = true; settle {
			w.intents.Settle(object, id) // A run that was killed left this intent.
		}
		return answerOf(v, nil)
	}
	// PutAt would send that request again, and commit its contents beside these.
	saved, err := w.saved(ctx, id)
	if saved != nil && saved.contents != w.identify(w.view.keys.Secret) {
		err = fmt.Errorf("an earlier run sent other contents to %q under this ID, and has no verdict yet: use those contents, or a new ID", object)
	}
	return answerOf(w.failed(err))
}

func (f fleetClient) Create(ctx context.Context, object string, contents []byte) (fleet.Answer, error) {
	return answerOf(f.client.Commit(ctx, object, Head{}, contents))
}

// PutAt makes attempts, as Put does, so that a session which opens meanwhile, or a rotation, does not close the ID.
func (f fleetClient) PutAt(ctx context.Context, object string, id ID, expected Version, contents []byte, done func(fleet.Answer, error)) {
	f.writeAt(ctx, object, id, expected, contents, nil, done)
}

func (f fleetClient) DeleteAt(ctx context.Context, object string, id ID, expected Version, done func(fleet.Answer, error)) {
	f.writeAt(ctx, object, id, expected, nil, deleting(nil), done)
}

func (f fleetClient) writeAt(ctx context.Context, object string, id ID, expected Version, contents []byte, opts []WriteOption, done func(fleet.Answer, error)) {
	e := newEntry(func(v Verdict, err error) { done(answerOf(v, err)) })
	e.write.begin(ctx, f.client, object, contents, append(opts, WithID(id)))
	e.write.kind, e.write.expected = kindPutAt, Head{Version: expected}
	if err := f.pipeline.loop.start(ctx, e); err != nil {
		e.done(Verdict{Object: object, ID: id, Cause: err}, err)
	}
}

func (f fleetClient) Resolve(ctx context.Context, object string, id ID) (fleet.Answer, error) {
	v, err := f.client.resolveID(ctx, object, id, false)
	v.Earlier = v.Outcome == Committed
	return answerOf(v, err)
}

// MarkerContents uses the object's secret, which its readers have even before it has a version. No change has the zero ID.
func (f fleetClient) MarkerContents(ctx context.Context, report, object string) ([]byte, error) {
	k, err := f.client.begin(ctx, object)
	if err == nil && k.view.keys.Active == 0 {
		err = k.prepare(ctx)
	}
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "%s\n%s", object, k.view.keys.Secret.Salt(object, ID{}).Digest([]byte(report))), nil
}

func answerOf(v Verdict, err error) (fleet.Answer, error) {
	a := fleet.Answer{State: fleet.State(v.Outcome.String()), Version: v.Receipt.Head().Version, Hash: v.Receipt.Head().Hash, Earlier: v.Earlier, Verdict: v}
	if v.Closure != nil {
		a.Version = v.Closure.Head.Version
	}
	if !errors.Is(v.Cause, ErrNoVerdict) {
		a.Cause = v.Cause
	}
	return a, err
}

func verdictOf(a fleet.Answer, object string, id ID) Verdict {
	if v, ok := a.Verdict.(Verdict); ok {
		return v
	}
	return Verdict{Object: object, ID: id, Cause: cmp.Or(a.Cause, ErrNoVerdict)}
}

package ledgerlock

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// ErrDeleted means that a version is a deletion, and has no contents. The Value that comes with it has that version's verdict.
var ErrDeleted = errors.New("the object was deleted")

// Delete commits a deletion on whatever the object's head is, as [Client.Put] commits contents.
//
// The deletion is the object's next version, with an ordinary receipt. Get then finds nothing, and List passes the
// object by. Its history, verdicts and fence stay, and a later commit takes the next version number.
func (c *Client) Delete(ctx context.Context, object string, opts ...WriteOption) (Verdict, error) {
	w := c.newWrite(ctx, object, nil, deleting(opts))
	if c.deletesOnce {
		w.kind, w.turn.token = kindDeleteOnce, host.Random()|1
	}
	return w.run(ctx)
}

// findContents comes before each attempt of a deletion that must not follow another, as an Update's read does.
func (w *write) findContents(ctx context.Context) error {
	w.prepareToLose(0)
	p, err := w.read(ctx, &pb.Read{Limit: 1})
	if err != nil {
		return err
	}
	if w.expected = p.head; p.head.Version == 0 || p.receipts[0].Deletes() {
		if w.cause = fmt.Errorf("%w: %q has no contents at version %d", ErrNotFound, w.object, p.head.Version); w.sent == nil {
			w.giveUpTurn(ctx)
		}
	}
	return w.cause
}

// DeleteIf is [Client.Delete] if the object's head is the expected one, and closes the ID if not, as [Client.Commit] does.
func (c *Client) DeleteIf(ctx context.Context, object string, expected Head, opts ...WriteOption) (Verdict, error) {
	return c.Commit(ctx, object, expected, nil, deleting(opts)...)
}

// Delete is [Session.Commit] for a deletion. The session goes on.
func (s *Session) Delete(ctx context.Context, expected Head, opts ...WriteOption) (Verdict, error) {
	return s.Commit(ctx, expected, nil, deleting(opts)...)
}

// Delete starts a [Client.Delete].
func (p *Pipeline) Delete(ctx context.Context, object string, done func(Verdict, error), opts ...WriteOption) error {
	return p.Put(ctx, object, nil, done, deleting(opts)...)
}

// DeletionsInDoubt is [Client.InDoubt] for the requests that would delete the object.
func (c *Client) DeletionsInDoubt(ctx context.Context, object string) ([]*Request, error) {
	return c.inDoubt(ctx, object, func(_ *call, r *Request) (bool, error) { return r.contents.digest == proof.DeletionDigest, nil })
}

// deleting returns the options of a write that deletes its object.
func deleting(opts []WriteOption) []WriteOption {
	return append([]WriteOption{func(w *write) { w.deletion = true }}, opts...)
}

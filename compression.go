package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// WithoutCompression makes every write of a client [Uncompressed].
func WithoutCompression() Option { return func(s *setup.Client) { s.Uncompressed = true } }

// Uncompressed seals the contents as they are. Use it if they hold a secret beside text that an attacker can choose:
// the compressed size, which shows on the network and on disks, says whether that text resembles the secret.
// It is the same change either way, so a retry need not repeat this option.
func Uncompressed() WriteOption { return func(w *op) { w.plainForm = true } }

// compresses reports whether a write may compress its contents. A prepared request may be submitted by an earlier release,
// which would not know its own receipt by the binding.
func (w *op) compresses() bool { return !w.plainForm && !w.uncompressed && w.kind != kindPrepare }

// A reader that has a version's contents names that version as its base, and the node may then send a difference in place
// of the contents. The result must have the receipt's digest. If it doesn't, the reader drops its base and asks again.

// minBase is the size of the smallest contents whose difference is worth the node's second read of its disk.
const minBase = 1 << 10

var errWrongBase = errors.New("the difference does not give the version's contents")

// GetSince is [Client.Get] for a caller that has the contents of an earlier version, or of the newest. The node sends only the
// difference, and the result is verified against the receipt. If these contents are not that version's, or the node no longer has
// it, the whole version is fetched. So is it if the head has no hash.
func (c *Client) GetSince(ctx context.Context, object string, head Head, contents []byte) (Value, error) {
	w := c.newGet(ctx, object, 0)
	w.base = newBase(head, contents)
	w.reading.read.Base = w.baseMessage()
	_, value, err := w.runRead(ctx)
	if errors.Is(err, errWrongBase) {
		return c.Get(ctx, object)
	}
	return value, err
}

// WithDifferences makes a watch keep a copy of the latest contents, and fetch only the difference to the next, as [Client.GetSince] does.
// The given contents are those of the head that the watch starts after, or nil if the caller lacks them.
func WithDifferences(contents []byte) WatchOption {
	return func(w *watch) {
		w.differences = true
		w.keepBase(w.at, contents)
	}
}

// keepBase copies the contents, since the caller may change its own.
func (w *watch) keepBase(head Head, contents []byte) {
	if w.base != nil {
		w.base = newBase(head, append(w.base.Contents[:0], contents...))
	} else if w.differences {
		w.base = newBase(head, slices.Clone(contents))
	}
}

func newBase(head Head, contents []byte) *seal.Base {
	if head.Hash.IsZero() {
		return nil
	}
	return &seal.Base{Head: head, Contents: contents}
}

// baseMessage names the call's base, unless it has none that is worth naming.
func (k *call) baseMessage() *pb.Head {
	if k.base == nil || len(k.base.Contents) < minBase {
		return nil
	}
	return k.base.Head.Message()
}

// patch opens contents that have come as a difference.
func (k *call) patch(receipt *fact, sealed *pb.Sealed) (Value, error) {
	if k.base == nil || len(sealed.Key) != seal.KeySize {
		return Value{}, fmt.Errorf("%w: a difference came without its key, or was not asked for", ErrBadProof)
	}
	contents, err := k.base.OpenDifference(&receipt.Statement, sealed.Difference, seal.ObjectKey(sealed.Key), receipt.secret)
	if err != nil {
		k.base = nil
		return Value{}, fmt.Errorf("%w: %w", errWrongBase, err)
	}
	return Value{contents, receipt.verdict()}, nil
}

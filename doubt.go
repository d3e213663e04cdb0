package ledgerlock

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// InDoubt returns the unsettled requests in the intent store that would commit these contents to the object, oldest first.
// A caller that keeps no IDs can use it to tell a repeat from a new change. It sends none of them.
//
// It asks the cluster only if the object has intents of that size, whose digests can't be compared without the object's keys.
// If that fails, the error matches [ErrUnknown], and is a [*VerdictError] with the ID of the newest of them.
func (c *Client) InDoubt(ctx context.Context, object string, contents []byte) ([]*Request, error) {
	k, alike, err := c.unsettled(ctx, object, func(r *Request) bool {
		return r.contents.digest != proof.DeletionDigest && len(r.parse().Ciphertext) == len(contents)+seal.Overhead
	})
	if err != nil || len(alike) == 0 {
		return nil, err
	}
	if err := k.freshen(ctx); err != nil {
		cause := fmt.Errorf("cannot tell whether this repeats that earlier commit: %w", err)
		return nil, Verdict{Object: object, ID: alike[len(alike)-1].ID(), Cause: cause}.Err()
	}
	return slices.DeleteFunc(alike, func(r *Request) bool {
		return r.contents.digest != k.view.keys.Secret.Salt(object, r.ID()).Digest(contents)
	}), nil
}

// unsettled returns the wanted ones among an object's unsettled requests, and never that of an Update.
func (c *Client) unsettled(ctx context.Context, object string, wanted func(*Request) bool) (k call, found []*Request, err error) {
	if k, err = c.beginWrite(ctx, object); err != nil {
		return k, nil, err
	}
	ids, err := k.intents.Unsettled(ctx, object)
	if err != nil {
		return k, nil, err
	}
	for _, id := range ids {
		saved, err := k.saved(ctx, id)
		if err != nil {
			return k, nil, err
		}
		if saved != nil && saved.contents.change.IsZero() && wanted(saved) {
			found = append(found, saved)
		}
	}
	return k, found, nil
}

// Expected returns the version that the request would follow. It is required if the change is closed at any other,
// as that of a Commit is. A Put or an Update makes another attempt.
func (r *Request) Expected() (version Version, required bool) {
	return Version(r.parse().Expected.GetVersion()), r.attempt == 0
}

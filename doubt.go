package ledgerlock

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// InDoubt lists the unsettled requests in the intent store that would commit these contents to the object, oldest first.
// It sends none of them, and leaves out those of an Update.
//
// The list can't tell a repeat from a new change. A request in it may be another caller's, may be under way, or may have
// been settled before the disk was restored, and one that the disk has lost is missing. To make a change once, store its ID: see [WithID].
//
// It asks the cluster only if the object has intents of that size, whose digests can't be compared without the object's keys.
// If that fails, the error matches [ErrUnknown].
func (c *Client) InDoubt(ctx context.Context, object string, contents []byte) ([]*Request, error) {
	return c.inDoubt(ctx, object, func(k *call, r *Request) (bool, error) {
		if r.contents.digest == proof.DeletionDigest || seal.PlainSize(r.parse()) != len(contents) {
			return false, nil
		}
		if err := k.freshen(ctx); err != nil {
			return false, Verdict{Object: object, Cause: fmt.Errorf("cannot compare the contents with an intent's: %w", err)}.Err()
		}
		return r.contents.digest == k.view.keys.Secret.Salt(object, r.ID()).Digest(contents), nil
	})
}

// inDoubt returns the wanted ones among an object's unsettled requests.
func (c *Client) inDoubt(ctx context.Context, object string, wanted func(*call, *Request) (bool, error)) (found []*Request, _ error) {
	k, err := c.beginWrite(ctx, object)
	if err != nil {
		return nil, err
	}
	ids, err := k.intents.Unsettled(ctx, object)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.SortedFunc(slices.Values(ids), ID.Compare) {
		r, err := k.saved(ctx, id)
		matches := false
		if r != nil && r.contents.change.IsZero() {
			matches, err = wanted(&k, r)
		}
		if err != nil {
			return nil, err
		} else if matches {
			found = append(found, r)
		}
	}
	return found, nil
}

// Expected returns the version that the request would follow. It is required if the change is closed at any other,
// as that of a Commit is. A Put or an Update makes another attempt.
func (r *Request) Expected() (version Version, required bool) {
	return Version(r.parse().Expected.GetVersion()), r.attempt == 0
}

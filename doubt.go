package ledgerlock

import (
	"context"
	"fmt"
)

// InDoubt returns the unsettled requests in the intent store that would commit these contents to the object, oldest first.
// A caller that keeps no IDs can use it to tell a repeat from a new change. It sends none of them.
//
// It asks the cluster only if the object has intents, whose digests can't be compared without the object's keys.
func (c *Client) InDoubt(ctx context.Context, object string, contents []byte) ([]*Request, error) {
	return c.inDoubt(ctx, object, func(k *call, id ID) Hash { return k.view.keys.Secret.Salt(object, id).Digest(contents) })
}

// inDoubt returns the unsettled requests that have the digest which a change would have under their IDs.
func (c *Client) inDoubt(ctx context.Context, object string, digest func(*call, ID) Hash) ([]*Request, error) {
	k, err := c.beginWrite(ctx, object)
	if err != nil {
		return nil, err
	}
	ids, err := k.intents.Unsettled(ctx, object)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	if err := k.freshen(ctx); err != nil {
		return nil, fmt.Errorf("cannot tell whether this repeats an earlier commit that has no verdict yet, %v: %w", ids, err)
	}
	var same []*Request
	for _, id := range ids {
		saved, err := k.saved(ctx, id)
		if err != nil {
			return nil, err
		}
		if saved != nil && saved.contents.change.IsZero() && saved.contents.digest == digest(&k, id) {
			same = append(same, saved)
		}
	}
	return same, nil
}

// Expected returns the version that the request would follow. It is required if the change is closed at any other,
// as that of a Commit is. A Put or an Update makes another attempt.
func (r *Request) Expected() (version Version, required bool) {
	return Version(r.parse().Expected.GetVersion()), r.attempt == 0
}

package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// doubtPoll is how often InDoubt looks whether a call has ended.
const doubtPoll = 10 * time.Millisecond

// InDoubt returns the unsettled requests in the intent store that would commit these contents to the object, oldest first.
// A caller that keeps no IDs can use it to tell a repeat from a new change. It sends none of them.
//
// It returns only a program's requests, and not those of the ledgerlock command or a rollout. If a call with these contents
// is under way, in any process that shares the state directory, it first waits to see whether that call is told its verdict.
//
// It asks the cluster only if the object has intents of that size, whose digests can't be compared without the object's keys.
// If that fails, or the wait does, the error matches [ErrUnknown]. It is a [*VerdictError] with no ID.
//
// So is the error for an intent whose receipt Lookup has returned: at once for that of a Commit, and for that of a Put
// once the object has changed again. The contents may then be a repeat or a new change. Resolve that ID to make them a new one.
// If damage has left only the ID of an intent, InDoubt resolves that, and returns the same error if it has committed.
func (c *Client) InDoubt(ctx context.Context, object string, contents []byte) ([]*Request, error) {
	return c.inDoubt(ctx, object, func(k *call, r *Request) (bool, error) {
		if r.contents.digest == proof.DeletionDigest || len(r.parse().Ciphertext) != len(contents)+seal.Overhead {
			return false, nil
		}
		if err := k.freshen(ctx); err != nil {
			return false, err
		}
		return r.contents.digest == k.view.keys.Secret.Salt(object, r.ID()).Digest(contents), nil
	})
}

// inDoubt returns the wanted ones among the caller's unsettled requests for an object, and never that of an Update.
// It waits only for the calls that it finds at first. One that begins later can't be what the caller is repeating.
func (c *Client) inDoubt(ctx context.Context, object string, wanted func(*call, *Request) (bool, error)) ([]*Request, error) {
	k, err := c.beginWrite(ctx, object)
	if err != nil {
		return nil, err
	}
	var awaited []ID
	for first := true; ; first = false {
		doubts, err := k.doubts(ctx)
		var found []*Request
		var underWay []ID
		for i := 0; i < len(doubts) && err == nil; i++ {
			d := doubts[i]
			if d.UnderWay && !first && !slices.Contains(awaited, d.ID) {
				continue
			}
			if d.Damaged && !d.UnderWay {
				if err := k.closeDamaged(ctx, d.ID); err != nil {
					return nil, cannotTell(object, d.ID, err)
				}
				continue
			}
			var r *Request
			if r, err = k.saved(ctx, d.ID); r == nil || !r.contents.change.IsZero() {
				continue
			}
			matches, err := wanted(&k, r)
			if err == nil && matches && d.Shown && !d.UnderWay {
				err = k.checkStillHead(ctx, r)
			}
			if err != nil {
				return nil, cannotTell(object, d.ID, err)
			} else if matches && d.UnderWay {
				underWay = append(underWay, d.ID)
			} else if matches {
				found = append(found, r)
			}
		}
		switch {
		case err != nil && !first:
			return nil, cannotTell(object, awaited[0], err)
		case err != nil:
			return nil, err
		case len(underWay) == 0:
			return found, nil
		}
		if awaited = underWay; !host.Sleep(ctx, k.rt, doubtPoll) {
			return nil, cannotTell(object, awaited[0], fmt.Errorf("it is still under way: %w", context.Cause(ctx)))
		}
	}
}

// closeDamaged drops an intent whose request is lost, once it can never commit. If it has, it may be what the caller is repeating.
func (k *call) closeDamaged(ctx context.Context, id ID) error {
	f, err := k.resolve(ctx, id)
	if errors.Is(err, ErrTooOld) || err == nil && f.Kind == proof.Receipt {
		return fmt.Errorf("its intent is damaged, and %w", intent.ErrShown)
	} else if err == nil {
		k.intents.Settle(k.object, id)
	}
	return err
}

// checkStillHead is for a request whose sender may be told, or have been told, that it committed. While its version is the head, the receipt
// of a Put is a true answer to a repeat and to a new change alike. Any other answer would be a guess.
func (k *call) checkStillHead(ctx context.Context, r *Request) error {
	f, err := k.lookup(ctx, r.ID())
	switch _, required := r.Expected(); {
	case errors.Is(err, ErrTooOld) || err == nil && f != nil && f.Kind != proof.Receipt:
		return nil // A repeat would not be told that it committed.
	case err != nil:
		return err
	case required || r.contents.digest == proof.DeletionDigest:
		return intent.ErrShown
	case f == nil:
		return nil
	}
	p, err := k.read(ctx, &pb.Read{})
	if err == nil && p.head.Version > f.Head.Version {
		err = fmt.Errorf("that made version %d, which has been replaced, and %w", f.Head.Version, intent.ErrShown)
	}
	return err
}

// doubts returns the object's intents that may be the caller's. A store of the caller's has no others.
func (k *call) doubts(ctx context.Context) (doubts []intent.Doubt, _ error) {
	if k.usesDirectory() {
		return k.state.Doubts(ctx, k.object)
	}
	ids, err := k.intents.Unsettled(ctx, k.object)
	for _, id := range slices.SortedFunc(slices.Values(ids), ID.Compare) {
		doubts = append(doubts, intent.Doubt{ID: id, UnderWay: k.state.IsUnderWay(k.object, id)})
	}
	return doubts, err
}

// cannotTell gives its verdict no ID. The earlier one may be of other contents, whose verdict would be taken for the caller's.
func cannotTell(object string, earlier ID, err error) error {
	v := Verdict{Object: object, Cause: fmt.Errorf("cannot tell whether this repeats an earlier change: %w", err)}
	return fmt.Errorf("%w (that change, which may be another, has the ID %s)", v.Err(), earlier)
}

// Expected returns the version that the request would follow. It is required if the change is closed at any other,
// as that of a Commit is. A Put or an Update makes another attempt.
func (r *Request) Expected() (version Version, required bool) {
	return Version(r.parse().Expected.GetVersion()), r.attempt == 0
}

package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Resolve returns the ID's verdict, and closes the ID if it has none, so that it can never commit.
// It is Reused if this client's unsettled request for the ID lost to other contents.
// Like any write, it returns an error only if it sent nothing.
//
// A closure on a misspelt object would be read as the verdict of a change that may have committed. So if the object has
// no version, and no intent or verdict for the ID, and the state directory knows the ID on another, it closes nothing, and returns ErrNotFound.
// If the name is right, use [Client.ResolveCreation].
func (c *Client) Resolve(ctx context.Context, object string, id ID) (Verdict, error) {
	return c.resolveID(ctx, object, id, true)
}

// ResolveCreation is [Client.Resolve] for a change that would create its object. It takes the name as it is.
func (c *Client) ResolveCreation(ctx context.Context, object string, id ID) (Verdict, error) {
	return c.resolveID(ctx, object, id, false)
}

func (c *Client) resolveID(ctx context.Context, object string, id ID, mayBeMisspelt bool) (Verdict, error) {
	w := c.newWrite(ctx, object, nil, []WriteOption{WithID(id)})
	if w.err != nil {
		return w.failed(w.err)
	}
	saved, err := w.saved(ctx, id)
	if err == nil && saved == nil && mayBeMisspelt {
		err = w.checkSpelling(ctx, id)
	}
	if err != nil {
		return w.failed(err)
	}
	v := w.settle(ctx, id, saved)
	if v.Outcome != Unknown || errors.Is(v.Cause, ErrTooOld) { // An ID that is too old can never commit, nor get a verdict.
		c.intents.Settle(object, id)
	}
	return v, nil
}

// checkSpelling refuses an object that seems to be a slip for another. One ID may be in use on many objects, though.
func (k *call) checkSpelling(ctx context.Context, id ID) error {
	if proven, _ := k.known.heads.Get(); proven.Version > 0 {
		return nil
	}
	if k.state.HasManyHeads() {
		if p, err := k.read(ctx, &pb.Read{}); err == nil && p.head.Version > 0 {
			return nil
		}
	}
	others, err := k.state.ObjectsOf(context.WithoutCancel(ctx), id) // If the read has used up the time, the verdict is unknown.
	if err != nil || len(others) == 0 || slices.Contains(others, k.object) {
		return err
	}
	p, err := k.read(ctx, &pb.Read{})
	if err != nil || p.head.Version > 0 {
		return err
	}
	if f, err := k.lookup(ctx, id); f != nil || errors.Is(err, ErrTooOld) { // There is nothing left to close.
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w: %q has no version and no intent, and this client knows the ID on %q. If the name is right, resolve it as a creation", ErrNotFound, k.object, others[0])
}

// settle resolves an ID, whose unsettled request may be nil.
func (k *call) settle(ctx context.Context, id ID, saved *Request) Verdict {
	f, err := k.resolve(ctx, id)
	switch {
	case err != nil:
		return Verdict{Object: k.object, ID: id, Cause: err}
	case saved == nil:
		return f.verdict()
	}
	return f.verdictOn(saved.contents)
}

func (k *call) resolve(ctx context.Context, id ID) (*fact, error) {
	_, facts, err := k.ask(ctx, &pb.Request{Call: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: id[:]}}})
	if err != nil {
		return nil, err
	}
	return decision(facts, id, proof.Receipt, proof.Closure)
}

// Lookup returns the ID's verdict, and changes nothing. If there is none yet, it is Unknown with ErrNoVerdict
// as its Cause, and the ID may still commit. An error means that the authority gave no answer.
func (c *Client) Lookup(ctx context.Context, object string, id ID) (Verdict, error) {
	var f *fact
	k, err := c.begin(ctx, object)
	if err == nil {
		_, err = proof.IDOf(id[:])
	}
	if err == nil {
		f, err = k.lookup(ctx, id)
	}
	switch {
	case err != nil:
		return Verdict{Object: object, ID: id, Cause: err}, err
	case f == nil:
		return Verdict{Object: object, ID: id, Cause: ErrNoVerdict}, nil
	}
	return f.verdict(), nil
}

// lookup returns the ID's verdict, or nil.
func (k *call) lookup(ctx context.Context, id ID) (*fact, error) {
	_, facts, err := k.ask(ctx, &pb.Request{Call: &pb.Request_Lookup{Lookup: &pb.Lookup{Id: id[:]}}})
	if err != nil || len(facts) == 0 {
		return nil, err
	}
	return decision(facts, id, proof.Receipt, proof.Closure)
}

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

// DeletionsInDoubt is [Client.InDoubt] for the requests that would delete the object.
func (c *Client) DeletionsInDoubt(ctx context.Context, object string) ([]*Request, error) {
	return c.inDoubt(ctx, object, func(_ *call, r *Request) (bool, error) { return r.contents.digest == proof.DeletionDigest, nil })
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

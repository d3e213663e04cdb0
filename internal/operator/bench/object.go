package bench

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// errWrong marks an answer that can't be true, given that the run is its objects' only writer.
var errWrong = errors.New("wrong answer")

var checksumSeed = maphash.MakeSeed()

func checksum(contents []byte) uint64 { return maphash.Bytes(checksumSeed, contents) }

// An object is what the receipts say of one object. One commit at a time uses it, and any read beside that.
type object struct {
	name    string
	client  *ledgerlock.Client
	pool    *link.Pool // This is nil unless it is the first object of a fleet's client.
	session *ledgerlock.Session

	head     ledgerlock.Head
	checksum uint64 // of the head's contents
	doubt    *write // a commit that ended with no verdict

	// A read must show a version between these: the newest with a receipt, and the newest that was asked for.
	confirmed, requested atomic.Uint64
}

type write struct {
	id       ledgerlock.ID
	checksum uint64
}

func (o *object) wrong(format string, args ...any) error {
	return fmt.Errorf("%w about %q: %s", errWrong, o.name, fmt.Sprintf(format, args...))
}

// judged is the outcome of a call that ended with this error.
func judged(err error) (load.Outcome, error) {
	switch {
	case err == nil:
		return load.Done, nil
	case errors.Is(err, errWrong):
		return load.Wrong, err
	}
	return load.Failed, err
}

// open continues whatever history the object has.
func (o *object) open(ctx context.Context) (err error) {
	if o.session, err = o.client.Open(ctx, o.name); err == nil {
		o.head = o.session.Head()
	}
	return err
}

// fill commits the contents that a run starts from. A rotation can close a commit, which is then made again.
func (o *object) fill(ctx context.Context, contents []byte) error {
	for {
		if outcome, err := o.commit(ctx, Session, contents); outcome != load.Closed {
			return err
		}
	}
}

func (o *object) commit(ctx context.Context, call Call, contents []byte) (load.Outcome, error) {
	if err := o.settle(ctx); err != nil {
		return judged(err)
	}
	o.requested.Store(uint64(o.head.Version) + 1)
	var verdict ledgerlock.Verdict
	var err error
	switch call {
	case Session:
		verdict, err = o.session.Commit(ctx, o.head, contents)
	case Put:
		verdict, err = o.client.Put(ctx, o.name, contents)
	case Update:
		verdict, err = o.client.Update(ctx, o.name, []byte("replace"), func(current ledgerlock.Value) ([]byte, error) {
			if checksum(current.Contents) != o.checksum {
				return nil, o.wrong("Update was given other contents than those of version %d", o.head.Version)
			}
			return contents, nil
		})
	}
	if err != nil {
		return judged(err)
	}
	return o.accept(verdict, checksum(contents))
}

// start is commit through a pipeline, for an object that is not in doubt.
func (o *object) start(ctx context.Context, p *ledgerlock.Pipeline, call Call, contents []byte, done func(ledgerlock.Verdict, error)) error {
	o.requested.Store(uint64(o.head.Version) + 1)
	if call == Session {
		return p.SessionCommit(ctx, o.session, o.head, contents, done)
	}
	return p.As(o.client).Put(ctx, o.name, contents, done)
}

// accept checks the verdict of the commit that follows the head.
func (o *object) accept(v ledgerlock.Verdict, checksum uint64) (load.Outcome, error) {
	switch v.Outcome {
	case ledgerlock.Unknown:
		o.doubt = &write{v.ID, checksum}
		return load.Unknown, fmt.Errorf("no verdict for %s: %w", v.ID, v.Cause)
	case ledgerlock.Reused:
		return judged(o.wrong("the new ID %s is called reused", v.ID))
	case ledgerlock.Closed:
		if reason := v.Closure.Reason; reason == ledgerlock.Fenced || reason == ledgerlock.HeadMoved {
			return judged(o.wrong("%s was closed as %s, so either that is untrue or somebody else writes to it", v.ID, reason))
		}
		return load.Closed, fmt.Errorf("%s was closed as %s", v.ID, v.Closure.Reason)
	}
	receipt, before := v.Receipt, o.head
	o.head, o.checksum = receipt.Head(), checksum
	o.confirmed.Store(uint64(receipt.Version))
	if v.Object != o.name || receipt.Version != before.Version+1 || receipt.Previous != before.Hash {
		return judged(o.wrong("the receipt of version %d does not follow version %d", receipt.Version, before.Version))
	}
	return load.Done, nil
}

// settle gets the verdict of the commit in doubt, if there is one.
func (o *object) settle(ctx context.Context) error {
	doubt := o.doubt
	if doubt == nil {
		return nil
	}
	verdict, err := o.client.Resolve(ctx, o.name, doubt.id)
	if err != nil {
		return err
	}
	o.doubt = nil
	if outcome, err := o.accept(verdict, doubt.checksum); outcome != load.Closed {
		return err
	}
	return nil
}

func (o *object) read(ctx context.Context, contents bool) (_ load.Outcome, err error) {
	oldest := o.confirmed.Load()
	var head ledgerlock.Head
	if contents { // which the library checks against their receipt
		var value ledgerlock.Value
		value, err = o.client.Get(ctx, o.name)
		head = value.Head()
	} else {
		head, err = o.client.Head(ctx, o.name)
	}
	return o.judgeRead(oldest, head, err)
}

// judgeRead checks the answer to a read that began when a version had been confirmed.
func (o *object) judgeRead(oldest uint64, head ledgerlock.Head, err error) (load.Outcome, error) {
	if newest := o.requested.Load(); err == nil && (uint64(head.Version) < oldest || uint64(head.Version) > newest) {
		err = o.wrong("a read shows version %d, and only %d to %d can be the head", head.Version, oldest, newest)
	}
	return judged(err)
}

// check reads the object back. The head's hash covers every receipt before it.
func (o *object) check(ctx context.Context) error {
	if err := o.settle(ctx); err != nil {
		return err
	}
	value, err := o.client.Get(ctx, o.name)
	if errors.Is(err, ledgerlock.ErrNotFound) {
		return o.wrong("it does not exist, and version %d has a receipt", o.head.Version)
	} else if err != nil {
		return err
	}
	if got := value.Verdict.Receipt; got.Hash != o.head.Hash || checksum(value.Contents) != o.checksum {
		return o.wrong("its head, version %d, is not what was committed as version %d", got.Version, o.head.Version)
	}
	return nil
}

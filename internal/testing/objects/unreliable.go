package objects

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"testing/iotest"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Conditions are those of the way to a store in the simulator. They may change at any time.
type Conditions struct {
	// Delay is the most that a call takes.
	Delay time.Duration
	// Failures is the percentage of calls that fail. Such a call may have taken effect, and a Create may yet do so.
	Failures uint64
	// Away makes every call fail, and Silent makes it wait for its context.
	Away, Silent bool
	// Full makes every Create fail, and Refuses refuses its credentials.
	Full, Refuses bool
}

// Unreliable returns a store as one simulated process reaches it.
func Unreliable(rt host.Runtime, store backup.Store, c *Conditions) backup.Store {
	return unreliable{store, c, rt}
}

type unreliable struct {
	backup.Store
	*Conditions
	rt host.Runtime
}

var errInjected = errors.New("the store is unavailable")

// send waits for a request to arrive, and says whether its reply will be lost.
func (u unreliable) send(ctx context.Context) (lostReply bool, _ error) {
	delay := host.Jitter(u.Delay + time.Millisecond)
	if u.Silent {
		delay = 24 * time.Hour
	}
	fails := host.Random()%100 < u.Failures
	switch {
	case !host.Sleep(ctx, u.rt, delay):
		return false, context.Cause(ctx)
	case u.Away || fails && host.Random()%2 == 0:
		return false, errInjected
	}
	return fails, nil
}

func (u unreliable) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	var data bytes.Buffer
	lostReply, err := u.send(ctx)
	if err = errors.Join(err, fill(&data)); err != nil {
		return err
	} else if u.Full {
		return errInjected
	} else if u.Refuses {
		return fs.ErrPermission
	} else if !lostReply {
		return blob.Put(ctx, u.Store, name, data.Bytes())
	}
	u.rt.Go(func() {
		host.Sleep(context.Background(), u.rt, time.Duration(host.Random()%2)*host.Jitter(time.Second))
		_ = blob.Put(context.Background(), u.Store, name, data.Bytes()) // Nobody hears the answer.
	})
	return errInjected
}

func (u unreliable) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	cut, err := u.send(ctx)
	if err != nil {
		return nil, err
	}
	file, err := u.Store.Open(ctx, name)
	if err == nil && cut {
		file = io.NopCloser(io.MultiReader(io.LimitReader(file, int64(host.Random()%4096)), iotest.ErrReader(io.ErrUnexpectedEOF)))
	}
	return file, err
}

func (u unreliable) List(ctx context.Context, prefix, after string) iter.Seq2[backup.Object, error] {
	return func(yield func(backup.Object, error) bool) {
		cut, err := u.send(ctx)
		for object, failure := range u.Store.List(ctx, prefix, after) {
			if err = errors.Join(err, failure); cut && host.Random()%4 == 0 {
				err = errInjected
			}
			if err != nil {
				break
			} else if !yield(object, nil) {
				return
			}
		}
		if err != nil {
			yield(backup.Object{}, err)
		}
	}
}

func (u unreliable) Delete(ctx context.Context, name string) error {
	lostReply, err := u.send(ctx)
	if err == nil {
		err = u.Store.Delete(ctx, name)
	}
	if lostReply {
		return errInjected
	}
	return err
}

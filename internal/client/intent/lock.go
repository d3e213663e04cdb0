package intent

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Processes take turns at the log, under the directory's lock. One that has an intent or a drop to write, and finds the
// directory taken, locks the number wanted. A busy writer looks at that after each turn, and steps aside.
const (
	lockPoll = 8 * time.Millisecond
	turn     = 100 * time.Millisecond
	// hintLockTimeout is how long the writer waits for the lock, unless an intent or a drop waits too.
	hintLockTimeout = 250 * time.Millisecond
	// dropLockTimeout is how long it waits with a drop. Only a process that is stuck keeps the lock for so long.
	dropLockTimeout = 10 * time.Second

	wanted = 0 // A sender's number is random, and never this.
)

// lock takes the directory, and reads what others have written meanwhile.
func (d *Directory) lock() error {
	if d.log.lock != nil && d.log.rewrite == nil && d.rt.Elapsed() > d.log.turnEnds {
		d.giveWay()
	}
	if l := &d.log; d.current && l.file != nil && l.rewrite == nil && !l.failed && !l.torn {
		var replaced bool
		if _ = d.unlocked(func() error { replaced = l.isReplaced(d.cluster); return nil }); replaced {
			_ = d.remake() // Taking the lock meets any error.
		}
	}
	if d.log.lock == nil {
		if err := d.awaitLock(); err != nil {
			return err
		}
	}
	if !d.current {
		if err := d.read(); err != nil {
			return err
		}
	}
	return d.log.readOnly
}

// giveWay lets go of the directory if another process wants it, for long enough that the other's next try finds it free.
func (d *Directory) giveWay() {
	d.log.turnEnds = d.rt.Elapsed() + turn
	if isWanted, _ := d.log.dir.IsNumberLocked(fileName, wanted); isWanted { // The write meets any error.
		d.unlock()
		d.wait(context.Background(), d.rt.NewSignal(), 2*lockPoll)
	}
}

func (d *Directory) awaitLock() error {
	l := &d.log
	var want io.Closer
	defer func() {
		if want != nil {
			_ = want.Close() // Nothing was written through it.
		}
	}()
	for start := d.rt.Elapsed(); ; d.pause(host.Jitter(lockPoll)) {
		err := d.unlocked(func() (err error) {
			if err = d.openDir(); err == nil {
				l.lock, err = l.dir.Lock()
			}
			return err
		})
		if d.blocked = nil; err == nil {
			l.turnEnds = d.rt.Elapsed() + turn
			return nil
		}
		l.lock = nil
		d.sweep()
		waited := d.rt.Elapsed() - start
		needed := len(d.savers) > 0 && !d.closed || d.owes() && waited < dropLockTimeout
		if !errors.Is(err, host.ErrLocked) || !needed && waited > hintLockTimeout {
			return err
		}
		if needed && want == nil {
			want, _ = l.dir.LockNumber(fileName, wanted) // If another process has it, the holder steps aside for both.
		}
		d.blocked = d.describe(err)
		d.serveReaders()
	}
}

func (d *Directory) unlock() {
	if l := &d.log; l.lock != nil {
		d.current = false
		_ = d.unlocked(func() error {
			l.closeFile()
			return l.lock.Close()
		})
		l.lock = nil
	}
}

package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// administrator rotates keys and records which are reported retired.
type administrator struct {
	*check.Client
	library *ledgerlock.Client
	record  check.Recorder
	dir     string
	stop    func()
}

func newAdministrator(p *profile.Profile, stateDir string, record check.Recorder) (a *administrator, err error) {
	a = &administrator{dir: filepath.Join(stateDir, "admin"), record: record}
	if a.library, err = ledgerlock.New(p, ledgerlock.WithStateDir(a.dir)); err != nil {
		return nil, err
	}
	a.Client = newWitness(a.record, p).Client(auditorNumber, a.library)
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		for sleep(ctx, 100*time.Millisecond) {
			_, _ = a.Status(ctx)
		}
	})
	a.stop = func() {
		cancel()
		watching.Wait()
	}
	return a, nil
}

// calm records that there is no fault from a time on.
func (a *administrator) calm(from int64) {
	a.record.Record(check.Event{Op: check.Calm, Start: from, End: check.Forever})
}

func (a *administrator) close() error {
	a.stop()
	return errors.Join(a.library.Close(), os.RemoveAll(a.dir))
}

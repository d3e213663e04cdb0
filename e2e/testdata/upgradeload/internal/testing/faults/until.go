package faults

import (
	"context"
	"errors"
	"time"
)

// LoadUntil is Load with no fixed duration: the load runs for as long as wait does.
func LoadUntil(ctx context.Context, o LoadOptions, wait func()) error {
	f, err := startFleet(ctx, o.FleetConfig)
	if err != nil {
		return err
	}
	a, err := newAdministrator(f.admin, f.stateDir(), f)
	if err != nil {
		return err
	}
	f.setRate(o.Rate)
	wait()
	a.calm(now())
	err = a.close()
	f.stopAbuse()
	f.stopWork()
	f.tasks.Wait()
	committing := f.commitEverywhere()
	f.Patience = 15 * time.Minute // Reading all the history back takes minutes under the race detector.
	auditing := f.audit()
	return errors.Join(err, committing, auditing, f.failure, f.close())
}

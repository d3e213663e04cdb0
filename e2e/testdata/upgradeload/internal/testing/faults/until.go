package faults

import (
	"context"
	"errors"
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
	_, finishing := f.finish(true)
	return errors.Join(err, finishing)
}

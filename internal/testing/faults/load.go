package faults

import (
	"context"
	"errors"
	"time"
)

// LoadOptions describe load on a cluster whose faults are somebody else's job.
type LoadOptions struct {
	FleetConfig
	Rate float64 // calls a second
	// Duration is the time in which faults may happen. After it the cluster must recover.
	Duration time.Duration
	// ClientFaultGap is the mean time between the appliances' own faults, or 0 for none.
	ClientFaultGap time.Duration
}

// Load runs appliances, then settles and audits their objects. It leaves one record for the checker.
func Load(ctx context.Context, o LoadOptions) (Tally, error) {
	if o.Clients < 1 || o.First < 0 || !(o.Rate > 0) || o.Timeout <= 0 || o.Patience <= 0 {
		return nil, errors.New("a load needs positive clients, rate, timeout and patience, and a first number of 0 or more")
	}
	f, err := startFleet(ctx, o.FleetConfig)
	if err != nil {
		return nil, err
	}
	a, err := newAdministrator(f.admin, f.stateDir(), f)
	if err != nil {
		_, closing := f.finish(false)
		return nil, errors.Join(err, closing)
	}
	f.setRate(o.Rate)
	if o.ClientFaultGap > 0 {
		f.abuse(o.ClientFaultGap)
	}
	whole := sleep(ctx, o.Duration)
	f.stopAbuse()
	a.calm(now())
	err = a.close()
	faults, finishing := f.finish(whole)
	return faults, errors.Join(ctx.Err(), err, finishing)
}

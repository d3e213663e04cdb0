package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// Fleet runs one of some equal parts of the appliances, counted from 1, through the drill and its audit.
// It checks their record, and writes the digest. It sets the configuration's First, Clients, Replays and Watching.
// The load begins as soon as the sessions are open, so that the timetable finds it steady.
func (d *Drill) Fleet(ctx context.Context, part, parts int, config FleetConfig, digestPath string) error {
	if part < 1 || part > parts || parts > d.Appliances || !(d.Rate > 0) || config.Timeout <= 0 || config.Patience <= 0 {
		return errors.New("a fleet needs a part from 1 to N, an appliance or more for each, and a positive rate, timeout and patience")
	}
	config.First = d.Appliances * (part - 1) / parts
	config.Clients = d.Appliances*part/parts - config.First
	config.Replays, config.Watching = d.retains(), d.Watching
	if err := d.narrowProfile(&config, part); err != nil {
		return err
	}
	f, err := startFleet(ctx, config)
	if err != nil {
		return err
	}
	g := new(digest)
	if count(d.Steps, actPowerOn) > 0 {
		f.findLeaders()
	}
	if ready := time.Since(d.Start); ready > d.Steps[0].At {
		err = fmt.Errorf("the appliances had their sessions only %v after the start, which is past the first step", ready.Round(time.Millisecond))
	} else {
		f.setRate(d.Rate * float64(f.Clients) / float64(d.Appliances))
		err = d.follow(ctx, func(s Step) error {
			if a := acts[s.Act]; a.storm != nil {
				a.storm(f, a.victims(d))
			} else if s.Act == actPowerOn {
				g.Comeback = f.powerOn(d.time(s))
			} else if s.Act == actRetain {
				f.Record(retainedFrom(d.Start.Add(s.At), s.History))
			}
			return nil
		})
	}
	firstFault := d.Steps[slices.IndexFunc(d.Steps, func(s Step) bool { return !acts[s.Act].harmless })]
	f.Record(check.Event{Op: check.Calm, Start: d.Start.UnixNano(), End: d.time(firstFault)})
	f.Record(check.Event{Op: check.Calm, Start: d.time(d.Steps[len(d.Steps)-1]), End: check.Forever})
	tally, finishing := f.finish(err == nil)
	g.Tally = tally
	return d.digest(config, digestPath, g, errors.Join(err, finishing))
}

// findLeaders has each appliance read its head until it would have moved to its leader, where those of an older fleet are.
// Few do so at once, since a client stays where it is while the network is full.
func (f *fleet) findLeaders() {
	const atOnce, reads = 16, 2
	var readers errgroup.Group
	readers.SetLimit(atOnce)
	for _, a := range f.appliances {
		readers.Go(func() error {
			for range reads {
				a.call(func(ctx context.Context) { _, _ = a.client().Head(ctx, a.object) }) // The record has any failure.
			}
			return nil
		})
	}
	_ = readers.Wait()
}

// narrowProfile gives a part its turn of the nodes' addresses, as a site has those of the nodes near it.
func (d *Drill) narrowProfile(config *FleetConfig, part int) error {
	p, err := profile.Load(config.Profile)
	if err != nil || d.Entries <= 0 || d.Entries >= len(p.Addresses) {
		return err
	}
	p.Addresses = slices.Concat(p.Addresses, p.Addresses)[(part-1)*d.Entries%len(p.Addresses):][:d.Entries]
	issuer, err := p.Issuer()
	if err != nil {
		return err
	}
	p.CAKey = issuer.Key // since the copy is not beside the key's file
	config.Profile = config.Record + ".toml"
	return os.WriteFile(config.Profile, p.Marshal(), 0o600)
}

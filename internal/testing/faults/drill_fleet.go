package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// Fleet runs one of some equal parts of the appliances, counted from 1, through the drill and its audit.
// It checks their record, and writes the digest. It sets the configuration's First, Clients, AtOnce, Replays and Watching.
// The load begins as soon as the sessions are open, so that the timetable finds it steady.
func (d *Drill) Fleet(ctx context.Context, part, parts int, config FleetConfig, digestPath string) error {
	if part < 1 || part > parts || parts > d.Appliances || !(d.Rate > 0) || config.Timeout <= 0 || config.Patience <= 0 {
		return errors.New("a fleet needs a part from 1 to N, an appliance or more for each, and a positive rate, timeout and patience")
	}
	config.First = d.Appliances * (part - 1) / parts
	config.Clients = d.Appliances*part/parts - config.First
	config.AtOnce = min(fleetAtOnce/parts+1, mostAtOnce)
	returns := count(d.Steps, actPowerOn) > 0
	config.Replays, config.Watching = d.retains(), d.Watching && (d.WatchingBefore || !returns)
	if err := d.narrowProfile(&config, part); err != nil {
		return err
	}
	f, err := startFleet(ctx, config)
	if err != nil {
		return err
	}
	g := new(digest)
	if returns {
		if late := inParallel(ctx, time.Until(d.Start), movingAtOnce/parts+1, f.appliances, (*appliance).findLeader); late != nil {
			slog.Warn("not every appliance has found its leader before the start", "error", late)
		}
	}
	if ready := time.Since(d.Start); ready > d.Steps[0].At {
		err = fmt.Errorf("the appliances had their sessions only %v after the start, which is past the first step", ready.Round(time.Millisecond))
	} else {
		slog.Info("the appliances have their sessions", "after", ready.Round(time.Second))
		f.setRate(d.Rate * float64(f.Clients) / float64(d.Appliances))
		err = d.follow(ctx, func(s Step) error {
			g.Efforts = append(g.Efforts, effortSoFar())
			if a := acts[s.Act]; a.storm != nil {
				a.storm(f, a.victims(d))
			} else if s.Act == actPowerOn {
				f.Watching = d.Watching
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

// fleetAtOnce is how many appliances of a whole fleet are being set up or audited at a time. More would be an overload of their own.
// Fewer find their leaders at a time, since a client stays where it is while the network is full.
const fleetAtOnce, movingAtOnce = 12288, 4096

// findLeader reads the head until the client would have moved to its leader, where those of an older fleet are.
func (a *appliance) findLeader(ctx context.Context) (err error) {
	err = ctx.Err()
	for i := 0; i < 2 && err == nil; i++ {
		_, err = a.client().Head(ctx, a.object)
	}
	return err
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

package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// reboots takes the anchors' memory: from each in turn, which needs no admin, and then from all at once, which does.
func reboots(r *run) {
	c, d := r.cluster, r.Duration/4
	r.quiet(d)
	from := r.inject("anchors rebooted in turn", c.Anchors())
	for _, name := range c.Anchors() {
		r.must(errors.Join(c.PowerOff(name), c.start(name)))
		r.newChaos().awaitRepair(nil)
	}
	r.wait(d)
	r.latency("anchors rebooted in turn", from, now(), everyone)
	for _, cut := range []struct {
		name     string
		machines []string
	}{{"all anchors rebooted", c.Anchors()}, {"all machines rebooted", c.Machines()}} {
		from := r.inject(cut.name, cut.machines)
		r.must(errors.Join(each(cut.machines, c.PowerOff), each(cut.machines, c.start)))
		if r.probe(applianceObject("", 0)) == nil {
			r.fail(errors.New("a shard answered although no anchor remembers"))
		}
		r.resume()
		r.say("healthy %v after the word", r.recovery().Round(time.Millisecond))
		r.wait(d)
		r.latency(cut.name, from, now(), everyone)
	}
}

// resume gives the word as an admin does. The evidence must not refuse it.
func (r *run) resume() {
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	for args := []string{"resume", "--json"}; ; {
		out, err := r.command(ctx, args...)
		var shown struct {
			Confirm string
			Vetoes  []string
		}
		_ = json.Unmarshal(out, &shown) // It has printed nothing if no node answers yet.
		switch {
		case err == nil:
			r.inject("the word is given", r.cluster.Anchors())
			return
		case len(shown.Vetoes) > 0 || !sleep(ctx, 50*time.Millisecond):
			r.fail(fmt.Errorf("nothing was rolled back, and resume does not end the wait: %w", err))
			return
		}
		args = append(args[:2], "--confirm", shown.Confirm)
	}
}

// awaitVeto waits until resume refuses with some words. It gives no word meanwhile.
func (r *run) awaitVeto(options *pb.Resume, words string) {
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	for {
		shown, err := r.cluster.AwaitAnchors(ctx, options)
		if err == nil && shown.Token == "" && strings.Contains(strings.Join(shown.Vetoes, "\n"), words) {
			return
		}
		if !sleep(ctx, 100*time.Millisecond) {
			r.fail(errors.Join(fmt.Errorf("every machine was rolled back, and resume does not refuse with %q", words), err))
			return
		}
	}
}

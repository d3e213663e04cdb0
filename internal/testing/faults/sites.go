package faults

import (
	"errors"
	"slices"
	"time"
)

// siteTrip is the round trip between any two sites.
const siteTrip = 10 * time.Millisecond

// siteLoss silences the leaders' site. With no admin, every appliance must then commit, and again after
// a reboot of an anchor and a restart of a node. The site returns with anchors that remember nothing.
func siteLoss(r *run) {
	c, d := r.cluster, r.Duration/5
	if r.Anchors < 9 {
		r.fail(errors.New("with fewer than nine anchors, this scenario would wait for an admin"))
		return
	}
	siteOf := func(name string) int {
		return max(slices.Index(c.Nodes(), name), slices.Index(c.Anchors(), name)) % sites
	}
	c.afflict(weather{Delay: siteTrip / 2}, func(from, to string) bool { return siteOf(from) != siteOf(to) })
	_, err := r.command(r.ctx, "zone", "prefer", "zone-1")
	r.must(err)
	r.quiet(d)

	outlive := func(name string, machines []string, strike func(string) error) {
		at := r.inject(name, machines)
		r.must(each(machines, strike))
		r.wait(d)
		r.tell(order{Do: commit})
		r.latency(name, at, now(), everyone)
	}
	reboot := func(name string) error { return errors.Join(c.PowerOff(name), c.start(name)) }
	// Like a dead host, a paused process closes no connection. Its proxies stay open, since the map gives those to a node that restarts.
	outlive("site lost", c.firstSite, c.Pause)
	outlive("an anchor rebooted too", c.Anchors()[1:2], reboot)
	outlive("a node restarted too", c.Nodes()[1:2], reboot)
	outlive("site returns", c.firstSite, reboot)
	r.recovery()
}

package faults

import (
	"errors"
	"slices"
	"time"
)

// siteTrip is the round trip between any two sites.
const siteTrip = 10 * time.Millisecond

// siteLoss cuts the leaders' site off, and its power too. With no admin, every appliance must then commit, and again after
// a reboot of an anchor and a restart of a node. The site returns with anchors that remember nothing.
func siteLoss(r *run) {
	c, d := r.cluster, r.Duration/5
	siteOf := func(name string) int {
		return max(slices.Index(c.Nodes(), name), slices.Index(c.Anchors(), name)) % sites
	}
	separate := func() {
		c.afflict(weather{Delay: siteTrip / 2}, func(from, to string) bool { return siteOf(from) != siteOf(to) })
	}
	separate()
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
	heal := c.afflict(weather{Cut: true}, func(from, to string) bool { return siteOf(from) == 0 || siteOf(to) == 0 })
	outlive("site lost", c.firstSite, c.Pause) // A dead host closes no connection.
	r.must(each(c.firstSite, c.PowerOff))
	outlive("an anchor rebooted too", c.Anchors()[1:2], reboot)
	outlive("a node restarted too", c.Nodes()[1:2], reboot)
	heal(true)
	separate()
	outlive("site returns", c.firstSite, c.start)
	r.recovery()
}

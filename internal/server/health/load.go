package health

import (
	"math"
	"time"
)

// Usage is how much one of the node's replicas has done.
type Usage struct {
	Group uint32
	Leads bool
	// Calls counts those that it has applied since the node started. A read counts for a fraction.
	Calls float64
}

const (
	// hotAfter is how long a group must be hot before it is named, in election time-outs.
	hotAfter = 100
	// pledgedFor is how long a handover is counted before the reports show it, in election time-outs.
	pledgedFor = 2
)

// callRate follows a count of calls.
type callRate struct {
	rate       float64 // This is in calls a second, over about the last time-out.
	count      float64
	measuredAt time.Duration
}

func (r *callRate) update(count float64, now, election time.Duration) {
	if passed := now - r.measuredAt; passed > 0 {
		r.rate += (max(count-r.count, 0)/passed.Seconds() - r.rate) * (1 - math.Exp(-float64(passed)/float64(election)))
	}
	r.count, r.measuredAt = count, now
}

// groupLoad is what the judge knows of one group's calls. Followers count them too, so a new leader knows them at once.
type groupLoad struct {
	Usage
	callRate
	coolAt time.Duration // This is when it was last found not to be hot.
	// The node has begun to hand the group to this peer, and counts it as the peer's until a time.
	pledgedTo    uint32
	pledgedUntil time.Duration
}

// measure updates the rates, and returns those of all groups, of the ones that the node leads, and how many it leads.
func (j *Judge) measure(now time.Duration, usages []Usage) (applied, led float64, leads int) {
	for _, u := range usages {
		g := j.groups[u.Group]
		if g == nil {
			g = &groupLoad{callRate: callRate{count: u.Calls, measuredAt: now}, coolAt: now}
			j.groups[u.Group] = g
		}
		g.Usage = u
		g.update(u.Calls, now, j.election)
		if applied += g.rate; u.Leads {
			led, leads = led+g.rate, leads+1
		}
	}
	for id, g := range j.groups {
		if g.measuredAt != now {
			delete(j.groups, id)
		}
	}
	return applied, led, leads
}

// reviewLoad counts the intervals in which the node leads more than a peer, and finds the groups that alone do so.
func (j *Judge) reviewLoad(now time.Duration, peers []Peer) {
	least, total := math.Inf(1), 0.0
	for _, p := range peers {
		led := conditionOf(j.peers[p.ID].report).Led
		least, total = min(least, led), total+led
	}
	if j.busyFor++; float64(j.own.LedRate) <= max(j.busyRate, unevenBy*least) {
		j.busyFor = 0
	}
	for _, g := range j.groups {
		if len(peers) == 0 || g.rate <= max(j.busyRate, 2*total/float64(len(peers))) {
			g.coolAt = now
		}
	}
}

// withPledges returns a node's condition as it will be once the handovers that this one has begun are over.
func (j *Judge) withPledges(c Condition, node uint32, own bool, now time.Duration) Condition {
	for _, g := range j.groups {
		switch {
		case now >= g.pledgedUntil:
		case own && g.Leads:
			c.Led -= g.rate
		case !own && g.pledgedTo == node:
			c.Led += g.rate
		}
	}
	return c
}

// Burdens reports whether the node is busy, and leads a group whose load counts.
func (j *Judge) Burdens(group uint32) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	g := j.groups[group]
	return j.busyFor >= confirmations && g != nil && g.Leads && g.rate >= leastShare*j.busyRate
}

// Relief returns the node, among some that could lead a group, to which this one should pass it for its load, or 0.
// The caller must begin that handover, since the group now counts as that node's.
func (j *Judge) Relief(group uint32, now time.Duration, able func() []uint32) (best uint32) {
	if !j.Burdens(group) {
		return 0
	}
	nodes := able()
	j.mu.Lock()
	defer j.mu.Unlock()
	g := j.groups[group]
	if g == nil || now < g.pledgedUntil {
		return 0
	}
	own, least := j.withPledges(conditionOf(j.own), 0, true, now), math.Inf(1)
	for _, node := range nodes {
		p := j.lately(node, now)
		if p == nil {
			continue
		}
		if c := j.withPledges(conditionOf(p.report), node, false, now); c.Led < least && evensOut(own, c, g.rate, j.busyRate, j.election) {
			best, least = node, c.Led
		}
	}
	if best != 0 {
		j.pledge(g, best, now)
	}
	return best
}

// Pledge says that this node has begun to hand a group to another.
func (j *Judge) Pledge(group, to uint32, now time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if g := j.groups[group]; g != nil {
		j.pledge(g, to, now)
	}
}

func (j *Judge) pledge(g *groupLoad, to uint32, now time.Duration) {
	g.pledgedTo, g.pledgedUntil = to, now+pledgedFor*j.election
}

// HasRoom reports whether a peer's load lets it take a group back from this node.
func (j *Judge) HasRoom(group, node uint32, now time.Duration) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	g, p := j.groups[group], j.lately(node, now)
	if g == nil || p == nil {
		return true
	}
	return hasRoom(j.withPledges(conditionOf(p.report), node, false, now), j.withPledges(conditionOf(j.own), 0, true, now), g.rate, j.busyRate)
}

// HotRate returns a group's calls a second if it alone has long taken twice as many as a peer leads, and otherwise 0.
// Only a split can spread those.
func (j *Judge) HotRate(group uint32) float64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	if g := j.groups[group]; g != nil && g.Leads && g.measuredAt-g.coolAt >= hotAfter*j.election {
		return g.rate
	}
	return 0
}

package health

import "time"

// A leader should give way if its callers would gain from another, once that other has its work too.
// The rules are in proportion to the election time-out. The comments give them for the default, whose sixth is a commit's 50 ms.

const (
	// leaderCost is how many times as much a call costs its leader as a follower.
	leaderCost = 3
	// leastRoom keeps a little work from counting as a lot on a node that is full.
	leastRoom = 0.02
	// maxStrain is the most by which more work is expected to multiply a delay. A node that is slower still gives way to any peer.
	maxStrain = 4
	// A node passes a group on if it leads unevenBy times what the successor then would. It gets one back if it then leads
	// at most evenBy times what the present leader does. The gap between them is wider than the noise of a rate.
	unevenBy, evenBy = 1.25, 1.1
	// A group with less than this share of a node's busy rate is not worth moving, or keeping away.
	leastShare = 1.0 / 16
)

// budget is the time that a commit may take.
func budget(election time.Duration) time.Duration { return election / 6 }

// Slower reports whether callers who wait for one delay would gain by another. They don't while it is under 20 ms, since a commit
// takes about two such delays. The gain must be 5 ms and a quarter of the other. It must be more where the other misses the budget too:
// 15 ms allows 24, 30 allows 44, 50 allows 80, and 100 allows 205. From a time-out on, an election would cost more than it gains.
func Slower(delay, other, election time.Duration) bool {
	share := min(max(float64(other)/float64(2*budget(election)), 0.25), 1)
	return other < election && delay > max(other+time.Duration(share*float64(other))+budget(election)/10, budget(election)*2/5)
}

// farSlower is the test for what costs more than a handover: moving clients, or naming an anchor to an operator.
// It takes twice the delay and 15 ms more.
func farSlower(delay, other, election time.Duration) bool {
	return other < election && delay > 2*other+election/20
}

// fullness is how near a node is to its limit, from 0 to 1. A node uses idle processors for smaller batches, so busy ones alone
// don't show that. Nor do slow commits alone, which may wait for a disk or a distance that more work would share.
func fullness(busy float64, served, election time.Duration) float64 {
	return min(busy, float64(served)/float64(budget(election)), 1)
}

// forecast is the peak delay of a node once it leads more calls a second. As in any queue, the delay grows as the room shrinks.
// So more work costs an idle node nothing, and one that is near its limit a lot.
func forecast(c Condition, more, busyRate float64) time.Duration {
	return time.Duration(float64(c.Peak) / max(1-growth(c, more, busyRate)*c.Fullness/max(1-c.Fullness, leastRoom), 1.0/maxStrain))
}

// waryForecast is for a node that has more work than its peers. That may be why it is slower, though they seem to have room.
// So it expects their delay to grow at least as their work would.
func waryForecast(c Condition, more, busyRate float64) time.Duration {
	return max(forecast(c, more, busyRate), time.Duration(float64(c.Peak)*min(1+growth(c, more, busyRate), maxStrain)))
}

// growth is the share by which a node's work grows once it leads more calls a second. Its fixed work counts as much as the busy rate.
func growth(c Condition, more, busyRate float64) float64 {
	return (leaderCost - 1) * more / (busyRate + c.Applied + (leaderCost-1)*c.Led)
}

// Better reports whether a node is clearly a better successor than another, by its delay or else by its load.
func Better(c, other Condition, election time.Duration) bool {
	if (c.Peak - other.Peak).Abs() > min(c.Peak, other.Peak)/4+budget(election)/10 {
		return c.Peak < other.Peak
	}
	return other.Led > unevenBy*c.Led+busyRatePerCore
}

// Sound reports whether a node may take a group from a leader that is not slow. One that has just started has not been judged yet,
// so its first writes count too.
func Sound(c, leader Condition, election time.Duration) bool {
	return !c.Slow && !Slower(c.Delay, leader.Peak, election)
}

// StandsIn reports whether a node that is on probation should take a group from a slow leader, for want of a healthy one.
func StandsIn(c, leader Condition, election time.Duration) bool {
	return c.Recovering && !leader.Recovering && Slower(leader.Delay, c.Peak, election)
}

// evensOut reports whether a busy node should pass a group with some rate on to a peer.
// Each such move lowers the sum of the squares of the nodes' loads, so they come to an end.
// A peer that has only just proved healthy is about to get its own groups back, and takes no others.
// Nor does one that is slower with less work.
func evensOut(own, peer Condition, rate, busyRate float64, election time.Duration) bool {
	return own.Led > busyRate && own.Led > unevenBy*(peer.Led+rate) &&
		!peer.Slow && !peer.Recovering && peer.Delay < own.Peak+budget(election)/10
}

// hasRoom reports whether a node can take back a group with some rate from its leader, and will then not pass it on again.
func hasRoom(heir, leader Condition, rate, busyRate float64) bool {
	return rate < leastShare*busyRate || heir.Led+rate <= max(busyRate/unevenBy, evenBy*leader.Led)
}

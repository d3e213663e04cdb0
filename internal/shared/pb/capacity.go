package pb

import "time"

// This file works out the gap and the depth that a cluster states. See journal/stated-gap.md.

// CapacityName is that of the map's value which holds a Capacity. A cluster with a small fleet has none.
const CapacityName = "capacity"

const (
	// triesPerCore is how many tries a second a core can answer, and still have most of its time for new work.
	triesPerCore = 3500
	// packetsPerTry leaves half of the network to new work, since a try and its answer are two packets.
	packetsPerTry = 4
	// Every client has the full depth while one try from each takes the cluster no longer than fullDepthRound.
	// None has any depth from noDepthRound on. These are 6,000 and 10,000 clients for each core.
	fullDepthRound, noDepthRound = 6000 * time.Second / triesPerCore, 10000 * time.Second / triesPerCore
	// Nothing shows a narrow network until a crowd fills it, and each of a crowd's clients that has the full depth then takes
	// about three times the packets. So unless a network's rate is stated, a fleet of more than smallFleet has one quick try,
	// which is enough to leave a dead node within a second. See journal/one-bucket.md.
	smallFleet = 200
	// gapStep keeps a small change of the fleet from changing the gap.
	gapStep = 100 * time.Millisecond
	// maxGap keeps a mistaken setting from making clients wait for hours.
	maxGap = time.Minute
)

// Tries is what a cluster states to its clients. See Hello.GapMs.
type Tries struct{ GapMs, Depth uint32 }

// Gap is the time in which a client gains a try.
func (t Tries) Gap() time.Duration { return time.Duration(t.GapMs) * time.Millisecond }

// Tries returns what a cluster with this capacity can afford. The receiver may be nil.
func (c *Capacity) Tries() Tries {
	perSecond := max(uint64(c.GetCores()), 1) * triesPerCore
	if packets := uint64(c.GetPacketsPerSecond()); packets != 0 {
		perSecond = min(perSecond, max(packets/packetsPerTry, 1))
	}
	round := time.Duration(c.GetClients()) * time.Second / time.Duration(perSecond)
	tries := Tries{GapMs: uint32(min(max(round.Truncate(gapStep), LeastGap), maxGap).Milliseconds())}
	switch {
	case round <= fullDepthRound:
		tries.Depth = FullDepth
	case round < noDepthRound:
		tries.Depth = FullDepth - 1 - uint32((FullDepth-1)*(round-fullDepthRound)/(noDepthRound-fullDepthRound))
	}
	if c.GetPacketsPerSecond() == 0 && c.GetClients() > smallFleet {
		tries.Depth = min(tries.Depth, 1)
	}
	return tries
}

// RedialWithin is the time over which a fleet spreads the handshakes that no caller waits for. The receiver may be nil.
// They get about a tenth of the cores, and a quarter of the network. A fleet that needs less than its check-ins' own spread gets none.
func (c *Capacity) RedialWithin() time.Duration {
	const handshakesPerCore, packetsPerHandshake, least, most = 100, 30, 15 * time.Second, 10 * time.Minute
	perSecond := max(uint64(c.GetCores()), 1) * handshakesPerCore
	if packets := uint64(c.GetPacketsPerSecond()); packets != 0 {
		perSecond = min(perSecond, max(packets/4/packetsPerHandshake, 1))
	}
	within := time.Duration(c.GetClients()) * time.Second / time.Duration(perSecond)
	if within < least {
		return 0
	}
	return min(within, most)
}

// Capacity returns what the map records, or nil.
func (m *ClusterMap) Capacity() *Capacity {
	c, data := new(Capacity), m.Value(CapacityName)
	if len(data) == 0 || c.UnmarshalVT(data) != nil {
		return nil
	}
	return c
}

// Tries returns what a node with this map states.
func (m *ClusterMap) Tries() Tries { return m.Capacity().Tries() }

// Record is the change that puts a capacity in the map.
func (c *Capacity) Record() *MapChange {
	data, _ := c.MarshalVT() // The message has no field that can fail to encode.
	return &MapChange{Values: []*Value{{Name: CapacityName, Data: data}}}
}

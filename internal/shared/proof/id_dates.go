package proof

import "time"

// MaxIDLead is how far a new ID may be dated ahead of the leader's clock. After an accepted loss the floor is further ahead
// than that, and IDs have only floorRoom above it: the floor of another loss must pass them all, even if it
// starts from a backup that knows nothing of this one.
const MaxIDLead, floorRoom = 10 * time.Minute, time.Second

// LatestID is the latest date of a new ID, given a clock and the least date, all in milliseconds.
func LatestID(clock, earliest int64) int64 {
	return max(clock+MaxIDLead.Milliseconds(), earliest+floorRoom.Milliseconds())
}

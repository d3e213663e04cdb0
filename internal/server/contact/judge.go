package contact

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// maxDelay is how long a request of a program that has ended may still be on its way.
const maxDelay = 2 * time.Second

// coverage says how much the nodes' answers, taken together, can vouch for.
type coverage struct {
	// unanswered names a node that gave no answer, if there is one.
	unanswered string
	// completeForMs is how far back every record is complete, and shortest names the node whose record sets that.
	completeForMs uint64
	shortest      string
	// stamp is the sum of the records' stamps.
	stamp uint32
	// heard has, for each subject, the sum of the stamps of each node's latest sighting. So it changes with any contact, whatever the nodes' clocks say.
	heard []uint32
}

// judge tells an agent's presence and last contact from all its sightings. One sighting can show that it is online.
// That it is off takes the word of every node, back to its last sighting or for as long as it would stay silent.
func judge(sightings []*pb.Sighting, all coverage) *pb.Contact {
	var last, online *pb.Sighting
	var leaving, paused bool
	for _, s := range sightings {
		if last == nil || s.HeardAgoMs < last.HeardAgoMs {
			last = s
		}
		if s.Presence == pb.Contact_ONLINE && (online == nil || s.HeardAgoMs < online.HeardAgoMs) {
			online = s
		}
		leaving, paused = leaving || s.Presence == pb.Contact_LEAVING, paused || s.Presence == pb.Contact_UNKNOWN
	}
	overdueMs := cmp.Or(last.GetOverdueAfterMs(), millis(overdueAfter(0)))
	if last.GetHeardAgoMs() > all.completeForMs { // A later contact may have been forgotten.
		last = nil
	}
	switch {
	case online != nil:
		return &pb.Contact{Presence: pb.Contact_ONLINE, Last: online, OtherNames: otherNames(sightings, online.Name)}
	case all.unanswered != "":
		return &pb.Contact{Detail: all.unanswered + " does not answer"}
	case paused:
		return &pb.Contact{Detail: "its node has been paused"}
	case leaving:
		return &pb.Contact{Presence: pb.Contact_LEAVING, Detail: "its connection has only just ended", Last: last}
	case last != nil:
		return &pb.Contact{Presence: pb.Contact_OFF, Last: last}
	}
	span := (time.Duration(all.completeForMs) * time.Millisecond).Truncate(time.Second)
	c := &pb.Contact{Presence: pb.Contact_LEAVING, Detail: fmt.Sprintf("none in the %s that %s can answer for", span, all.shortest)}
	c.RecordsStamp = all.stamp
	if all.completeForMs > overdueMs {
		c.Presence = pb.Contact_OFF
	} else if all.completeForMs >= millis(moveTime) {
		c.Presence = pb.Contact_DISCONNECTED
	}
	return c
}

func otherNames(sightings []*pb.Sighting, name string) (others []string) {
	for _, s := range sightings {
		if s.Presence == pb.Contact_ONLINE && s.Name != name && !slices.Contains(others, s.Name) {
			others = append(others, s.Name)
		}
	}
	return others
}

// findClones returns two sightings in different places, each of which has been heard since the other began.
// The connection that a reboot or a lost link leaves behind is never heard again, so it makes no clone.
// The nodes' answers were given within spread of each other.
//
// The times prove less in a slower inquiry, or after a node's pause. So the nodes remember what was proven once, and such a pair
// stays a clone until one of the two has left. For a new pair, findClones also returns what they are to remember.
func findClones(sightings []*pb.Sighting, placeOf func(*pb.Place) uint64, spread time.Duration) ([]*pb.Sighting, []*pb.Overlap) {
	heardBeside := func(s, other *pb.Sighting) bool {
		return s.Presence == pb.Contact_ONLINE && !s.ReadLate && placeOf(s.Place) != 0 && s.HeardAgoMs+millis(spread+maxDelay) < other.OpenedAgoMs
	}
	hasLeft := func(s *pb.Sighting) bool { return s.Presence == pb.Contact_OFF || s.Presence == pb.Contact_LEAVING }
	unrecorded := func(s, other *pb.Sighting) []*pb.Overlap {
		if slices.Contains(s.Overlaps, placeOf(other.Place)) {
			return nil
		}
		return []*pb.Overlap{{Name: s.Name, Place: placeOf(s.Place), Other: placeOf(other.Place)}}
	}
	for i, a := range sightings {
		for _, b := range sightings[:i] {
			if placeOf(a.Place) == placeOf(b.Place) || hasLeft(a) || hasLeft(b) {
				continue
			}
			news := append(unrecorded(a, b), unrecorded(b, a)...)
			if recorded := len(news) < 2; recorded || heardBeside(a, b) && heardBeside(b, a) {
				return []*pb.Sighting{b, a}, news
			}
		}
	}
	return nil, nil
}

package proof

import "strings"

// RolloutRecordMark follows a rollout's prefix in the names of the objects that hold its record. It starts with a control
// character, which no enrolled name has. So the rights to one appliance's part of that prefix never cover the record.
const RolloutRecordMark = "\x1frollout/"

// These objects never have a version. A rollout closes its ID on one to tell the profiles that can't read its record.
const (
	// RolloutWaves says that some run has had waves. Any writer may resolve and look up IDs on it.
	RolloutWaves = RolloutRecordMark + "waves"
	// RolloutAborts follows a prefix under which the rollout has been aborted. A writer of any part of that may look up IDs on it.
	RolloutAborts = RolloutRecordMark + "aborts"
)

// IsRolloutRecord reports whether an object is part of a rollout's record, which listings pass by.
func IsRolloutRecord(object string) bool { return strings.Contains(object, RolloutRecordMark) }

// RolloutSegmentMark stands between the prefix and the number in the name of each segment of a rollout's record.
func RolloutSegmentMark(id ID) string { return RolloutRecordMark + id.String() + "/" }

// NoPrefix is a prefix of no object, since names are UTF-8.
const NoPrefix = "\xff"

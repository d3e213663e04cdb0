package proof

import "strings"

// RolloutRecordMark follows a rollout's prefix in the names of the objects that hold its record. It starts with a control
// character, which no enrolled name has. So the rights to one appliance's part of that prefix never cover the record.
const RolloutRecordMark = "\x1frollout/"

// RolloutsBegun names an object that never has a version. A rollout closes its ID there before it stores a record, so that
// a profile with rights to other objects can tell that it has begun. Its other marks are there too.
// Any writer may resolve and look up IDs on it.
const RolloutsBegun = RolloutRecordMark + "begun"

// IsRolloutRecord reports whether an object is part of a rollout's record, which listings pass by.
func IsRolloutRecord(object string) bool { return strings.Contains(object, RolloutRecordMark) }

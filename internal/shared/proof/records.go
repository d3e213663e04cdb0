package proof

import (
	"crypto/rand"
	"encoding/base64"
	"strings"
)

// RolloutRecordMark is in the name of every object that holds a rollout's plan, or marks an agent's report. It starts with
// a control character, which no enrolled name has. So the rights to one appliance's part of a prefix never cover
// a name in which the mark follows that prefix.
const RolloutRecordMark = "\x1frollout/"

const (
	rootMark = RolloutRecordMark + "root/"
	planMark = RolloutRecordMark + "plan/"
	runMark  = RolloutRecordMark + "run/"
	// planNonce is the number of random bytes that follow the ID in a plan's name.
	planNonce = 8
	// MaxPlanPrefix leaves room for the rest of a page's name: the mark, the ID and the nonce in base 64, a slash and the number.
	MaxPlanPrefix = MaxObjectName - len(planMark) - (len(ID{})+planNonce)*4/3 - 1 - 9
)

// IsRolloutRecord reports whether an object has that mark. Listings skip those that do.
func IsRolloutRecord(object string) bool { return strings.Contains(object, RolloutRecordMark) }

// PlanRoot names the object that says where an ID's plan is. The name depends on the ID alone, so a cluster has only one.
func PlanRoot(id ID) string { return rootMark + id.String() }

// OthersPlan is the format of the refusal for a client that may not read the plan of an ID.
const OthersPlan = "the ID belongs to a rollout whose plan %s may not read: a rollout of its own needs a new ID"

// UnplannedMark follows a root's name in that of an object on which a revert closes its ID, if it has no room for its plan.
const UnplannedMark = "/unplanned"

// IsPlanRoot reports whether an object is the root of a plan or that mark beside it, and for which ID.
func IsPlanRoot(object string) (ID, bool) {
	text, ok := strings.CutPrefix(object, rootMark)
	if !ok {
		return ID{}, false
	}
	text = strings.TrimSuffix(text, UnplannedMark)
	id, err := ParseID(text)
	return id, err == nil && text == id.String()
}

// NewPlanName returns what the names of a new plan's pages start with. No two calls return the same.
func NewPlanName(prefix string, id ID) string {
	name := append(id[:], make([]byte, planNonce)...)
	rand.Read(name[len(id):])
	return prefix + planMark + base64.RawURLEncoding.EncodeToString(name) + "/"
}

// PlanNamesOf returns what every name that NewPlanName gives for a prefix and an ID starts with.
func PlanNamesOf(prefix string, id ID) string {
	return prefix + planMark + base64.RawURLEncoding.EncodeToString(id[:len(id)/3*3])
}

// WavesMark follows a plan's name in that of the object on which a run closes its ID, if it goes in waves that the plan lacks.
const WavesMark = "waves"

// WaveRecordMark follows a plan's name in that of a record of its waves, before the record's number.
const WaveRecordMark = "w"

// AbortMark follows a plan's name in those of the objects on which an abort closes its ID. A number may follow it.
const AbortMark = "aborted"

// CutPlanPage takes apart the name of a plan's page. The plan's name is all but the page's.
func CutPlanPage(object string) (prefix string, id ID, page string, ok bool) {
	prefix, rest, _ := strings.Cut(object, planMark)
	encoded, page, _ := strings.Cut(rest, "/")
	name, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(name) != len(id)+planNonce {
		return "", ID{}, "", false
	}
	return prefix, ID(name), page, true
}

// RunRecordName names the record of a rollout's run, under a prefix that the run may write. The key tells the ID's runs apart.
func RunRecordName(prefix string, id ID, key [planNonce]byte) string {
	return prefix + runMark + base64.RawURLEncoding.EncodeToString(append(id[:], key[:]...))
}

// CutRunRecord takes such a name apart.
func CutRunRecord(object string) (prefix string, id ID, ok bool) {
	prefix, encoded, _ := strings.Cut(object, runMark)
	name, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(name) != len(id)+planNonce {
		return "", ID{}, false
	}
	return prefix, ID(name), true
}

// OldRecordName is what the names of a record's segments start with. Before feature level 2, a rollout had records in place of a plan.
func OldRecordName(prefix string, id ID) string {
	return prefix + RolloutRecordMark + id.String() + "/"
}

// CutOldSegment takes apart the name of such a segment.
func CutOldSegment(object string) (prefix string, id ID, segment string, ok bool) {
	prefix, rest, found := strings.Cut(object, RolloutRecordMark)
	if !found {
		return "", ID{}, "", false
	}
	text, segment, found := strings.Cut(rest, "/")
	id, err := ParseID(text)
	return prefix, id, segment, found && err == nil && text == id.String()
}

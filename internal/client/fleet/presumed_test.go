package fleet

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// olderNodes can't search for a rollout. It has the state of an ID on each object.
type olderNodes struct {
	Client
	states map[string]State
}

func (olderNodes) HasNoTrace(context.Context, proof.ID, int64, bool, func()) (absent, sure bool, err error) {
	return false, false, nil
}

func (n olderNodes) Lookup(_ context.Context, object string, _ proof.ID) (Answer, error) {
	return Answer{State: n.states[object]}, nil
}

func TestARunAsksEachObjectIfTheShardsCannotSearch(t *testing.T) {
	hasNoTrace := func(who pki.Identity, state State) bool {
		nodes := olderNodes{states: map[string]State{"eu/1": Unknown, "us/1": state}}
		s := &survey{Fleet: Fleet{Client: nodes, Runtime: host.Real, Identity: who}, heads: []Head{{Object: "eu/1"}, {Object: "us/1"}}}
		return must.Get((&run{survey: s, everywhere: s}).hasNoTrace(t.Context()))
	}
	admin, region := pki.Identity{Role: pki.Admin}, pki.Identity{Role: pki.Client, Write: []string{"eu/"}}
	must.Equal(t, hasNoTrace(admin, Unknown), true)
	must.Equal(t, hasNoTrace(admin, Committed), false)
	must.Equal(t, hasNoTrace(region, Unknown), false)
}

// An earlier release has run the ID a minute before its date, and a hotfix has followed.
func TestARunKeepsAHotfixFromBeforeTheIDsDateIfTheShardsCannotSearch(t *testing.T) {
	date := time.UnixMilli(1 << 41)
	s := &survey{Fleet: Fleet{Client: olderNodes{}, Runtime: host.Real}, id: proof.NewID(date)}
	hotfix := []int64{date.Add(-time.Second).UnixMilli()}
	must.Do((&run{survey: s}).keepOlderThanAnyRun(t.Context(), hotfix))
	var broken error
	if hotfix[0] != 0 {
		broken = errors.New("the hotfix counts as older than any run")
	}
	known.Issue(t, "old-run-of-fast-id-overwrites-hotfix", broken)
}

// stoppedClock tells one time.
type stoppedClock struct {
	Client
	now time.Time
}

func (c stoppedClock) Clock() time.Time { return c.now }

// Where the shards can't search for an earlier run, only this keeps a hotfix from before the ID's date.
func TestARunMayBeOlderThanAnIDAtALossesFloorThoughThatHasPassed(t *testing.T) {
	floor := time.UnixMilli(1 << 41)
	for date, lead := range map[time.Time]time.Duration{floor: floorLead, floor.Add(time.Minute): 0} {
		s := &survey{Fleet: Fleet{Client: stoppedClock{now: floor.Add(time.Hour)}}, id: proof.NewID(date)}
		must.Equal(t, date.Sub((&run{survey: s, lossFloor: floor}).earliestStart()), lead)
	}
}

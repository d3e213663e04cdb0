package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

// failingSeeds are those of open bugs, with how each fails.
var failingSeeds = map[uint64]string{668: "is called committed", 763: "has not recovered"}

// replayFailing returns nil if the seed passes. Any other failure than the known one fails the test.
func replayFailing(t *testing.T, seed uint64) error {
	out, err := spread.Command(t.Context(), "-test.run=^TestReplay$", fmt.Sprint("-seed=", seed)).CombinedOutput()
	if err == nil {
		return nil
	} else if !strings.Contains(string(out), failingSeeds[seed]) {
		t.Fatalf("seed %d fails in another way: %s", seed, out[max(len(out)-2000, 0):])
	}
	return fmt.Errorf("seed %d: %s", seed, failingSeeds[seed])
}

func TestSeedsThatStillFail(t *testing.T) {
	t.Run("668", func(t *testing.T) { known.Issue(t, "childs-entry-called-committed-unanchored", replayFailing(t, 668)) })
	t.Run("763", func(t *testing.T) { known.Issue(t, "seed-763-never-recovers", replayFailing(t, 763)) })
}

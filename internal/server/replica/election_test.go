package replica

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnElectionWaitsForEveryUsualWriteAndForAMajority(t *testing.T) {
	const expected = 10
	must.Equal(t, longestThatCounts([]time.Duration{8, 0, 0}, 3, expected), 8)
	must.Equal(t, longestThatCounts([]time.Duration{50, 0, 2}, 3, expected), 2)
	must.Equal(t, longestThatCounts([]time.Duration{50, 0, 30}, 3, expected), 30)
}

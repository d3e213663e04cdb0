package main

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestIDWithoutAProfileRefusesAClockThatWasNeverSet(t *testing.T) {
	for _, year := range []int{1970, 2000, 2016, 2099, 2106} {
		_, err := localID(time.Date(year, 1, 1, 0, 1, 0, 0, time.UTC))
		must.Fail(t, err, "this machine's clock says")
	}
	now := time.Date(2027, 3, 4, 5, 6, 7, 0, time.UTC)
	must.Equal(t, must.Get(localID(now)).Time().Equal(now), true)
}

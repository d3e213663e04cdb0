package objectcmd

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

// A job that is retried with a later release must get the same ID.
func TestADerivedIDNeverChanges(t *testing.T) {
	for _, at := range []string{"2027-01-08T12:00:00Z", "2027-01-08 13:00:00+01:00", "2027-01-08T12:00:00.000Z", "1799409600", "@1799409600"} {
		must.Equal(t, deriveID("4711/deploy", must.Get(parseDate(at))).String(), "01a2f52b-8600-7719-99cb-54024dff8038")
	}
	for _, at := range []string{"", "now", "2027-01-08", "2027-01-08T12:00:00", "1799409600000", "4711", "0001-01-01T00:00:00Z"} {
		_, err := parseDate(at)
		must.Fail(t, err, "is not a time")
	}
}

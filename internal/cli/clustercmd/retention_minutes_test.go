package clustercmd

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestMinutesThatMayMeanMonthsDropNothing(t *testing.T) {
	check := func(text string, before, age time.Duration) error {
		var f retentionFlag
		must.Do(f.Set(text))
		return f.check("contents", before, age)
	}
	must.Fail(t, check("6m", 0, time.Hour), "write 6m0s")
	must.Fail(t, check("6m", cli.Day, time.Hour), "not months")
	for _, text := range []string{"6m0s", "360s", "180d", "0"} {
		must.Do(check(text, 0, 400*cli.Day))
	}
	must.Do(check("6m", time.Minute, time.Hour)) // This keeps more than before.
	must.Do(check("6m", 0, time.Minute))         // Nothing is that old.
}

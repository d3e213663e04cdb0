package health

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAPeersTimesAreConvertedWhateverDelaysItsReports(t *testing.T) {
	for name, upset := range map[string]func(sent, heard *time.Duration){
		"nothing":   func(_, _ *time.Duration) {},
		"a restart": func(sent, _ *time.Duration) { *sent = 0 },
		"a pause":   func(_, heard *time.Duration) { *heard += 5 * time.Second },
	} {
		for _, rate := range []float64{0.8, 1, 1.2} {
			var clock clockRate
			var sent, heard time.Duration
			random, there := rand.New(rand.NewPCG(1, 2)), time.Duration(rate*float64(interval))
			for i := range 4 * rateReports {
				if sent, heard = sent+there, heard+interval; i == 2*rateReports {
					upset(&sent, &heard)
				}
				clock.add(sent, heard+time.Duration(random.Int64N(int64(10*ms))))
				if got := clock.byOwnClock(there); i >= rateReports && (got-interval).Abs() > ms {
					t.Fatalf("with %s and a rate of %v, report %d made %v of %v", name, rate, i, got, interval)
				}
			}
		}
	}
}

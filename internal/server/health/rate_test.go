package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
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

// On a quick link, a small error in the rate makes a peer's hold seem longer than the whole round trip.
func TestRoundTripsBelowZeroDisplaceTheOldOnes(t *testing.T) {
	j, now := New(election), time.Second
	majorityTrip := func(trip time.Duration) time.Duration {
		for range windowSamples {
			now += interval
			j.Hear(2, &pb.HealthReport{SentUs: now.Microseconds(), EchoUs: (now - interval - trip).Microseconds(), HeldUs: interval.Microseconds()}, now)
			j.Observe(now, quick, []Peer{{ID: 2}}, [][]uint32{{2}})
		}
		return j.MajorityTrip()
	}
	must.Equal(t, majorityTrip(800*ms), 800*ms)
	must.Equal(t, majorityTrip(-ms), time.Microsecond)
}

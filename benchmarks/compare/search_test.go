package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

func TestSearch(t *testing.T) {
	for name, c := range map[string]struct {
		meets     func(rate float64, run int) bool
		low, high float64
	}{
		"a sharp limit":                  {func(rate float64, _ int) bool { return rate <= 24_000 }, 22_200, 24_000},
		"a limit above saturation":       {func(rate float64, _ int) bool { return rate <= 90_000 }, 83_000, 90_000},
		"a third run that misses counts": {func(rate float64, run int) bool { return rate <= 12_000 || rate <= 24_000 && run < 2 }, 11_100, 12_000},
		"no rate meets the goal":         {func(float64, int) bool { return false }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSearch(system{name: name}, time.Second)
			for points := 0; ; points++ {
				rate, more := s.next(3, 0.08)
				if !more {
					break
				}
				if points > 100 {
					t.Fatal("the search does not end")
				}
				r := &load.Report{Committed: 30_000, Summary: load.Summary{Done: 1}}
				if !c.meets(rate, len(s.runs[rate])) {
					r.P99 = 80
				}
				s.add(rate, r)
			}
			if met, _ := s.bounds(); met < c.low || met > c.high || met > 0 && len(s.runs[met]) != 3 {
				t.Errorf("found %v in %d runs, want %v to %v in 3", met, len(s.runs[met]), c.low, c.high)
			}
		})
	}
}

// finish runs the searches against systems that meet the goal up to a limit, and returns the rates in the order of their runs.
func finish(searches []*search, limit float64) (order []float64) {
	for _, s := range searches {
		for rate, more := s.next(3, 0.08); more; rate, more = s.next(3, 0.08) {
			r := &load.Report{Committed: limit, Objects: 60_000, ServerCPU: 135, Summary: load.Summary{Done: 1}}
			r.Server, r.Load = &load.Cost{Memory: 1<<30 + 60_000*20<<10}, &load.Cost{Cores: limit * 125e-6}
			if r.P99 = 45; rate > limit {
				r.P99 = 3000
			}
			r.Intervals = []load.Interval{{}, {Latency: load.Latency{P99: 3 * r.P99}}}
			s.add(rate, r)
			order = append(order, rate)
		}
	}
	return order
}

func parse(t *testing.T, list string, duration time.Duration) []*search {
	t.Helper()
	searches, err := parseSystems(list, duration)
	if err != nil {
		t.Fatal(err)
	}
	return searches
}

func TestGivenRatesTakeTurnsAndGetAllTheirRuns(t *testing.T) {
	searches := parse(t, "ledgerlock=../old@1000,3000,valkey@500", time.Second)
	if got, want := finish(searches, 2000), []float64{1000, 3000, 1000, 3000, 1000, 3000, 500, 500, 500}; !slices.Equal(got, want) {
		t.Errorf("ran %v, want %v", got, want)
	}
	want := `ledgerlock=../old 1s 1000/s p99_ms=45.0,45.0,45.0 worst_second=135 cpu_us=135+125
ledgerlock=../old 1s 3000/s MISSED done=2000,2000,2000 p99_ms=3000.0,3000.0,3000.0 worst_second=9000 cpu_us=135+125
valkey 1s 500/s p99_ms=45.0,45.0,45.0 worst_second=135 cpu_us=135+125
ledgerlock=../old 1s is 2.00x valkey
`
	if got := summary(searches, 3); got != want {
		t.Errorf("the summary is\n%swant\n%s", got, want)
	}
}

func TestAMissAtALowerRateLowersTheResult(t *testing.T) {
	s := parse(t, "ledgerlock@200000..", time.Second)[0]
	if order := finish([]*search{s}, 200_000); order[1] != 200_000 || s.result(3) != 200_000 {
		t.Fatalf("ran %v and found %v, want 200000 first and as the result", order, s.result(3))
	}
	s.required = append(s.required, 100_000)
	finish([]*search{s}, 90_000)
	if got := s.result(3); got < 83_000 || got > 90_000 {
		t.Errorf("found %v after a miss at 100000, want 83000 to 90000", got)
	}
}

func TestTheDefaultSummaryFitsTheEndOfALog(t *testing.T) {
	searches := parse(t, *systems, *duration)
	for _, s := range searches {
		if s.name == fewConnections {
			s.required = append(s.required, 100_000)
		}
		if s.name == fleet {
			s.withoutFleet = &load.Report{Server: &load.Cost{Memory: 1 << 30}}
		} else if !s.isFleet() {
			searches = append(searches, newSearch(s.system, *sustained))
		}
	}
	finish(searches, 250_000)
	text := summary(searches, 3)
	if len(text) > 2000 || !strings.Contains(text, "fleet 15s 20000/s p99_ms=45.0,45.0,45.0 worst_second=135 cpu_us=135+125 closed=0 connection_kib=20.0\n") {
		t.Errorf("the summary has %d characters:\n%s", len(text), text)
	}
}

func TestBadSystemsAreRefused(t *testing.T) {
	for _, list := range []string{"", "1000", "valkey,1000", "valkey=old", "fleet@", "fleet@5", "fleet@0..", "fleet@1000..,2000", "fleet@1000,2000..", "fleet@-1"} {
		if _, err := parseSystems(list, time.Second); err == nil {
			t.Errorf("%q was accepted", list)
		}
	}
}

func TestRecovery(t *testing.T) {
	for written, want := range map[float64]time.Duration{5e9: 0, 15e9: 15 * time.Second, 90e9: 40 * time.Second} {
		if got := recovery(written, 15*time.Second, 500e6); got != want {
			t.Errorf("after %g bytes the pause is %v, want %v", written, got, want)
		}
	}
}

func TestAFleetIsComparedOnlyWithFleets(t *testing.T) {
	searches, err := parseSystems("fleet@1000,valkey-fleet/primaries:12@500,ledgerlock@3000,valkey@2000", time.Second)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range searches {
		s.add(s.required[0], &load.Report{Summary: load.Summary{Done: 1}})
	}
	const want = "fleet 1s is 2.00x valkey-fleet/primaries:12\nledgerlock 1s is 1.50x valkey\n"
	if got := summary(searches, 1); !strings.HasSuffix(got, want) {
		t.Errorf("the summary is:\n%s", got)
	}
}

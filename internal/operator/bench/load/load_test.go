package load

import (
	"context"
	"encoding/json"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
)

// offer runs a stream for 10 s of virtual time. It must be called in a bubble.
func offer(t *testing.T, rate float64, inFlight int, call func(Job)) Summary {
	r := NewRecorder(Window{From: time.Now().Add(time.Second), Duration: 10 * time.Second, Warmup: time.Second, Interval: time.Second})
	Stream{Rate: rate, InFlight: inFlight, Objects: NewObjects(100), Call: func(_ context.Context, j Job) (Outcome, error) {
		call(j)
		return Done, nil
	}}.Run(t.Context(), r)
	return r.Summary(true)
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > want*tolerance {
		t.Errorf("%s is %v, want about %v", what, got, want)
	}
}

func TestOffersTheRateAndNeverSharesAnObject(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var busy [100]atomic.Bool
		s := offer(t, 2000, 50, func(j Job) {
			if busy[j.Object].Swap(true) {
				t.Errorf("object %d is in flight twice", j.Object)
			}
			time.Sleep(5 * time.Millisecond)
			busy[j.Object].Store(false)
		})
		near(t, "the rate", s.PerSecond, 2000, 0.06)
		near(t, "p99", s.P99, 5, 0.01)
		if !s.Meets(50 * time.Millisecond) {
			t.Errorf("missed the goal: %v", s)
		}
	})
}

func TestAStallCountsAgainstEveryCallThatWasDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		stall := time.Now().Add(5 * time.Second)
		s := offer(t, 1000, 1, func(j Job) {
			if j.Due.After(stall) {
				time.Sleep(time.Until(stall.Add(time.Second)))
			}
		})
		// A tenth of the calls wait, evenly from 0 to 1 s, although only one was in flight.
		near(t, "p99", s.P99, 900, 0.1)
		near(t, "the stalled interval's median", s.Intervals[4].P50, 500, 0.25)
	})
}

func TestOverloadCountsCallsThatNeverStarted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var started atomic.Int64
		s := offer(t, 2000, 10, func(Job) { started.Add(1); time.Sleep(10 * time.Millisecond) })
		near(t, "the rate", s.PerSecond, 1000, 0.02)
		near(t, "calls started or counted", float64(started.Load())+float64(s.NotStarted), 22000, 0.06)
		if s.NotStarted == 0 || s.Meets(time.Minute) {
			t.Errorf("overload went unreported: %v", s)
		}
	})
}

// overload offers 200 calls a second, then 2,000 from the second 3 to the second 6, to a server that takes 1,000 a second.
func overload(t *testing.T, pipelined bool, objects int, patience time.Duration) Summary {
	server := make(chan struct{}, 1)
	s := Stream{
		Rate: 200, Changes: []RateChange{{3 * time.Second, 2000}, {6 * time.Second, 200}},
		Overload: true, Patience: patience, Objects: NewObjects(objects),
		Call: func(ctx context.Context, _ Job) (Outcome, error) {
			select {
			case server <- struct{}{}:
				time.Sleep(time.Millisecond)
				<-server
				return Done, nil
			case <-ctx.Done():
				return Unknown, ctx.Err()
			}
		},
	}
	if pipelined {
		s.Pipeline = func() func(context.Context, *Pending) {
			return func(ctx context.Context, p *Pending) { go func() { p.End(s.Call(ctx, p.Job)) }() }
		}
	}
	r := NewRecorder(Window{From: time.Now(), Duration: 10 * time.Second, Interval: time.Second})
	s.Run(t.Context(), r)
	return r.Summary(false)
}

func TestAnOverloadStartsEveryCallOnTime(t *testing.T) {
	for _, pipelined := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s := overload(t, pipelined, 1500, 500*time.Millisecond)
			near(t, "the calls started before the overload", s.Intervals[2].Started, 200, 0.5)
			near(t, "the calls started in it", s.Intervals[5].Started, 2000, 0.15)
			near(t, "the calls done in it", s.Intervals[5].PerSecond, 1000, 0.01)
			near(t, "the calls given up in it", s.Intervals[5].NotDone, 1000, 0.3)
			if s.AllBusy+s.NotStarted > 0 || s.Max > 502 || s.Intervals[7].P99 > 20 {
				t.Errorf("calls were held back:\n%s%v", s.Series(), s)
			}
		})
	}
}

func TestAnOverloadCountsCallsThatFindEveryObjectInFlight(t *testing.T) {
	for _, pipelined := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			s := overload(t, pipelined, 100, 0)
			near(t, "the calls dropped", float64(s.AllBusy), 2900, 0.15)
			near(t, "the median in the overload", s.Intervals[4].P50, 100, 0.05)
			if s.Meets(time.Minute) || s.Intervals[7].P99 > 20 {
				t.Errorf("the report is:\n%s%v", s.Series(), s)
			}
		})
	}
}

func TestSaturationKeepsEveryWorkerBusy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near(t, "the rate", offer(t, 0, 10, func(Job) { time.Sleep(10 * time.Millisecond) }).PerSecond, 1000, 0.01)
	})
}

func TestPopularityFollowsZipf(t *testing.T) {
	o := NewObjects(1000)
	var hits [1000]float64
	for range 500_000 {
		i, _ := o.acquire()
		hits[i]++
		o.release(i)
	}
	near(t, "the first against the tenth", hits[0]/hits[9], math.Pow(10, 0.9), 0.1)
	near(t, "the last object's draws", hits[999], hits[0]/math.Pow(1000, 0.9), 0.7)
}

func TestMergeAddsDistributionsAndNeedsEveryPartOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		from := time.Now()
		encode := func(number int, rate float64, latency time.Duration) []byte {
			s := offer(t, rate, 50, func(Job) { time.Sleep(latency) })
			text, _ := json.Marshal(Report{Summary: s, From: from, Parts: []int{number}, Of: 2, Server: &Cost{Cores: 1}})
			return text
		}
		merge := func(texts ...[]byte) (*Report, error) {
			parts := make([]*Report, len(texts))
			for i, text := range texts {
				if err := json.Unmarshal(text, &parts[i]); err != nil {
					t.Fatal(err)
				}
			}
			return Merge(parts)
		}
		fast, slow := encode(1, 900, time.Millisecond), encode(2, 100, 20*time.Millisecond)
		sum, err := merge(fast, slow)
		if err != nil {
			t.Fatal(err)
		}
		near(t, "the rate", sum.Committed, 1000, 0.06)
		near(t, "p50", sum.P50, 1, 0.01)
		near(t, "p99", sum.P99, 20, 0.01)
		near(t, "CPU a commit", sum.ServerCPU, 1000, 0.06)
		for _, texts := range [][][]byte{{fast}, {fast, fast}} {
			if _, err := merge(texts...); err == nil {
				t.Errorf("merged %d copies of one part", len(texts))
			}
		}
	})
}

// BenchmarkOffer shows what the load itself costs, against a system that answers in 10 ms.
func BenchmarkOffer(b *testing.B) {
	for b.Loop() {
		r := NewRecorder(Window{From: time.Now().Add(time.Second), Duration: 3 * time.Second, Warmup: time.Second, Interval: time.Second})
		Stream{Rate: 250_000, InFlight: 16384, Objects: NewObjects(60_000), Call: func(_ context.Context, j Job) (Outcome, error) {
			j.Contents(1024)
			time.Sleep(10 * time.Millisecond)
			return Done, nil
		}}.Run(b.Context(), r)
		s := r.Summary(false)
		b.ReportMetric(s.PerSecond, "calls/s")
		b.ReportMetric(s.P99-10, "added-p99-ms")
	}
}

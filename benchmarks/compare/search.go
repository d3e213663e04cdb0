package main

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

const (
	goal       = 50 * time.Millisecond
	lowestRate = 100
)

// A search measures one system at its required rates, and may then bisect toward its highest rate.
// One run that misses the goal rules out its rate, and every higher one. The rate 0 is saturation.
type search struct {
	system
	duration time.Duration
	required []float64 // Each gets all its runs, whether or not they meet the goal.
	bisect   bool
	first    float64 // is the first rate to try; 0 takes it from the saturated run

	runs         map[float64][]*load.Report // by offered rate
	withoutFleet *load.Report               // is a fleet's lowest rate over a few connections, or nil
}

func newSearch(s system, duration time.Duration) *search {
	return &search{system: s, duration: duration, bisect: true, runs: map[float64][]*load.Report{}}
}

func (s *search) add(rate float64, r *load.Report) { s.runs[rate] = append(s.runs[rate], r) }

// rates lists the rates that were tried, from the lowest, without saturation.
func (s *search) rates() []float64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.runs)), func(rate float64) bool { return rate == 0 })
}

func (s *search) missedAt(rate float64) bool {
	return slices.ContainsFunc(s.runs[rate], func(r *load.Report) bool { return !r.Meets(goal) })
}

// result is the highest rate that counts: all its runs met the goal, and no lower rate missed it. It is 0 if there is none.
func (s *search) result(runs int) (best float64) {
	met, _ := s.bounds()
	for _, rate := range s.rates() {
		if rate <= met && len(s.runs[rate]) >= runs {
			best = rate
		}
	}
	return best
}

// bestPeer returns the peer with the highest result under the same load as a search, or nil.
func bestPeer(searches []*search, like *search, runs int) (best *search) {
	highest := 0.0
	for _, s := range searches {
		if rate := s.result(runs); s.isPeer() && s.duration == like.duration && s.isFleet() == like.isFleet() && rate > highest {
			best, highest = s, rate
		}
	}
	return best
}

// bounds returns the lowest rate that missed the goal, and the highest below it. Either is 0 if there is none.
func (s *search) bounds() (met, missed float64) {
	for _, rate := range s.rates() {
		if s.missedAt(rate) {
			return met, rate
		}
		met = rate
	}
	return met, 0
}

// next returns the rate to measure next, or false when the search is over.
func (s *search) next(runs int, resolution float64) (rate float64, more bool) {
	// Each required rate gets one run before any gets another.
	for done := range runs {
		if i := slices.IndexFunc(s.required, func(rate float64) bool { return len(s.runs[rate]) == done }); i >= 0 {
			return s.required[i], true
		}
	}
	met, missed := s.bounds()
	switch {
	case !s.bisect:
		return 0, false
	case len(s.runs[0]) == 0:
		return 0, true
	case s.first > 0 && len(s.runs[round(s.first)]) == 0:
		return round(s.first), true
	case met == 0 && missed == 0: // low, so that the plot shows the whole curve
		return round(max(lowestRate, s.runs[0][0].Committed/3)), true
	case met == 0:
		return round(missed / 2), missed/2 >= lowestRate
	case missed == 0:
		return round(met * 1.4), true
	case missed > met*(1+resolution):
		return round((met + missed) / 2), true
	}
	return met, len(s.runs[met]) < runs
}

// round keeps three digits.
func round(rate float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(rate))-2)
	return math.Round(rate/unit) * unit
}

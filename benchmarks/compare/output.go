package main

import (
	"fmt"
	"image/color"
	"maps"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// figures returns one figure of each run, from lowest to highest.
func figures(runs []*load.Report, of func(*load.Report) float64) (list []float64) {
	for _, r := range runs {
		list = append(list, of(r))
	}
	slices.Sort(list)
	return list
}

func p99(r *load.Report) float64 { return r.P99 }

// worstSecond is the highest p99 of any one second.
func worstSecond(r *load.Report) (worst float64) {
	for _, second := range r.Intervals {
		worst = max(worst, second.P99)
	}
	return worst
}

// loadCPU is the load's own microseconds a commit.
func loadCPU(r *load.Report) float64 {
	if r.Load == nil || r.Committed == 0 {
		return 0
	}
	return r.Load.Cores / r.Committed * 1e6
}

// summary has a line for each required rate and each search's result, and then the ratios.
// The default comparison's is under 2,000 characters, so that the end of a log holds it.
func summary(searches []*search, runs int) string {
	var b strings.Builder
	for _, s := range searches {
		best := s.result(runs)
		for _, rate := range slices.Sorted(maps.Keys(s.runs)) {
			if slices.Contains(s.required, rate) && (!s.bisect || rate != best) {
				fmt.Fprintf(&b, "%v %gs %s\n", s.system, s.duration.Seconds(), s.describe(rate))
			}
		}
		if !s.bisect || len(s.runs[0]) == 0 {
			continue
		}
		result := "none"
		if best > 0 {
			result = s.describe(best)
		}
		fmt.Fprintf(&b, "%v %gs best=%s", s.system, s.duration.Seconds(), result)
		if _, missed := s.bounds(); missed > 0 {
			fmt.Fprintf(&b, " next=%.0f:%.0fms", missed, slices.Max(figures(s.runs[missed], p99)))
		}
		fmt.Fprintf(&b, " saturated=%.0f\n", s.runs[0][0].Committed)
	}
	for _, s := range searches {
		if peer := bestPeer(searches, s, runs); !s.isPeer() && peer != nil {
			fmt.Fprintf(&b, "%v %gs is %.2fx %v\n", s.system, s.duration.Seconds(), s.result(runs)/peer.result(runs), peer.system)
		}
	}
	return b.String()
}

// describe gives the figures of one rate. It lists the p99 of every run, and takes each other figure from the run that was worst in it.
func (s *search) describe(rate float64) string {
	runs := s.runs[rate]
	worst := func(of func(*load.Report) float64) float64 { return slices.Max(figures(runs, of)) }
	list := func(format string, of func(*load.Report) float64) string {
		return strings.ReplaceAll(strings.Trim(fmt.Sprintf(format, figures(runs, of)), "[]"), " ", ",")
	}
	committed := list("%.0f", func(r *load.Report) float64 { return r.Committed })

	text := fmt.Sprintf("%.0f/s", rate)
	if rate == 0 {
		text = "saturated=" + committed
	} else if s.missedAt(rate) {
		text += " MISSED done=" + committed
	}
	text += fmt.Sprintf(" p99_ms=%s worst_second=%.0f cpu_us=%.0f+%.0f", list("%.1f", p99), worst(worstSecond),
		worst(func(r *load.Report) float64 { return r.ServerCPU }), worst(loadCPU))
	if closed := worst(func(r *load.Report) float64 { return float64(r.Closed) }); closed > 0 || s.name == fleet {
		text += fmt.Sprintf(" closed=%.0f", closed)
	}
	if failed := worst(func(r *load.Report) float64 { return float64(r.Unknown + r.Errors + r.NotStarted) }); failed > 0 {
		text += fmt.Sprintf(" unanswered=%.0f", failed)
	}
	if without := s.withoutFleet; without != nil && without.Server != nil && rate == s.rates()[0] {
		text += fmt.Sprintf(" connection_kib=%.1f", worst(func(r *load.Report) float64 {
			if r.Server == nil {
				return math.Inf(1)
			}
			return (float64(r.Server.Memory) - float64(without.Server.Memory)) / float64(r.Objects) / 1024
		}))
	}
	return text
}

// draw plots the worst p99 at each rate that was tried.
func draw(searches []*search, path string) error {
	p := plot.New()
	p.X.Label.Text, p.Y.Label.Text = "offered commits a second, thousands", "p99 of the worst run, ms"
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
	p.Legend.Top = true
	limit := plotter.NewFunction(func(float64) float64 { return goal.Seconds() * 1000 })
	limit.Color, limit.Dashes = color.Gray{Y: 100}, []vg.Length{4, 4}
	p.Add(plotter.NewGrid(), limit)

	var curves []any
	for _, s := range searches {
		var points plotter.XYs
		for _, rate := range s.rates() {
			points = append(points, plotter.XY{X: rate / 1000, Y: max(1, slices.Max(figures(s.runs[rate], p99)))})
		}
		if len(points) > 0 {
			curves = append(curves, s.String(), points)
		}
	}
	if len(curves) == 0 {
		return nil
	}
	if err := plotutil.AddLinePoints(p, curves...); err != nil {
		return err
	}
	p.Legend.Add("50 ms", limit)
	p.X.Min, p.X.Max = 0, p.X.Max*1.25 // room for the legend
	p.Y.Min, p.Y.Max = 1, max(100, p.Y.Max)
	return p.Save(24*vg.Centimeter, 13*vg.Centimeter, path)
}

package page

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// The units of a chart's viewBox.
const chartWidth, chartHeight = 300, 60

// chart is lines over time, as the paths of an SVG.
type chart struct {
	Top   float64 // This is the value at the chart's upper edge.
	Span  time.Duration
	Lines []string
}

// plot draws a line for each value, which is NaN where a point lacks it. Time that nobody watched is a gap.
func plot(points []point, values ...func(point) float64) (c chart) {
	if len(points) == 0 {
		return c
	}
	for _, p := range points {
		for _, value := range values {
			if value(p) > c.Top {
				c.Top = value(p)
			}
		}
	}
	end := points[len(points)-1].at
	c.Top, c.Span = roundUp(c.Top), end.Sub(points[0].at).Truncate(time.Minute)+time.Minute
	for _, value := range values {
		var path strings.Builder
		var last time.Time
		for _, p := range points {
			if math.IsNaN(value(p)) {
				last = time.Time{}
				continue
			}
			x, y := chartWidth*(1-end.Sub(p.at).Seconds()/c.Span.Seconds()), chartHeight*(1-value(p)/c.Top)
			if p.at.Sub(last) > maxInterval {
				fmt.Fprintf(&path, "M%.1f %.1f", x, y) // With the line that follows, a lone point is drawn as a dot.
			}
			fmt.Fprintf(&path, "L%.1f %.1f", x, y)
			last = p.at
		}
		c.Lines = append(c.Lines, path.String())
	}
	return c
}

// roundUp returns 1, 2 or 5 times a power of ten.
func roundUp(value float64) float64 {
	if value <= 0 {
		return 1
	}
	unit := math.Pow(10, math.Floor(math.Log10(value)))
	for _, step := range []float64{1, 2, 5} {
		if value <= step*unit {
			return step * unit
		}
	}
	return 10 * unit
}

func orNaN(value float64) float64 {
	if value == 0 {
		return math.NaN()
	}
	return value
}

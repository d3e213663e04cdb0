package health

import (
	"slices"
	"time"
)

// A rate is taken from the last rateReports reports, once there are leastRateReports.
const rateReports, leastRateReports = 32, 8

// clockRate tells how fast a peer's clock runs, from when its reports were sent and heard.
type clockRate struct {
	sent, heard [rateReports]time.Duration
	added       int
}

func (c *clockRate) add(sent, heard time.Duration) {
	c.sent[c.added%rateReports], c.heard[c.added%rateReports] = sent, heard
	c.added++
}

// byOwnClock converts a time that the peer has measured. The difference would otherwise pass for a slow network, or hide one.
//
// It takes the median rate over spans of a quarter of the reports. Those are long beside the network's jitter,
// and a restart, a pause or a new delay spoils at most a third of them.
func (c *clockRate) byOwnClock(d time.Duration) time.Duration {
	if c.added < leastRateReports {
		return d
	}
	kept := min(c.added, rateReports)
	rates := make([]float64, 0, rateReports)
	for i := c.added - kept; i+kept/4 < c.added; i++ {
		from, to := i%rateReports, (i+kept/4)%rateReports
		rates = append(rates, float64(c.sent[to]-c.sent[from])/float64(max(c.heard[to]-c.heard[from], 1)))
	}
	slices.Sort(rates)
	return time.Duration(float64(d) / min(max(rates[len(rates)/2], 0.5), 2))
}

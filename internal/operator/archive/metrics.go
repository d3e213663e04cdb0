package archive

import (
	"math"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Metrics serves /metrics, with the labels that a machine of this name would have.
func (f *Follower) Metrics(name string) http.Handler {
	registry, labels := prometheus.NewRegistry(), prometheus.Labels{"cluster_id": f.Verifier.CA().Cluster.String(), "machine": name}
	describe := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "ledgerlock_archive_" + name, Help: help, ConstLabels: labels}
	}
	gauge := func(name, help string, of func(Status) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts(describe(name, help)), func() float64 { return of(f.Status()) })
	}
	counter := func(name, help string, of func(Status) int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts(describe(name, help)), func() float64 { return float64(of(f.Status())) })
	}
	flag := map[bool]float64{true: 1}
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		gauge("lag_seconds", "How long ago a restore would last have lost nothing. +Inf while that is unknown.", func(s Status) float64 {
			if s.Lag == UnknownLag {
				return math.Inf(1)
			}
			return s.Lag.Seconds()
		}),
		gauge("whole_until_timestamp_seconds", "Nodes have signed that the archive has all from before this time. 0 while that is unknown.",
			func(s Status) float64 { return float64(max(s.WholeUntil.UnixMilli(), 0)) / 1000 }),
		gauge("building", "1 while a new base is being made.", func(s Status) float64 { return flag[s.Building != nil] }),
		gauge("standing_by", "1 while another follower writes.", func(s Status) float64 { return flag[s.StandingBy] }),
		counter("segments_total", "Objects created.", func(s Status) int64 { return s.Segments }),
		counter("written_bytes_total", "Bytes in those objects.", func(s Status) int64 { return s.Bytes }),
		counter("missed_contents_total", "Replaced versions whose contents a retention dropped before they were archived.", func(s Status) int64 { return s.MissedContents }),
		counter("failures_total", "Calls to the cluster or the store that failed.", func(s Status) int64 { return s.Failures }),
	)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	return mux
}

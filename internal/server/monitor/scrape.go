package monitor

import (
	"maps"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// scrape sends metrics that share some labels.
type scrape struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s scrape) with(label, value string) scrape {
	labels := prometheus.Labels{label: value}
	maps.Copy(labels, s.labels)
	return scrape{s.out, labels}
}

func (s scrape) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("ledgerlock_"+name, help, nil, s.labels)
}

func (s scrape) gauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.GaugeValue, value)
}

func (s scrape) flag(name, help string, set bool) {
	if set {
		s.gauge(name, help, 1)
	} else {
		s.gauge(name, help, 0)
	}
}

func (s scrape) counter(name, help string, count uint64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.CounterValue, float64(count))
}

func (s scrape) histogram(name, help string, h *pb.Histogram) {
	var count uint64
	buckets := map[float64]uint64{}
	for _, b := range h.Buckets {
		if count += b.Count; b.UpToUs > 0 {
			buckets[float64(b.UpToUs)/1e6] = count
		}
	}
	s.out <- prometheus.MustNewConstHistogram(s.describe(name, help), count, float64(h.SumUs)/1e6, buckets)
}

package exporter

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// maxMessage bounds a rollout's message in a series, in bytes.
const maxMessage = 200

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("ledgerlock_fleet_"+name, help, labels, nil)
}

// The help of "fleet metrics" lists these.
var (
	known             = describe("known", "1 if the latest count succeeded. 0 before the first, and after one has failed.")
	labelsKnown       = describe("labels_known", "1 if the last count that succeeded could read the labels.")
	countTime         = describe("count_time_seconds", "When the last count that succeeded began.")
	countDuration     = describe("count_duration_seconds", "How long that took.")
	appliances        = describe("appliances", "Appliances by state.", "state")
	agents            = describe("contacts", "Appliances with an agent, by their contact.", "state")
	labelAppliances   = describe("label_appliances", "Appliances with a label, by state.", "key", "value", "state")
	labelAgents       = describe("label_contacts", "Appliances with a label and an agent, by their contact.", "key", "value", "state")
	rolloutAppliances = describe("rollout_appliances", "Appliances whose wanted version is a rollout's, by state.", "rollout", "state")
	rolloutAgents     = describe("rollout_contacts", "Those of them with an agent, by their contact.", "rollout", "state")
	rolloutTime       = describe("rollout_time_seconds", "When a recent or stopped rollout was planned.", "rollout", "state", "prefix", "author", "message")
)

// Handler serves /metrics.
func (e *Exporter) Handler(cluster string) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	prometheus.WrapRegistererWith(prometheus.Labels{"cluster_id": cluster}, registry).MustRegister(e)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	return mux
}

// Describe implements prometheus.Collector.
func (*Exporter) Describe(to chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{known, labelsKnown, countTime, countDuration, appliances, agents, labelAppliances, labelAgents, rolloutAppliances, rolloutAgents, rolloutTime} {
		to <- d
	}
}

// Collect gives no count before the first has succeeded. After one has failed, it gives the last as doubted.
func (e *Exporter) Collect(to chan<- prometheus.Metric) {
	r := e.last.Load()
	gauge := func(d *prometheus.Desc, value float64, labels ...string) {
		to <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
	}
	gauge(known, oneIf(r.census != nil && !r.failed))
	if r.census == nil {
		return
	}
	gauge(labelsKnown, oneIf(r.labelsKnown))
	gauge(countTime, float64(r.began.Unix()))
	gauge(countDuration, r.took.Seconds())
	each := func(d *prometheus.Desc, words []fleet.State, counts []int32, labels []string) {
		for i, n := range counts {
			if n > 0 || labels == nil { // Only the whole fleet has series for zeros.
				gauge(d, float64(n), append(labels, string(words[i]))...)
			}
		}
	}
	counts := func(ofStates, ofContacts *prometheus.Desc, t tally, labels ...string) {
		if r.failed {
			t = t.doubted()
		}
		each(ofStates, states[:], t.states[:], labels)
		each(ofContacts, contacts[:], t.contacts[:], labels)
	}
	counts(appliances, agents, r.all)
	for key, values := range r.byLabel {
		for value, t := range values {
			counts(labelAppliances, labelAgents, t, key, value)
		}
	}
	for id, t := range r.byRollout {
		name := id.String()
		if id == (proof.ID{}) {
			name = other
		}
		counts(rolloutAppliances, rolloutAgents, t, name)
	}
	for _, b := range r.rollouts {
		gauge(rolloutTime, float64(b.Time.Unix()), b.ID.String(), string(b.State), valid(b.Prefix), valid(b.Author), valid(b.Message[:min(len(b.Message), maxMessage)]))
	}
}

// valid returns text that a label may have.
func valid(text string) string { return strings.ToValidUTF8(text, "\ufffd") }

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

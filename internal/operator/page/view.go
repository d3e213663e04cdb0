package page

import (
	"cmp"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
)

// maxRows keeps the page light with thousands of shards. The worst come first, and the filter finds the rest.
const maxRows = 200

// view is what the template shows.
type view struct {
	*admin.Status   // This is nil until the cluster has answered once.
	At              time.Time
	Error           error
	Class, Headline string
	Filter          string
	Lookup          lookup
	Files           filesView
	Rollout         rolloutView
	Fleet           fleetView

	Problems           rows[string]
	Measured           bool
	Rate, P50, P99     float64
	RateChart, Latency chart
	Born               int // This counts the shards, without the control group and those that a split is making.
	Switched, Serving  int // These count among the same shards.
	Unknown            int // This counts those of them that have not answered in time.
	Moving             int // This counts the groups that a move or a split is changing.
	Tiles              []shardRow
	Control            shardRow
	ShardRows          rows[shardRow]
	NodeRows           rows[nodeRow]
	AnchorRows         rows[admin.AnchorStatus]
}

type shardRow struct {
	admin.ShardStatus
	Name, Class, State string
	Rate               float64
}

type nodeRow struct {
	admin.NodeStatus
	Replicas, Leads int
	Rate            float64
}

// DiskUsed is a percentage.
func (n nodeRow) DiskUsed() uint64 { return 100 - 100*n.DiskFreeBytes/n.DiskBytes }

// rows are the first of those that match the filter.
type rows[T any] struct {
	Shown          []T
	Matched, Total int
}

// choose puts the rows with the most trouble first. A row matches if any of its texts holds the filter.
func choose[T any](all []T, filter string, describe func(T) (trouble int, texts []string)) rows[T] {
	var byTrouble [4][]T
	for _, row := range all {
		trouble, texts := describe(row)
		if slices.ContainsFunc(texts, func(text string) bool { return matches(text, filter) }) {
			byTrouble[trouble] = append(byTrouble[trouble], row)
		}
	}
	matched := slices.Concat(byTrouble[3], byTrouble[2], byTrouble[1], byTrouble[0])
	return rows[T]{matched[:min(len(matched), maxRows)], len(matched), len(all)}
}

// matches ignores case. A number that ends the filter is whole: node-1 is not node-17.
func matches(text, filter string) bool {
	text, filter = strings.ToLower(text), strings.ToLower(strings.TrimSpace(filter))
	digit := func(s string, i int) bool { return i >= 0 && i < len(s) && '0' <= s[i] && s[i] <= '9' }
	for at := range len(text) + 1 {
		if strings.HasPrefix(text[at:], filter) && (!digit(filter, len(filter)-1) || !digit(text, at+len(filter))) {
			return true
		}
	}
	return false
}

var troubleOf = map[string]int{"good": 0, "busy": 1, "warn": 2, "bad": 3}

func troubleIf(problem string) int { return min(len(problem), 1) }

func newView(s snapshot, filter string) *view {
	v := &view{Status: s.status, At: s.at.UTC(), Error: s.err, Filter: filter, Class: "bad", Headline: "No answer"}
	if s.status == nil {
		return v
	}
	if v.Measured = s.byNode != nil; v.Measured {
		last := s.points[len(s.points)-1]
		v.Rate, v.P50, v.P99 = last.rate, last.p50, last.p99
	}
	v.RateChart = plot(s.points, func(p point) float64 { return p.rate })
	v.Latency = plot(s.points, func(p point) float64 { return orNaN(p.p99) }, func(p point) float64 { return orNaN(p.p50) })
	v.Problems = choose(causes(s.status), "", func(p string) (int, []string) { return 0, []string{p} })
	v.AnchorRows = choose(v.Anchors, filter, func(a admin.AnchorStatus) (int, []string) {
		return troubleIf(a.Problem), []string{a.Name, a.Address, a.Problem}
	})
	v.listShards(s.byShard)
	v.listNodes(s.byNode)

	switch refusing := v.Born - v.Serving - v.Unknown; {
	case s.err != nil:
	case refusing > 0:
		v.Headline = fmt.Sprintf("%d of %d shards not serving", refusing, v.Born)
	case !v.Control.Serving && !v.Control.Unknown:
		v.Headline = "Control group not serving"
	case v.Unknown > 0:
		v.Headline = fmt.Sprintf("%d of %d shards not answering in time", v.Unknown, v.Born)
	case v.Control.Unknown:
		v.Headline = "Control group not answering in time"
	case v.Problems.Total > 0:
		v.Class, v.Headline = "warn", "Serving, with problems"
	case v.Moving > 0:
		v.Class, v.Headline = "busy", "Serving, and moving replicas"
	default:
		v.Class, v.Headline = "good", "Healthy"
	}
	return v
}

// causes lists the problems, with the shards that don't serve first. It leaves out the many that only follow from
// a node's, and what a move or a split is still making.
func causes(s *admin.Status) []string {
	troubled := map[string]bool{}
	for _, n := range s.Nodes {
		troubled[n.Name] = n.Problem != ""
	}
	refusing, rest := new(admin.Status), *s
	rest.Shards = nil
	for _, shard := range s.Shards {
		shard.Replicas = slices.DeleteFunc(slices.Clone(shard.Replicas), func(r admin.ReplicaStatus) bool { return troubled[r.Node] || r.New })
		switch {
		case shard.SplitFrom != 0:
		case shard.Serving:
			rest.Shards = append(rest.Shards, shard)
		default:
			refusing.Shards = append(refusing.Shards, shard)
		}
	}
	return append(refusing.Problems(), rest.Problems()...)
}

func describeShard(shard admin.ShardStatus) (class, state string) {
	lacks := slices.ContainsFunc(shard.Replicas, func(r admin.ReplicaStatus) bool { return !r.Joined && !r.New })
	var progress string
	for _, r := range shard.Replicas {
		if r.New {
			progress = r.Node + ": " + strings.TrimPrefix(cmp.Or(r.Problem, "catching up"), "new: ")
		}
	}
	switch {
	case shard.SplitFrom != 0:
		return "busy", fmt.Sprintf("being split from shard %d. %s", shard.SplitFrom, progress)
	case !shard.Serving:
		return "bad", cmp.Or(shard.Problem, "not serving")
	case shard.Problem != "":
		return "bad", shard.Problem
	case lacks:
		return "warn", strings.TrimSuffix("serving, short of a replica. "+progress, ". ")
	case progress != "":
		return "busy", "serving, and moving to " + progress
	}
	return "good", "serving"
}

func (v *view) listShards(rates map[uint32]float64) {
	var all []shardRow
	for _, shard := range v.Shards {
		row := shardRow{ShardStatus: shard, Name: shard.Name(), Rate: rates[shard.ID]}
		if row.Class, row.State = describeShard(shard); row.Class == "busy" {
			v.Moving++
		}
		if all = append(all, row); shard.ID == 0 {
			v.Control = row
			continue
		}
		if v.Tiles = append(v.Tiles, row); shard.SplitFrom != 0 {
			continue
		}
		if v.Born++; row.Class != "bad" {
			v.Serving++
		} else if shard.Unknown {
			v.Unknown++
		}
		if shard.KeyGeneration >= v.Keys.Active {
			v.Switched++
		}
	}
	v.ShardRows = choose(all, v.Filter, func(s shardRow) (int, []string) {
		texts := []string{s.Name, s.State}
		for _, r := range s.Replicas {
			texts = append(texts, r.Node, r.Problem)
		}
		return troubleOf[s.Class], texts
	})
}

func (v *view) listNodes(rates map[string]float64) {
	replicas, leads := map[string]int{}, map[string]int{}
	for _, shard := range v.Shards {
		leads[shard.Leader]++
		for _, r := range shard.Replicas {
			replicas[r.Node]++
		}
	}
	var all []nodeRow
	for _, n := range v.Nodes {
		all = append(all, nodeRow{n, replicas[n.Name], leads[n.Name], rates[n.Name]})
	}
	v.NodeRows = choose(all, v.Filter, func(n nodeRow) (int, []string) {
		return troubleIf(n.Problem), []string{n.Name, n.Address, n.Zone, n.Release, n.Problem}
	})
}

// NextRotation says when the next is due. It compares this machine's clock with the cluster's.
func (v *view) NextRotation() string {
	left := v.Keys.RotatedAt.Add(v.Keys.RotateEvery).Sub(v.At)
	if left < -2*time.Second {
		return "overdue by " + span(-left)
	}
	return "in " + span(max(left, 0))
}

var formats = template.FuncMap{"count": count, "millis": millis, "size": size, "span": span, "quote": strconv.Quote}

// count writes 1234567 as 1,234,567, and keeps a decimal of a rate that is under 10.
func count(value float64) string {
	if value < 10 && value != math.Trunc(value) {
		return fmt.Sprintf("%.1f", value)
	}
	text := fmt.Sprintf("%.0f", value)
	for at := len(text) - 3; at > 0; at -= 3 {
		text = text[:at] + "," + text[at:]
	}
	return text
}

func millis(seconds float64) string { return count(math.Round(seconds*1e4)/10) + " ms" }

func size(bytes uint64) string {
	value, units := float64(bytes)/(1<<20), []string{"MiB", "GiB", "TiB"}
	for ; value >= 1024 && len(units) > 1; units = units[1:] {
		value /= 1024
	}
	return count(value) + " " + units[0]
}

// span writes a duration in its two largest units.
func span(d time.Duration) string {
	switch s := int(d.Round(time.Second).Seconds()); {
	case s < 60:
		return fmt.Sprintf("%d s", s)
	case s < 3600:
		return strings.TrimSuffix(fmt.Sprintf("%d min %d s", s/60, s%60), " 0 s")
	case s < 86400:
		return strings.TrimSuffix(fmt.Sprintf("%d h %d min", s/3600, s/60%60), " 0 min")
	default:
		return strings.TrimSuffix(fmt.Sprintf("%d d %d h", s/86400, s/3600%24), " 0 h")
	}
}

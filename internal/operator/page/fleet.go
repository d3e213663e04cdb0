package page

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// fleetChoice is the start of the objects' names, and the label of the appliances to list. Either may be empty.
type fleetChoice struct {
	Prefix string
	Only   fleet.State
}

func fleetChoiceOf(query url.Values) fleetChoice {
	return fleetChoice{query.Get("under"), fleet.State(query.Get("only"))}
}

// fleetView is the last count of the appliances. Once it is made, nothing in it changes.
type fleetView struct {
	Chosen  fleetChoice
	Problem string
	Counts  map[fleet.State]int // This is nil until they have been counted.
	Doubted int                 // This counts the agents whose state or contact is unknown.
	Rows    rows[ledgerlock.Appliance]
	At      time.Time
}

var labelClasses = map[fleet.State]string{
	fleet.Current: "good", fleet.Behind: "busy", fleet.Failed: "bad", fleet.RolledBack: "bad", fleet.Held: "warn", fleet.Confirming: "busy",
	fleet.Scheduled: "busy",
	fleet.Waiting:   "warn", fleet.Unreported: "idle", fleet.Unknown: "idle", fleet.Online: "good", fleet.Off: "warn", fleet.ContactUnknown: "idle", fleet.Cloned: "bad",
}

// count keeps only as many appliances as it could show, those with the most trouble first.
func (c fleetChoice) count(ctx context.Context, cluster Cluster, last fleetView) (fleetView, bool) {
	v := fleetView{Counts: map[fleet.State]int{}, At: time.Now()}
	var byTrouble [4][]ledgerlock.Appliance
	err := cluster.FleetStatus(ctx, ledgerlock.FleetQuery{Prefix: c.Prefix, Patience: callTimeout}, func(a ledgerlock.Appliance) {
		labels := fleet.WordsOf(a)
		for _, label := range labels {
			v.Counts[label]++
		}
		if a.State == fleet.Unknown || a.ReportObject != "" && a.Presence == fleet.Unknown {
			v.Doubted++
		}
		if v.Rows.Total++; c.Only != "" && !slices.Contains(labels, c.Only) {
			return
		}
		v.Rows.Matched++
		if kept := &byTrouble[rankOf(a)]; len(*kept) < maxRows {
			*kept = append(*kept, a)
		}
	})
	shown := slices.Concat(byTrouble[3], byTrouble[2], byTrouble[1], byTrouble[0])
	v.Rows.Shown, v.Problem = shown[:min(len(shown), maxRows)], problemOf(err)
	return v, err == nil && maps.Equal(v.Counts, last.Counts)
}

// coverFleet adds the whole fleet to the headline, which says Healthy only once every appliance has been counted, and none is in trouble.
func (v *view) coverFleet(whole fleetView) {
	class, news := whole.headline()
	switch {
	case news == "" || v.Status == nil || v.Error != nil:
		return
	case v.Class == "good":
		v.Headline = "Serving"
	case whole.At.IsZero() || whole.Problem != "": // The cluster's own trouble says more.
		return
	}
	v.Headline += "; " + news
	if troubleOf[class] > troubleOf[v.Class] {
		v.Class = class
	}
}

// headline says nothing if all is well.
func (v fleetView) headline() (class, news string) {
	if v.At.IsZero() {
		return "busy", "counting the appliances"
	} else if v.Problem != "" {
		return "warn", "the appliances can't be counted"
	}
	var parts []string
	for _, word := range []fleet.State{fleet.Failed, fleet.Cloned, fleet.Off, fleet.Unknown, fleet.Behind} {
		n := v.Counts[word]
		if word == fleet.Unknown {
			n = v.Doubted
		}
		if n > 0 {
			parts = append(parts, fmt.Sprint(n, " ", word))
			class = cmp.Or(class, strings.Replace(labelClasses[word], "idle", "warn", 1))
		}
	}
	if parts == nil {
		return "", ""
	}
	return class, "appliances: " + strings.Join(parts, ", ")
}

// rankOf puts an object without an agent last, since it may be no appliance's.
func rankOf(a ledgerlock.Appliance) int {
	switch {
	case a.ReportObject == "":
		return 0
	case a.Cloned || a.State == fleet.Failed:
		return 3
	case a.State != fleet.Current || a.Presence != fleet.Online:
		return 2
	}
	return 1
}

// labelCount is how many appliances have a label.
type labelCount struct {
	Label fleet.State
	Name  string
	Count int
}

// Labels leaves out those that no appliance has.
func (v fleetView) Labels() (counts []labelCount) {
	for _, label := range slices.Concat(fleet.StateWords, fleet.ContactWords) {
		if n := v.Counts[label]; n > 0 {
			counts = append(counts, labelCount{label, strings.ReplaceAll(string(label), "_", " "), n})
		}
	}
	return counts
}

// Class returns the tone of a label.
func (fleetView) Class(label fleet.State) string { return labelClasses[label] }

// Ago says how long before the count a contact was.
func (v fleetView) Ago(contact time.Time) string { return fleet.Ago(v.At.Sub(contact)) }

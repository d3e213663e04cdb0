package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/admin"
)

// This file has what init and status say about zones.

// effectNotes explain the effects that are less than serving.
var effectNotes = []struct {
	effect admin.Effect
	text   string
}{
	{admin.EffectPauses, "some calls wait while that machine is down."},
	{admin.EffectNeedsAdmin, "nodes wait for resume --without, even once that host is back. With three anchors in each of three zones, they would not."},
	{admin.EffectStops, "some shards have no majority of replicas, or their nodes no majority of anchors, until the zone returns."},
	{admin.EffectUnknown, "some machines have no zone. Give them one in the topology file, or later with: ledgerlock zone set ZONE NAME..."},
}

// DescribeZoneLosses is empty for a cluster without zones.
func DescribeZoneLosses(losses []admin.ZoneLoss) string {
	if len(losses) == 0 {
		return ""
	}
	word := func(e admin.Effect) string { return strings.ReplaceAll(string(e), "_", " ") }
	share := func(r admin.Remainder) string {
		if r.Of == 0 {
			return "-"
		}
		return fmt.Sprintf("%d of %d", r.Left, r.Of)
	}
	var zones Table
	var seen []admin.Effect
	zones.Row("WITHOUT ZONE", "REPLICAS", "ANCHORS", "CLUSTER", "+ NODE RESTART", "+ ANCHOR RESTART", "+ ANCHOR REBOOT")
	for _, l := range losses {
		if l.Loss == admin.EffectUnknown {
			l.Replicas, l.Anchors = admin.Remainder{}, admin.Remainder{}
		}
		zones.Row(l.Zone, share(l.Replicas), share(l.Anchors), word(l.Loss), word(l.NodeRestart), word(l.AnchorRestart), word(l.AnchorReboot))
		seen = append(seen, l.Loss, l.NodeRestart, l.AnchorRestart, l.AnchorReboot)
	}
	text := "\n" + zones.String()
	for _, n := range effectNotes {
		if slices.Contains(seen, n.effect) {
			text += fmt.Sprintf("  %s: %s\n", word(n.effect), n.text)
		}
	}
	return text
}

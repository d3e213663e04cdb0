package scenario

import (
	"context"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The second agent's newest outcome has a hash that the history lacks, as after a loss. Something else shows that it is real.
func TestAWaveWaitsForAnAgentThatLastReportedALostVersion(t *testing.T) {
	for _, evidence := range []string{"marker", "earlier outcome"} {
		for _, lost := range []ledgerlock.Version{2, 5} {
			t.Run(fmt.Sprint(evidence, " ", lost), func(t *testing.T) {
				w := newWaveRig(t, 2)
				name, report := w.plan.Objects[0], w.plan.Objects[0]+"/second"
				outcome := func(version ledgerlock.Version, hash ledgerlock.Hash) fleet.Outcome {
					return fleet.Outcome{Status: fleet.Applied, Version: version, ID: w.newID(), Hash: hash}
				}
				marker, contents := []byte(name), []byte(nil) // This is the marker of the second release's agents.
				if w.agents.putTo(fleet.ReportMarker(report, name), name); evidence == "marker" {
					var markerContents setup.MarkerContents
					must.Get(ledgerlock.New(&ledgerlock.Profile{Credentials: w.issue(adminID), Addresses: []string{"a"}}, func(s *setup.Client) {
						p := w.agents.process
						s.Runtime, s.Network, s.Dir, s.OnMarkers = p, p, p.Dir(w.NewDisk("agent")), func(m setup.MarkerContents) { markerContents = m }
					}))
					marker = get(w.agents, func(ctx context.Context) ([]byte, error) { return markerContents(ctx, report, name) })
				} else {
					kept := get(w.agents, func(ctx context.Context) (ledgerlock.Head, error) { return w.agents.Head(ctx, name) })
					contents = fleet.AddToReport(nil, name, outcome(kept.Version, kept.Hash))
				}
				w.agents.putTo(fleet.ReportMarker(report, name), string(marker))
				w.agents.putTo(report, string(fleet.AddToReport(contents, name, outcome(lost, ledgerlock.Hash{1}))))
				running := w.newClient().rollout(w.plan)
				w.report(0, fleet.Applied)
				w.ends(running, "1 committed, 0 applied, 0 failed, 1 silent, stopped: silent")

				w.reportAs(report, 0, fleet.Applied, w.receipt(0).Hash)
				running = w.newClient().rollout(w.plan)
				w.report(1, fleet.Applied)
				w.ends(running, "2 committed, 2 applied, 0 failed, 0 silent, stopped: ")
			})
		}
	}
}

package fleet

import "testing"

// Every small standing meets every small limit, once a wave has been applied and no report is awaited any longer.
func TestSilenceAndFailureHaveTheirOwnLimits(t *testing.T) {
	const n = 4
	for i := range n * n * n * n * (n + 1) {
		s := standing{failed: i % n, awaited: i / n % n, unjudged: i / n / n % n, last: waveStanding{number: 1, commits: 9, rings: 1, proven: 1}}
		g := gate{maxFailed: i / n / n / n % n, open: 1, exhausted: true}
		within := s.failed+s.awaited+s.unjudged <= g.maxFailed
		if limit := i / n / n / n / n; limit < n {
			g.maxSilent, within = &limit, s.failed+s.unjudged <= g.maxFailed && s.awaited <= limit
		}
		d := g.decide(s)
		if (d == passWave) != within || (d == stopFailed) != (s.failed > g.maxFailed) {
			t.Errorf("case %d: %+v has decided %d for %+v", i, g, d, s)
		}
		// A silent appliance may yet report a failure, so no limit cuts the wait short, and a failure never waits.
		g.patient = true
		if waits := s.awaited > 0 && s.failed+s.unjudged <= g.maxFailed; (g.decide(s) == awaitReports) != waits {
			t.Errorf("case %d: %+v has decided %d for %+v", i, g, g.decide(s), s)
		}
	}
}

func TestAWaveOfOnlySilentAppliancesNeverPasses(t *testing.T) {
	g := gate{maxSilent: new(100), open: 1, exhausted: true}
	if d := g.decide(standing{awaited: 3, last: waveStanding{number: 1, commits: 3, awaited: 3}}); d != stopSilent {
		t.Errorf("the gate has decided %d", d)
	}
}

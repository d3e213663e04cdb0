package fleet

import (
	"context"
	"crypto/sha256"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// oneSite is a cluster with one object, whose first agent has applied the rollout's version.
type oneSite struct {
	*largeFleet
	listed   reportIndex
	readErrs map[string]error
}

func newOneSite() *oneSite {
	s := &oneSite{largeFleet: &largeFleet{versions: map[string][][]byte{ReportMarker("site.status", "site"): {nil}}, reads: map[string]int{}}}
	s.report("site", Applied)
	return s
}

func (s *oneSite) ReadAuthored(ctx context.Context, object string, version proof.Version) (Authored, error) {
	if err := s.readErrs[object]; err != nil {
		return Authored{}, err
	}
	return s.largeFleet.ReadAuthored(ctx, object, version)
}

func (s *oneSite) count(t *testing.T) State {
	f, hash := Fleet{Client: s, Runtime: host.Real}, sha256.Sum256([]byte("site"))
	tally, c := f.newTally(f.newWaveLog(new(plan))), commit{object: "site", version: 2, hash: shortHash(hash[:])}
	s.listed = must.Get(f.listReports(t.Context(), s.listed, func(Head) {}, nil))
	must.Do(tally.readChanged(t.Context(), s.listed, []commit{c}, nil))
	return tally.statusOf(s.listed, c).Report
}

func TestAReportThatReusesALostVersionsNumberIsReadAgain(t *testing.T) {
	s := newOneSite()
	must.Equal(t, s.count(t), Applied)
	delete(s.versions, "site.status")
	s.report("site", Failed)
	must.Equal(t, s.count(t), Failed)
}

func TestAnotherAgentsSuccessDoesNotStandInForAnUnreadableReport(t *testing.T) {
	for _, err := range []error{link.ErrDamaged, link.ErrRolledBack, ErrDropped, ErrNotFound} {
		s := newOneSite()
		s.versions["second"], s.versions[ReportMarker("second", "site")] = s.versions["site.status"], [][]byte{nil}
		s.readErrs = map[string]error{"second": err}
		must.Equal(t, s.count(t), Silent)
		s.readErrs = nil
		must.Equal(t, s.count(t), Applied)
	}
}

package resume

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASetIsInUseIfItsRecordsSaySo(t *testing.T) {
	v := surveyOf("www", "www", "www", "mmm")
	for place := range 3 {
		v.sets[3].reports[place] = reportOf('m', []string{"n4"}, place)
	}
	expect(t, "copies", v, new(pb.Resume), "a12 is a copy")
	expect(t, "moved copies", v, &pb.Resume{Moved: true}, ".........111")
	must.Equal(t, strings.Join(must.Get(v.plan(new(pb.Resume))).SilentNodes, " "), "n4")
}

func TestTheEvidenceOfARunningNodeIsMissed(t *testing.T) {
	v := surveyOf("ccc")
	v.evidence[2] = nil
	must.Equal(t, v.missingEvidence(), "")
	v.sets[0].reports[0].Callers = []string{"n3"}
	must.Equal(t, strings.Contains(v.missingEvidence(), "n3"), true)
}

package resume

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// unattended returns why the word is not given in advance, although every anchor has auto_resume.
func unattended(v *survey) string {
	for _, s := range v.sets {
		for _, r := range s.reports {
			r.AutoResume = true
		}
	}
	return v.whyNotUnattended(must.Get(v.plan(new(pb.Resume))))
}

func TestASetIsInUseIfItsRecordsSaySo(t *testing.T) {
	v := surveyOf("www", "www", "www", "mmm")
	for place := range 3 {
		v.sets[3].reports[place] = reportOf('m', []string{"n4"}, place)
	}
	expect(t, "copies", v, new(pb.Resume), "a12 is a copy")
	expect(t, "moved copies", v, &pb.Resume{Moved: true}, ".........111")
	must.Equal(t, strings.Join(must.Get(v.plan(new(pb.Resume))).SilentNodes, " "), "n4")
}

func TestANodeWithAnOldMapGivesNoWordInAdvance(t *testing.T) {
	for name, trace := range map[string]func(*pb.AnchorReport){
		"a record":     func(r *pb.AnchorReport) { r.Nodes = append(r.Nodes, reportOf('c', []string{"n4"}, 0).Nodes...) },
		"a connection": func(r *pb.AnchorReport) { r.Callers = []string{"n1", "n4"} },
	} {
		v := surveyOf("ccc")
		trace(v.sets[0].reports[1])
		if got := unattended(v); !strings.Contains(got, "n4") {
			t.Errorf("%s of an unknown node gives %q", name, got)
		}
		v.FormerNodes = []*pb.NodeInfo{{Id: 4, Name: "n4"}}
		must.Equal(t, unattended(v), "")
	}
}

func TestNoWordIsGivenInAdvanceWithoutARunningNodesEvidence(t *testing.T) {
	v := surveyOf("ccc")
	v.evidence[2] = nil
	must.Equal(t, unattended(v), "")
	v.sets[0].reports[0].Callers = []string{"n3"}
	must.Equal(t, strings.Contains(unattended(v), "n3"), true)
}

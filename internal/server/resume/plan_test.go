package resume

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const (
	incarnation = 7
	lastIndex   = 100
)

// surveyOf describes three nodes with one shard, all at lastIndex, and one set of anchors for each text.
// An anchor is a letter: w is warm, a attested, c cold, m cold on a copy, l cold on a disk of level 1, e cold and empty, u cold on what init wrote, and - silent.
func surveyOf(sets ...string) *survey {
	v := &survey{ClusterMap: &pb.ClusterMap{Version: 3, Settings: &pb.Settings{AnchorBudget: 1}}}
	members := make([][]string, len(sets))
	for i, letters := range sets {
		for range letters {
			name := fmt.Sprint("a", len(v.Anchors)+1)
			v.Anchors, members[i] = append(v.Anchors, &pb.AnchorInfo{Name: name, Set: fmt.Sprint(i)}), append(members[i], name)
		}
	}
	for i := range 3 {
		v.Nodes = append(v.Nodes, &pb.NodeInfo{Id: uint32(i + 1), Name: fmt.Sprint("n", i+1), Anchors: members[i%len(sets)]})
		v.evidence = append(v.evidence, &pb.NodeEvidence{Incarnation: incarnation, Logs: []*pb.NodeEvidence_Log{
			{Shard: 0, Committed: lastIndex, Last: lastIndex}, {Shard: 1, Committed: lastIndex, Last: lastIndex + 1},
		}})
	}
	v.Shards = control.Place(v.Nodes, 1, 3)
	for i, anchors := range v.AnchorSets() {
		s := newSet(v.ClusterMap, anchors)
		for place, letter := range sets[i] {
			s.reports, s.failures = append(s.reports, reportOf(letter, s.nodes, place)), append(s.failures, errors.New("it is down"))
		}
		v.sets = append(v.sets, s)
	}
	return v
}

func reportOf(letter rune, nodes []string, place int) *pb.AnchorReport {
	r := &pb.AnchorReport{Level: pb.Level2, Id: uint64(place), Life: &pb.AnchorLife{State: pb.AnchorLifeState_LIFE_COLD}}
	switch letter {
	case '-':
		return nil
	case 'e':
		r.Life.Disk = pb.DiskEvidence_DISK_EMPTY
		return r
	case 'u':
		r.Life.Disk = pb.DiskEvidence_DISK_UNUSED
		return r
	case 'w':
		r.Life.State = pb.AnchorLifeState_LIFE_WARM
	case 'a':
		r.Life.State = pb.AnchorLifeState_LIFE_ATTESTED
	case 'l':
		r.Life.Disk = pb.DiskEvidence_DISK_LEVEL_1
	case 'm':
		r.Life.Disk = pb.DiskEvidence_DISK_COPY
	}
	stamp := &pb.Stamp{Incarnation: incarnation, Counter: 1}
	for _, name := range nodes {
		record := &pb.Record{Version: stamp, MapVersion: 3}
		for shard := range uint32(2) {
			record.Promises = append(record.Promises, &pb.Promise{Shard: shard, Stamp: stamp, Commit: lastIndex, LastIndex: lastIndex})
		}
		r.Nodes = append(r.Nodes, &pb.AnchorState_Node{Name: name, Claimed: incarnation, Record: record})
	}
	return r
}

// outcome is the first veto or obstacle, or else each anchor's budget, with a dot for one that gets no word.
func outcome(p *pb.ResumePlan) string {
	if p.Token == "" && len(p.Vetoes)+len(p.Obstacles) > 0 {
		return slices.Concat(p.Vetoes, p.Obstacles)[0]
	}
	var budgets strings.Builder
	for _, a := range p.Anchors {
		if a.NeedsWord {
			fmt.Fprint(&budgets, a.Budget)
		} else {
			budgets.WriteByte('.')
		}
	}
	return budgets.String()
}

func expect(t *testing.T, scene any, v *survey, call *pb.Resume, want string) {
	t.Helper()
	if got := outcome(must.Get(v.plan(call))); !strings.Contains(got, want) || len(want) <= len(v.Anchors) && got != want {
		t.Errorf("%v gives %q, want %q", scene, got, want)
	}
}

func TestWhichLivesGetTheWord(t *testing.T) {
	for _, c := range []struct {
		anchors, without string
		moved            bool
		want             string
	}{
		{anchors: "www", want: "..."},
		{anchors: "wwm", want: "..."},
		{anchors: "ccc", want: "111"},
		{anchors: "wcc", want: ".11"},
		{anchors: "acc", want: "111"}, // The word reaches back to each anchor's last fill.
		{anchors: "cce", want: "111"},
		{anchors: "cee", want: "a2, a3 is empty"},
		{anchors: "ccu", want: "111"},
		{anchors: "cuu", moved: true, want: "a2, a3 is empty"},
		{anchors: "cue", moved: true, want: "a2, a3 is empty"},
		{anchors: "ccm", want: "a3 is a copy"},
		{anchors: "mmm", moved: true, want: "111"},
		{anchors: "ccm", without: "a3", want: "00."},
		{anchors: "cc-", want: "--without a3"},
		{anchors: "wc-", want: "--without a3"},
		{anchors: "cc-", without: "a3", want: "00."},
		{anchors: "ce-", without: "a3", want: "a2 is empty"},
		{anchors: "c--", without: "a2 a3", want: "needs 2 of its 3"},
		{anchors: "cccc-", want: "1111."},
		{anchors: "cccc-", without: "a5", want: "1111."},
		{anchors: "ccc--", without: "a4", want: "--without a5"},
		{anchors: "ccc--", without: "a4 a5", want: "000.."},
		{anchors: "wwwc--", want: "--without a5,a6"},
		{anchors: "cccc--", want: "--without a5,a6"},
		{anchors: "cccc--", without: "a5 a6", want: "0000.."},
		{anchors: "ccccc-", want: "11111."},
		{anchors: "ccc---", want: "needs 4 of its 6"},
		{anchors: "wwwm--", moved: true, want: "--without a5,a6"},
		{anchors: "cccccc---", want: "111111..."},
		{anchors: "www ccc", want: "...111"},
		{anchors: "c-- ccc", want: "...111"},
		{anchors: "ccc www www eee", want: "111........."}, // No node of this map uses the last set, but one of a later map may.
	} {
		expect(t, c, surveyOf(strings.Fields(c.anchors)...), &pb.Resume{Without: strings.Fields(c.without), Moved: c.moved}, c.want)
	}
}

func TestATokenNamesTheLivesAndWhatIsSaidOfThem(t *testing.T) {
	token := func(v *survey, call *pb.Resume) string { return must.Get(v.plan(call)).Token }
	rebooted := surveyOf("ccc")
	rebooted.sets[0].reports[1].Id += 10
	tokens := []string{
		token(surveyOf("ccc"), new(pb.Resume)), token(rebooted, new(pb.Resume)), token(surveyOf("wcc"), new(pb.Resume)),
		token(surveyOf("ccc"), &pb.Resume{Moved: true}), token(surveyOf("ccc"), &pb.Resume{Without: []string{"a3"}}),
	}
	must.Equal(t, token(surveyOf("aac"), new(pb.Resume)), tokens[0]) // A command that was interrupted can be repeated.
	must.Equal(t, len(slices.Compact(slices.Sorted(slices.Values(tokens)))), len(tokens))
}

func TestWhatShowsARollback(t *testing.T) {
	shows := func(p *pb.NodeEvidence_Position) func(*survey) {
		return func(v *survey) { v.evidence[2].Proofs = append(v.evidence[2].Proofs, p) }
	}
	ahead := shows(&pb.NodeEvidence_Position{Shard: 1, Index: lastIndex + 1, Signer: "n1"})
	restored := func(v *survey) {
		v.Settings.FirstEpoch, v.Values = 50, []*pb.Value{control.ReleaseValue(control.Group, &pb.Release{Epoch: 50})}
	}
	undated := func(v *survey) { v.Settings.Provisional = true }
	splitting := func(v *survey) {
		v.Shards = append(v.Shards, &pb.ShardInfo{Id: 2, Parent: 1, Unborn: true})
		record := v.sets[0].reports[0].Nodes[0].Record
		record.Promises = append(record.Promises, &pb.Promise{Shard: 2})
		v.evidence[0].Logs = append(v.evidence[0].Logs, &pb.NodeEvidence_Log{Shard: 2, Committed: lastIndex})
	}
	const none = "111"
	for name, c := range map[string]struct {
		changes []func(*survey)
		want    string
	}{
		"a write that was not anchored": {want: none},
		"a node that has gone back":     {[]func(*survey){func(v *survey) { v.evidence[0] = new(pb.NodeEvidence) }}, none},
		"a node that is silent":         {[]func(*survey){func(v *survey) { v.evidence[0] = nil }}, none},
		"one anchor that has gone back": {[]func(*survey){func(v *survey) { v.sets[0].reports[0].Nodes = nil }}, none},
		"a later incarnation":           {[]func(*survey){func(v *survey) { v.evidence[1].Incarnation++ }}, "n2 has run as incarnation 8"},
		"a later commit":                {[]func(*survey){func(v *survey) { v.evidence[1].Logs[1].Committed++ }}, "shard 1 has gone back: n2"},
		"the last proof":                {[]func(*survey){shows(&pb.NodeEvidence_Position{Shard: 1, Index: lastIndex})}, none},
		"a later proof":                 {[]func(*survey){ahead}, "shard 1 has gone back: the client"},
		"a proof of a later shard":      {[]func(*survey){shows(&pb.NodeEvidence_Position{Shard: 2, Index: 1})}, "shard 2 has gone back"},
		"a proof of a dropped shard":    {[]func(*survey){shows(&pb.NodeEvidence_Position{Shard: 2, Index: 1}), func(v *survey) { v.LastShard = 2 }}, none},
		"that, and a record of it": {[]func(*survey){shows(&pb.NodeEvidence_Position{Shard: 2, Index: 9}), func(v *survey) {
			record := v.sets[0].reports[0].Nodes[0].Record
			v.LastShard, record.Promises = 2, append(record.Promises, &pb.Promise{Shard: 2, LastIndex: 6})
		}}, none},
		"a child with its parent's log": {[]func(*survey){splitting}, none},
		"a proof of a later epoch":      {[]func(*survey){shows(&pb.NodeEvidence_Position{Epoch: 1, Shard: 1, Index: 1})}, "the later epoch 1"},
		"that, and an old map":          {[]func(*survey){shows(&pb.NodeEvidence_Position{Epoch: 1, Shard: 1, Index: 1}), func(v *survey) { v.Version-- }}, none},
		"a proof of the old cluster":    {[]func(*survey){restored, ahead}, none},
		"a proof of another restore":    {[]func(*survey){restored, undated, shows(&pb.NodeEvidence_Position{Epoch: 60, Shard: 1, Index: 500, Signer: "other"})}, none},
		"a proof of these very folders": {[]func(*survey){restored, undated, shows(&pb.NodeEvidence_Position{Epoch: 60, Shard: 1, Index: 500, Signer: "n1"})}, "shard 1 has gone back"},
		"a retirement":                  {[]func(*survey){func(v *survey) { v.sets[0].reports[2].Retirement = new(pb.Retirement) }}, "a3 was retired"},
	} {
		v := surveyOf("ccc")
		for _, change := range c.changes {
			change(v)
		}
		expect(t, name, v, new(pb.Resume), c.want)
	}

	// The silent anchors of another set may hold the entry.
	v := surveyOf("ccc", "w--")
	ahead(v)
	expect(t, "a set that is out of reach", v, new(pb.Resume), "111...")
}

func TestTheReachIsPartialWhileASetHasTooFewAnswers(t *testing.T) {
	for second, want := range map[string]bool{"ccc": false, "cc-": false, "c--": true, "---": true} {
		must.Equal(t, must.Get(surveyOf("ccc", second).plan(new(pb.Resume))).Known.Partial, want)
	}
}

func TestASetThatIsInstalledAgainIsVetoedOnceItsNodeHasCaughtUp(t *testing.T) {
	v := surveyOf("www", "ccc")
	v.evidence[1] = new(pb.NodeEvidence)
	for _, r := range v.sets[1].reports {
		r.Nodes = nil
	}
	expect(t, "a founder that has never run", v, new(pb.Resume), "...111")
	shard := v.Shards[1]
	shard.Origin = &pb.Origin{Members: []*pb.Member{shard.MemberOn(1), shard.MemberOn(3)}}
	expect(t, "a voter", v, new(pb.Resume), "n2 has become a voter")
	shard.MemberOn(2).Joining = true
	expect(t, "a learner", v, new(pb.Resume), "...111")
}

// Every machine was installed again, but for one anchor that was never stopped.
func TestOneAnchorWithAPastVetoesOtherSetsThatHaveNone(t *testing.T) {
	v := surveyOf("ccccc", "ccccw")
	v.Version, v.evidence = 0, []*pb.NodeEvidence{{}, {}, {}}
	for _, r := range slices.Concat(v.sets[0].reports, v.sets[1].reports[:4]) {
		r.Nodes = nil
	}
	expect(t, "two of three founders", v, new(pb.Resume), "the anchors of n2 know that entry 100 is committed")
	v.sets[0].reports[0].Nodes = []*pb.AnchorState_Node{{Name: "n1", Claimed: incarnation}}
	expect(t, "one founder that has never run", v, new(pb.Resume), "111111111.")
}

func TestAFirstStartIsGivenToEverySetOrNone(t *testing.T) {
	unstarted := func(sets ...string) *survey {
		v := surveyOf(sets...)
		v.Version, v.evidence = 0, []*pb.NodeEvidence{{}, {}, nil}
		return v
	}
	p := must.Get(unstarted("eee", "eee").plan(new(pb.Resume)))
	must.Equal(t, p.FirstStart && strings.HasPrefix(p.Token, "first-start-"), true)
	expect(t, "a set that is not up", unstarted("eee", "ee-"), new(pb.Resume), "start a6")
	expect(t, "an anchor that may have a past", unstarted("eeee-"), new(pb.Resume), "--without a5")
	expect(t, "that anchor left out", unstarted("eeee-"), &pb.Resume{Without: []string{"a5"}}, "1111.")
	must.Equal(t, must.Get(unstarted("eeeew").plan(new(pb.Resume))).FirstStart, false)
	expect(t, "a set with a past", unstarted("eee", "ccc"), new(pb.Resume), "is empty")
	v := unstarted("eee")
	v.sets[0].reports[0].Peers = []*pb.AnchorReport_Peer{{Name: "a2"}, {Name: "a3", Problem: "it is refused"}}
	expect(t, "a firewall", v, new(pb.Resume), "a1 must reach a3")
	expect(t, "a firewall around one", v, &pb.Resume{Without: []string{"a3"}}, "00.")
	v = unstarted("eee")
	v.evidence[0].Incarnation = 1
	expect(t, "a node with a past", v, new(pb.Resume), "is empty")
	v = unstarted("eee")
	v.Settings.Development = true
	expect(t, "a development cluster", v, new(pb.Resume), "is empty")
}

func TestDisksOfLevel1NeedAnAdminAndCountAsCopiesAfterTheUpgrade(t *testing.T) {
	expect(t, "the upgrade", surveyOf("lll"), new(pb.Resume), "111")
	expect(t, "beside a later disk", surveyOf("llc"), new(pb.Resume), "a1, a2 is a copy")
	v := surveyOf("lll")
	v.Values = pb.FirstValues()
	expect(t, "under a later map", v, new(pb.Resume), "a1, a2, a3 is a copy")
	v = surveyOf("lll")
	v.sets[0].reports[0].Nodes, v.sets[0].reports[1].Nodes = nil, nil
	expect(t, "installed again", v, new(pb.Resume), "a1, a2 is empty")
}

// Every node is wiped. Of two sets, one anchor has a past, and each other is wiped, installed again or silent.
func TestNoWordStartsANewHistoryBesideAnAnchorWithAPast(t *testing.T) {
	mixes := []string{"w", "c", "a"}
	for range 7 {
		var longer []string
		for _, mix := range mixes {
			longer = append(longer, mix+"e", mix+"u", mix+"-")
		}
		mixes = longer
	}
	for _, mix := range mixes {
		for _, mix := range []string{mix, "-" + mix[1:]} { // The one with a past may be silent too.
			v := surveyOf(mix[:5], mix[5:])
			v.Version, v.evidence = 0, []*pb.NodeEvidence{{}, {}, {}}
			if p := must.Get(v.plan(&pb.Resume{Moved: true})); p.Token != "" {
				t.Fatalf("%s gets the word %s", mix, outcome(p))
			}
		}
	}
}

func TestMoreSharedHostsBehindThanTheBudgetNeedAFurtherConfirmation(t *testing.T) {
	const refusal = "--anchors-not-restored"
	for _, c := range []struct {
		anchors, without string
		behind           int // The first so many nodes are.
		apart            bool
		want             string
	}{
		{anchors: "ccc", behind: 1, want: "111"},
		{anchors: "ccc", behind: 2, want: "a1, a2 is behind"},
		{anchors: "ccc", behind: 3, want: refusal},
		{anchors: "ccc", behind: 3, apart: true, want: "111"},
		{anchors: "ccw", behind: 2, want: refusal},
		{anchors: "wcc", behind: 2, want: ".11"}, // A warm anchor remembers.
		{anchors: "cce", behind: 1, want: refusal},
		{anchors: "ecc", behind: 1, want: "111"}, // One host counts once.
		{anchors: "cc-", without: "a3", behind: 1, want: refusal},
		{anchors: "ccc", without: "a1", behind: 1, want: ".00"},
		{anchors: "ccccc", behind: 2, want: refusal},
		{anchors: "ccccc", without: "a1 a2", behind: 2, want: "..000"},
		{anchors: "www", behind: 3, want: "..."},
	} {
		v := surveyOf(c.anchors)
		for i, a := range v.Anchors {
			if a.Address = fmt.Sprintf("HOST-%d.:7401", i); c.apart {
				a.Address = "other-" + a.Address
			}
		}
		for i, n := range v.Nodes {
			if n.Address = fmt.Sprintf("host-%d:7400", i); i < c.behind {
				v.evidence[i].Logs[1] = &pb.NodeEvidence_Log{Shard: 1, Committed: lastIndex - 1, Last: lastIndex - 1}
			}
		}
		call := &pb.Resume{Without: strings.Fields(c.without)}
		expect(t, c, v, call, c.want)
		token := must.Get(v.plan(call)).Token
		call.AnchorsNotRestored = true
		if p := must.Get(v.plan(call)); len(p.Vetoes) > 0 || p.Token == token && token != "" {
			t.Errorf("%v: the confirmation gives the token %q and the vetoes %q", c, p.Token, p.Vetoes)
		}
	}
}

package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const day = 24 * time.Hour

// wrongClocks are a day ahead, a day behind, and in 1970.
var wrongClocks = []time.Duration{day, -day, time.Unix(60, 0).Sub(machine.Epoch)}

func (c *cluster) isNow(what string, date time.Time) {
	c.t.Helper()
	if off := date.Sub(machine.Epoch.Add(c.Now())); off.Abs() > patience {
		c.t.Fatalf("%s is off by %v", what, off)
	}
}

// tellsTimeThrough checks every date that a client gets through one node, and that IDs get their verdicts there.
func (c *cluster) tellsTimeThrough(s *server) {
	c.t.Helper()
	// Clients of every release and language mint their IDs from the Hello and the keys.
	r := c.connect(applianceID, s)
	c.isNow("the greeting of "+s.Name, time.UnixMilli(r.hello.GetTimeMs()))
	k := c.newClientOf([]string{s.Name}, applianceID, c.NewDisk("state"))
	defer k.process.Kill()
	k.Skew = -40 * 365 * day
	minted := get(k, k.NewID)
	c.isNow("a new ID", minted.Time())
	for _, id := range []ledgerlock.ID{minted, c.newID()} {
		v, _ := k.put("contents", withID(id)).wait()
		if v.Outcome != ledgerlock.Committed {
			c.t.Fatalf("a commit through %s ended %v", s.Name, v)
		}
		c.isNow("a receipt", v.Receipt.Time)
	}
	c.isNow("the time in the keys", time.UnixMilli(r.ask(readRequest()).GetKeys().GetTimeMs()))
	// The floor after a loss must be past every ID that has a verdict.
	must.Equal(c.t, r.ask(resolveRequest(proof.NewID(machine.Epoch.Add(c.Now()+time.Hour)))).GetStatus(), pb.Reply_INVALID)
}

func TestOneWrongClockSpoilsNoID(t *testing.T) {
	for _, skew := range wrongClocks {
		for i, role := range []string{"leader", "follower"} {
			t.Run(fmt.Sprint(role, " ", skew), func(t *testing.T) {
				c := newCluster(t)
				wrong := c.nodes[i]
				wrong.Skew = skew
				each([]*server{wrong, c.c}, c.tellsTimeThrough)

				wrong.restart()
				c.tellsTimeThrough(wrong)

				// Of two clocks, neither can tell which is wrong. The anchors' do.
				c.c.kill()
				c.a.restart()
				c.b.restart()
				each(c.nodes[:2], c.tellsTimeThrough)
			})
		}
	}
}

func TestWrongClockIsOutvotedWhenItsNodeStartsBeforeAllElse(t *testing.T) {
	c := newCluster(t)
	each(c.servers(), (*server).kill)
	c.a.Skew = day
	c.a.start()
	c.RunFor(time.Second)
	early := c.connect(applianceID, c.a)
	must.Equal(t, early.hello.GetTimeMs(), 0)
	k := c.newClientOf([]string{"a"}, applianceID, c.NewDisk("state"))
	minting := begin(k, k.NewID)
	c.RunFor(time.Second)
	must.Equal(t, minting.done, false)

	each(append(c.anchors[:3:3], c.b, c.c), (*server).start)
	c.isNow("the ID of a client that came early", must.Get(minting.wait()).Time())
	// The client may have learned the time from another node. Until its next survey this one tells none, and never a wrong one.
	for end := c.Now() + 4*moment; c.Now() < end; c.RunFor(moment / 10) {
		if told := c.connect(applianceID, c.a).hello.GetTimeMs(); told != 0 {
			c.isNow("the first greeting with a time", time.UnixMilli(told))
			break
		}
	}
	c.tellsTimeThrough(c.a)
}

func TestAnchorsOutvoteOnlyANodeWithoutPeers(t *testing.T) {
	c := newCluster(t)
	each(c.anchors, func(s *server) { s.Skew = day })
	each(c.nodes, (*server).restart)
	each(c.nodes, c.tellsTimeThrough)

	// The other two have no replica, and are down.
	c = newCluster(t, func(m *pb.ClusterMap) { m.Shards = control.Place(m.Nodes[:1], 1, 1) })
	c.b.kill()
	c.c.kill()
	c.a.Skew = day
	c.a.restart()
	c.tellsTimeThrough(c.a)
}

func TestNodesFollowWhenAllTheirClocksAreSet(t *testing.T) {
	c := newCluster(t)
	each(c.nodes, func(s *server) { s.Skew = -day })
	c.RunFor(time.Minute)
	each(c.nodes, func(s *server) { s.Skew = 0 })
	c.RunFor(time.Second)
	each(c.nodes, c.tellsTimeThrough)
}

func TestStatusNamesASkewedNode(t *testing.T) {
	c := newCluster(t)
	for skew, want := range map[time.Duration]string{day: "b: its clock is 24h0m0s ahead of", -time.Minute: "b: its clock is 1m0s behind", time.Second: "", 0: ""} {
		c.b.Skew = skew
		k := c.officer()
		status := get(k, k.Admin().Status)
		if got := strings.Join(status.Problems(), "\n"); !strings.HasPrefix(got, want) || (got == "") != (want == "") || strings.Contains(got, "\n") {
			t.Errorf("with a skew of %v, the problems are %q", skew, got)
		}
		must.Equal(t, status.Healthy(), true)
	}
}

func TestSlowLeaderHoldsNoRetentionBack(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Settings.HistoryRetentionMs, m.Settings.RetentionSetMs = time.Second.Milliseconds(), machine.Epoch.UnixMilli()
	})
	c.a.Skew = -day
	old, k := c.newID(), c.newClient()
	c.RunFor(5 * time.Second)
	get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
	must.Equal(t, c.send(applianceID, c.a, resolveRequest(old)).wait().GetStatus(), pb.Reply_TOO_OLD)
}

func TestOneWrongClockJudgesNoCertificate(t *testing.T) {
	for _, skew := range []time.Duration{day, -day} {
		c := newCluster(t)
		good, ended := applianceID, applianceID
		good.Expires, ended.Expires = machine.Epoch.Add(time.Hour), machine.Epoch.Add(-time.Hour)
		c.b.Skew = skew
		must.Equal(t, c.connect(ended, c.b).closed, true)
		c.b.restart()
		must.Equal(t, c.connect(good, c.b).ask(readRequest()).GetKeyGeneration() > 0, true)
	}
}

func TestOneFastClockGivesARestoreNoLaterDate(t *testing.T) {
	for round := range 12 { // The nodes race to give the date, and the fast one must win in some round.
		c, restore := backedUp(t)
		c.RunFor(time.Duration(round) * 37 * time.Millisecond)
		f := restore()
		f.nodes[round%3].Skew = day
		c.switchTo(f)
		committed, k := c.decide()
		if lead := committed[0].Time().Sub(machine.Epoch.Add(c.Now())); lead > 12*time.Minute {
			t.Errorf("the floor is %v ahead", lead)
		}
		c.switchTo(restore())
		c.hasLost(committed, k)
	}
}

func TestOneFastClockMovesNoFloorAfterALoss(t *testing.T) {
	c := newCluster(t, controlOnA)
	c.a.Skew = day
	c.lose()
	each([]*server{c.b, c.c}, (*server).start)
	k := c.newClient()
	if lead := c.ends(k.put("v2"), "v2").ID.Time().Sub(machine.Epoch.Add(c.Now())); lead > 12*time.Minute {
		t.Errorf("the floor is %v ahead", lead)
	}
}

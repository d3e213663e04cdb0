package scenario

import (
	"bytes"
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// feed is an admin who reads the cluster's records, and keeps only the cursor's text between calls.
type feed struct {
	*cluster
	query   admin.RecordQuery
	records []admin.Record
	gaps    []admin.Gap
}

// read takes at most so many pages, and returns how many records they had.
func (f *feed) read(pages int) (count int, err error) {
	f.asAdmin(func(ctx context.Context, client *admin.Client) {
		for page, failure := range client.Records(ctx, f.query) {
			if err = failure; err != nil {
				return
			}
			for _, gap := range page.Gaps {
				if f.gaps = append(f.gaps, gap); gap.Cause == admin.Rewind {
					f.records = slices.DeleteFunc(f.records, func(r admin.Record) bool { return page.Covers(r.Object) && r.Index >= gap.First })
				}
			}
			f.records, count = append(f.records, page.Records...), count+len(page.Records)
			must.Do(f.query.After.UnmarshalText(must.Get(page.Cursor.MarshalText())))
			if pages--; pages == 0 {
				return
			}
		}
	})
	return count, err
}

func (f *feed) catchUp() int { return must.Get(f.read(math.MaxInt)) }

func (c *cluster) asAdmin(call func(context.Context, *admin.Client)) {
	c.NewMachine("desk").Do(adminID, 2*patience, func(p *machine.Process) {
		ctx, cancel := p.WithTimeout(patience)
		defer cancel()
		pool := link.New(p, p, []string{c.a.Name, c.b.Name}, proof.NewVerifier(c.issuer.CA))
		defer pool.Close()
		call(ctx, admin.On(p, c.issuer.CA.Cluster, pool, nil))
	})
}

func (f *feed) causes() string {
	var causes []string
	for _, gap := range f.gaps {
		causes = append(causes, string(gap.Cause))
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(causes))), " ")
}

// reaches checks that the feed has each site's versions once and in order, up to its head.
func (f *feed) reaches(heads []ledgerlock.Verdict) {
	f.t.Helper()
	chains := map[string]ledgerlock.Head{}
	for _, r := range f.records {
		if r.Kind == admin.Receipt {
			must.Equal(f.t, r.Previous, chains[r.Object].Hash)
			chains[r.Object] = r.Head
		}
	}
	for _, v := range heads {
		must.Equal(f.t, chains[v.Object], v.Receipt.Head())
	}
}

func TestACursorGoesOnAcrossRestartsAndSplits(t *testing.T) {
	c := newSites(t)
	current, behind := &feed{cluster: c.cluster}, &feed{cluster: c.cluster}
	must.Equal(t, current.catchUp(), 30)
	must.Equal(t, behind.catchUp(), 30)
	for _, change := range []func(){c.a.restart, func() { c.beginSplit() }, func() { c.change(&pb.MapChange{Split: 2}) }} {
		c.putAll()
		change()
		must.Get(current.read(1))
		c.RunFor(time.Minute)
		c.putAll()
		current.catchUp()
		current.reaches(c.verdicts)
		must.Equal(t, current.catchUp(), 0)
	}
	must.Equal(t, behind.catchUp(), 180)
	behind.reaches(c.verdicts)
	must.Equal(t, current.causes()+behind.causes(), "")
}

func TestAQueryChoosesAmongTheRecords(t *testing.T) {
	c := newSites(t)
	var end admin.Cursor
	c.asAdmin(func(ctx context.Context, client *admin.Client) { end = must.Get(client.EndOfRecords(ctx)) })
	r := c.openRivals(17)
	c.ends(r.first.commit(r.fenced, "fenced out"), "closed fenced")
	c.ends(r.second.commit(r.holder, "next"), "v2")
	c.ends(c.beginPut(r.first, 3), "v2")
	for _, test := range []struct {
		query admin.RecordQuery
		want  string
	}{
		{admin.RecordQuery{After: end}, "fence17 fence17 closure17 receipt17 receipt03 "},
		{admin.RecordQuery{After: end, VersionsOnly: true}, "receipt17 receipt03 "},
		{admin.RecordQuery{Prefix: site(3)}, "receipt03 receipt03 "},
	} {
		f, got := &feed{cluster: c.cluster, query: test.query}, ""
		f.catchUp()
		for _, r := range f.records {
			got += string(r.Kind) + strings.TrimPrefix(r.Object, object) + " "
			must.Equal(t, len(r.Request), 0)
		}
		must.Equal(t, got, test.want)
	}
}

func TestOnlyAnAdminReadsRecordsAndOnlyFromAPositionThatExists(t *testing.T) {
	c := newSites(t)
	status := func(who pki.Identity, from *pb.RecordsPosition) pb.Reply_Status {
		return c.send(who, c.b, &pb.Request{Object: object, Call: &pb.Request_ReadRecords{ReadRecords: &pb.ReadRecords{From: from, Prefix: []byte(object)}}}).wait().Status
	}
	must.Equal(t, status(adminID, new(pb.RecordsPosition)), pb.Reply_OK)
	must.Equal(t, status(pki.Identity{Role: pki.Archiver, Name: "archiver"}, new(pb.RecordsPosition)), pb.Reply_OK)
	must.Equal(t, status(applianceID, new(pb.RecordsPosition)), pb.Reply_DENIED)
	must.Equal(t, status(pki.Identity{Role: pki.Operator, Name: "operator"}, new(pb.RecordsPosition)), pb.Reply_DENIED)
	for _, from := range []*pb.RecordsPosition{nil, {First: 1}} {
		must.Equal(t, status(adminID, from), pb.Reply_INVALID)
	}
	for _, from := range []*pb.RecordsPosition{{Next: 1 << 40}, {Next: math.MaxUint64}, {Epoch: 1}, {Next: 1, Bookmark: []byte("forged")}} {
		must.Equal(t, status(adminID, from), pb.Reply_DIVERGED)
	}
}

func TestPagesOfRequestsSayWhichAreDamagedOrDropped(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(30, 100<<10)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	f := &feed{cluster: c, query: admin.RecordQuery{VersionsOnly: true, Requests: true}}
	must.Equal(t, must.Get(f.read(1)) <= 12, true)
	f.catchUp()
	must.Equal(t, len(f.records) >= len(pieces), true)
	for i, piece := range pieces {
		must.Equal(t, f.records[i].RequestDamaged, i == 3)
		must.Equal(t, bytes.Contains(f.records[i].Request, piece), i != 3)
	}
	c.retainContents(time.Second)
	c.RunFor(2 * time.Minute)
	f.query.After, f.records = admin.Cursor{}, nil
	f.catchUp()
	for i, r := range f.records {
		must.Equal(t, r.RequestDropped, i < len(f.records)-1)
	}
}

func TestAReaderThatFallsBehindAHistoryRetentionIsTold(t *testing.T) {
	c := newSites(t)
	current, behind := &feed{cluster: c.cluster}, &feed{cluster: c.cluster}
	behind.catchUp()
	c.asAdmin(func(ctx context.Context, client *admin.Client) {
		must.Get(client.SetRetention(ctx, func(r *admin.Retention) { r.History = time.Minute }))
	})
	for range 6 {
		c.putAll()
		current.catchUp()
		c.RunFor(30 * time.Second)
	}
	current.reaches(c.verdicts)
	must.Equal(t, current.causes(), "")
	must.Equal(t, behind.catchUp() < 180, true)
	must.Equal(t, behind.causes(), "dropped")
}

func TestAReaderIsToldOfALossAndGoesBackToIt(t *testing.T) {
	c := newSites(t)
	behind, ahead := &feed{cluster: c.cluster}, &feed{cluster: c.cluster}
	behind.catchUp()
	c.putAll()
	d, kept := c.newDesk(), slices.Clone(c.verdicts)
	b := d.backUp(false)
	c.putAll()
	ahead.catchUp()
	split := &feed{cluster: c.cluster}
	c.beginSplit()
	c.RunFor(time.Minute)
	split.catchUp()
	c.switchTo(c.writeFolders(d, b))
	c.verdicts = kept
	c.putAll()
	c.putAll()
	must.Equal(t, behind.catchUp(), 90)
	must.Equal(t, ahead.catchUp(), 60)
	split.catchUp()
	for _, f := range []*feed{behind, ahead, split} {
		f.reaches(c.verdicts)
	}
	must.Equal(t, behind.causes()+", "+ahead.causes()+", "+split.causes(), "loss, loss rewind, loss rewind")
}

func TestAReaderIsToldOfAHole(t *testing.T) {
	c := newChronicle(t)
	c.leaveOnlyA(c.all[7])
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	f := &feed{cluster: c.cluster, query: admin.RecordQuery{VersionsOnly: true}}
	versions := f.catchUp()
	must.Equal(t, f.causes(), "hole loss missing")
	for _, gap := range f.gaps {
		if gap.Cause == admin.Missing {
			versions += int(gap.Last - gap.First + 1)
		}
	}
	must.Equal(t, versions, 30)
}

package scenario

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnArchiveGivesEveryVerdictAgain(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.Failures = 20
	a := v.follow(keepAll)
	for _, change := range []func(){
		func() { c.rotate(false) }, c.a.restart, c.beginSplit, func() { a.Kill(); c.put(1); c.rotate(true); a = v.follow(keepAll) },
	} {
		change()
		for range 10 {
			c.put(0, 1, 2, 3, 4, 5)
			c.RunFor(time.Second)
		}
	}
	c.RunFor(patience)
	a.Kill()
	lost := c.ends(c.beginPut(c.newClient(), 20), "v2")
	must.Equal(t, v.bases(), "0/1")
	c.restoreFrom(v.read())
	must.Equal(t, len(c.layout.Shards), 3)
	c.lacksExactly(nil)
	k := c.newClient()
	again := begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Resolve(ctx, lost.Object, lost.ID) })
	must.Equal(t, errors.Is(c.ends(again, "unknown").Cause, ledgerlock.ErrTooOld), true)

	v.Failures = 0
	v.follow(keepAll)
	c.put(20)
	c.RunFor(shortLag)
	must.Equal(t, len(strings.Fields(v.bases())), 2)
	c.restoreFrom(v.read())
	c.lacksExactly(nil)
}

func TestAnArchiveThatEndsInsideASplitGoesOnFromTheParent(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	a := v.follow(keepAll)
	a.Kill()
	c.beginSplit()
	c.RunFor(time.Minute)
	// The child has more than a slow store takes in one round, so the parent's cut comes first.
	inChild := slices.IndexFunc(c.verdicts, func(v ledgerlock.Verdict) bool { return proof.Locate(v.Object+"big") > 1<<63 })
	k := c.newClient()
	for range 16 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, site(inChild)+"big", make([]byte, 1000<<10))
		})
	}
	c.put(slices.IndexFunc(c.verdicts, func(v ledgerlock.Verdict) bool { return proof.Locate(v.Object) < 1<<63 }))
	before := len(v.names())
	v.Delay = 4 * time.Second
	a = v.follow(smallPages)
	c.RunFor(2 * time.Minute)
	a.Kill()
	u := must.Get(v.readAt(v.names()[before]))
	must.Equal(t, u.Backup.Parts[1].Source.GetId(), 1)
	c.restoreFrom(u)
	c.lacksExactly(nil)
}

func TestASecondFollowerStandsByAndTakesOver(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	both := []*archiver{v.follow(keepAll), v.follow(keepAll)}
	work := func() {
		for range 60 {
			c.put(0)
			c.RunFor(time.Second / 4)
			must.Equal(t, both[0].Status().Lag < 5*time.Second, true)
		}
	}
	if work(); both[1].Status().StandingBy {
		slices.Reverse(both)
	}
	must.Equal(t, both[0].Status().StandingBy && !both[1].Status().StandingBy, true)
	both[1].Kill()
	work()
	c.RunFor(shortLag)
	must.Equal(t, len(v.names()) < 40, true) // That is about one a second.
	c.restoreFrom(v.read())
	c.lacksExactly(nil)
}

func TestAFollowerOutlastsItsStoreAndARetentionOfContents(t *testing.T) {
	for _, outage := range []func(*vault){func(v *vault) { v.Away = true }, func(v *vault) { v.Silent = true }} {
		c := newChronicle(t)
		c.retainContents(time.Second)
		v := c.newVault()
		a := v.follow(keepAll)
		outage(v)
		for range 4 {
			c.putAll()
			c.RunFor(time.Minute)
		}
		must.Equal(t, a.Status().Lag >= 4*time.Minute, true)
		v.Away, v.Silent = false, false
		must.Equal(t, c.RunUntil(5*time.Minute, func() bool { return a.Status().Lag < shortLag }), true)
		must.Equal(t, a.Status().MissedContents >= 30, true)
		must.Equal(t, v.bases(), "0/1")
		c.restoreFrom(v.read())
		c.hasHeads()
	}
}

func (c *sites) hasHeads() {
	k := c.newClient()
	for i, v := range c.verdicts {
		value := get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, site(i)) })
		must.Equal(c.t, value.Head(), v.Receipt.Head())
	}
}

func TestAFollowerThatFallsBehindTheHistoryMakesANewBase(t *testing.T) {
	c := newSites(t)
	c.asAdmin(func(ctx context.Context, client *admin.Client) {
		must.Get(client.SetRetention(ctx, func(r *admin.Retention) { r.History = time.Minute }))
	})
	v := c.newVault()
	v.follow(keepAll)
	for _, away := range []bool{false, true} {
		for v.Away = away; c.verdicts[0].Receipt.Version%8 != 0; c.RunFor(30 * time.Second) {
			c.putAll()
		}
		c.putAll()
		must.Equal(t, v.bases(), "0/1")
	}
	v.Away = false
	c.RunFor(time.Minute)
	must.Equal(t, v.bases(), "0/1 0/2")
	c.restoreFrom(v.read())
	c.hasHeads()
}

func TestAfterAChangeOfRootKeyNothingInTheArchiveNeedsTheOldOne(t *testing.T) {
	c := newChronicle(t, withShards(4))
	v := c.newVault()
	v.follow(archive.Config{Keep: 5 * time.Minute})
	c.rotate(false)
	c.put(0, 1, 2)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	must.Do(c.useRoot(newRoot))
	c.put(3, 4, 5)
	c.RunFor(4 * time.Minute)
	must.Equal(t, v.bases(), "0/1 0/2")
	c.RunFor(5 * time.Minute)
	must.Equal(t, v.bases(), "0/2")
	for _, name := range v.names() {
		must.Equal(t, bytes.Contains(v.decompressed(name), []byte(oldRoot.ID())), false)
	}
	c.restoreFrom(v.read())
	each(c.nodes, func(s *server) { s.roots = s.roots[:0]; s.roots = append(s.roots, newRoot); s.restart() })
	c.lacksExactly(nil)
}

// Here the follower runs on, and makes a third base. The first must stay until that has been there for the time to keep.
func TestASoundBaseStaysUntilADamagedOnesSuccessorIsOldEnough(t *testing.T) {
	const keep = 2 * time.Minute
	v, a, name := newVaultWithDamagedSecondBase(t, archive.Config{Keep: keep, NewBase: true})
	c := v.cluster
	lastWithoutThird := c.Now()
	for end := c.Now() + 5*time.Minute; c.Now() < end; c.RunFor(time.Second) {
		bases := v.bases()
		if !strings.Contains(bases, "0/3") {
			lastWithoutThird = c.Now()
		}
		if !strings.HasPrefix(bases, "0/1 0/2") && c.Now()-lastWithoutThird < keep {
			t.Fatalf("only the bases %s are left", bases)
		}
	}
	must.Equal(t, strings.Contains(a.log.String(), name), true)
}

// newVaultWithDamagedSecondBase also returns the follower, and the name of the damaged annex.
func newVaultWithDamagedSecondBase(t *testing.T, config archive.Config) (*vault, *archiver, string) {
	c := newCluster(t)
	c.commitSealed(16, 1000<<10)
	v := c.newVault()
	v.follow(keepAll).Kill()
	a := v.follow(config)
	c.RunFor(patience)
	name := v.annexes("base-000002")[1]
	data := v.object(name)
	data[len(data)-1]++
	v.replace(name, data)
	return v, a, name
}

// The damaged base has no successor, since the store is full, or one that has not been ready for long enough.
func TestNoBaseIsDroppedForOneThatIsDamaged(t *testing.T) {
	for _, full := range []bool{true, false} {
		config := archive.Config{Keep: 2 * time.Minute, NewBase: true}
		v, a, name := newVaultWithDamagedSecondBase(t, config)
		c := v.cluster
		if v.Full = full; full {
			c.RunFor(5 * time.Minute)
		} else {
			a.Kill()
			c.RunFor(4 * time.Minute)
			a = v.follow(config)
			c.RunFor(time.Minute)
		}
		must.Equal(t, strings.HasPrefix(v.bases(), "0/1 0/2"), true)
		must.Equal(t, strings.Contains(a.log.String(), name), true)
	}
}

func TestAFollowerReplacesABaseThatHasLostASegment(t *testing.T) {
	for _, lost := range [][2]int{{0, 1}, {1, 2}, {0, 3}} {
		c := newChronicle(t)
		v := c.newVault()
		v.follow(archive.Config{Keep: time.Minute})
		for range 2 {
			c.put(0)
			c.RunFor(patience)
		}
		for _, name := range v.names()[lost[0]:lost[1]] {
			v.replace(name, nil)
		}
		c.RunFor(2*patience + time.Duration(lost[0])*time.Minute)
		must.Equal(t, strings.Contains(v.read().Name, "base-000002"), true)
	}
}

func TestEverySegmentThatIsMissingAlteredOrMisplacedIsFound(t *testing.T) {
	c := newChronicle(t, withShards(4))
	v, twin := c.newVault(), c.newVault()
	followers := []*archiver{v.follow(keepAll), twin.follow(keepAll)}
	for i := range 4 {
		c.put(i)
		c.RunFor(shortLag)
	}
	followers[0].Kill()
	followers[1].Kill()
	names := v.names()
	for i, name := range names {
		sound := v.object(name)
		unsound := [][]byte{{}, sound[:len(sound)-1], append(bytes.Clone(sound), 0), v.object(names[(i+1)%len(names)]), twin.object(name)}
		for at := 0; at < len(sound); at += 1 + at/8 {
			altered := bytes.Clone(sound)
			altered[at] ^= 1 << (at % 8)
			unsound = append(unsound, altered)
		}
		if i < len(names)-1 {
			unsound = append(unsound, nil)
		}
		for n, data := range unsound {
			v.replace(name, data)
			_, err := v.readAt("")
			damage, found := errors.AsType[*archive.DamagedError](err)
			if !found {
				t.Fatalf("change %d of %s gives %v", n, name, err)
			} else if i > 0 {
				must.Equal(t, damage.Segment+" after "+damage.LastSound, name+" after "+names[i-1])
			}
		}
		v.replace(name, sound)
		must.Get(v.readAt(name))
	}
}

func TestRemovingTheNewestBaseIsNoticed(t *testing.T) {
	v := newCluster(t).newVault()
	v.follow(keepAll).Kill()
	a := v.follow(archive.Config{Keep: time.Hour, NewBase: true})
	v.cluster.RunFor(patience)
	a.Kill()
	for _, name := range v.names() {
		if strings.Contains(name, "base-000002") {
			v.replace(name, nil)
		}
	}
	_, err := v.readAt("")
	must.Equal(t, errors.As(err, new(*archive.DamagedError)), true)
}

func TestAnArchiveThatLacksARevocationHasNoLaterRecordOrDate(t *testing.T) {
	c := newChronicle(t, withGateway)
	v := c.newVault()
	a := v.follow(keepAll)
	c.put(0)
	c.RunFor(shortLag)
	resume := a.Pause()
	must.Get(c.officer().revoke("thief").wait())
	revoked := c.Now()
	c.nodes[3].kill() // It is the control group.
	c.put(1)
	resume()
	c.RunFor(patience)
	var last bool
	for _, name := range v.names() {
		u := must.Get(v.readAt(name))
		last = slices.ContainsFunc(u.access, func(change []byte) bool { return bytes.Contains(change, []byte("thief")) })
		must.Equal(t, u.wholeUntil() < revoked, true)
		must.Equal(t, last || u.Backup.Parts[0].Log.LastIndex < c.verdicts[1].Receipt.Index, true)
	}
	must.Equal(t, last && v.read().Backup.Parts[0].Log.LastIndex >= c.verdicts[1].Receipt.Index, true)
	c.nodes[3].start()
	c.RunFor(2 * time.Minute)
	must.Equal(t, v.read().wholeUntil() > revoked, true)
}

func TestArchivingAnIdleClusterAddsNoEntryAndOneSegmentAMinute(t *testing.T) {
	c := newCluster(t, withShards(40))
	v := c.newVault()
	a := v.follow(keepAll)
	c.RunFor(patience)
	applied := c.a.replica().Applied
	c.RunFor(45 * time.Second)
	must.Equal(t, c.a.replica().Applied, applied)
	must.Equal(t, a.Status().Lag < shortLag, true)
	before := len(v.names())
	c.RunFor(3 * time.Minute)
	must.Equal(t, len(v.names())-before, 3)
	must.Equal(t, c.Now()-v.read().wholeUntil() < 62*time.Second, true)
}

func TestAShardThatIsDownHoldsUpNoOtherAndShowsInTheLag(t *testing.T) {
	c := newChronicle(t, withShards(2), func(m *pb.ClusterMap) { m.Shards[2].Members = []*pb.Member{m.Shards[2].MemberOn(3)} })
	v := c.newVault()
	a := v.follow(keepAll)
	c.c.kill()
	down := c.Now()
	c.RunFor(time.Minute)
	i := slices.IndexFunc(c.verdicts, func(v ledgerlock.Verdict) bool { return v.Receipt.Shard == 1 })
	c.put(i)
	c.RunFor(2 * shortLag)
	u := v.read()
	must.Equal(t, u.Backup.Parts[0].Log.LastIndex >= c.verdicts[i].Receipt.Index, true)
	must.Equal(t, u.wholeUntil() <= down && a.Status().Lag >= time.Minute, true)
	c.c.start()
	c.RunFor(patience)
	must.Equal(t, a.Status().Lag < shortLag, true)
}

func TestManyShardsThatAreDownLeaveRoomForTheOthers(t *testing.T) {
	c := newCluster(t, withShards(100), func(m *pb.ClusterMap) {
		for _, s := range m.Shards[1:] {
			if at := proof.Locate(object); at < s.First || at > s.Last {
				s.Members = []*pb.Member{s.MemberOn(1)}
			}
		}
	})
	v := c.newVault()
	v.follow(keepAll)
	c.a.kill()
	c.RunFor(3 * patience)
	for version := range 20 {
		committed := c.ends(c.newClient().put("next"), fmt.Sprint("v", version+1))
		c.RunFor(shortLag)
		must.Equal(t, v.read().Backup.Parts[committed.Receipt.Shard-1].Log.LastIndex >= committed.Receipt.Index, true)
	}
}

func TestAnAcceptedLossStartsAnotherPrefix(t *testing.T) {
	c := newCluster(t, controlOnA)
	v := c.newVault()
	v.follow(keepAll)
	c.lose()
	c.fill(2, 3)
	c.RunFor(patience)
	must.Equal(t, v.bases(), "0/1 1/1")
	c.restoreFrom(v.read())
	c.holds(3)
}

func TestARollbackForksNoArchive(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	v, restoreAll := c.newVault(), c.saveForFalseWord()
	a := v.follow(keepAll)
	kept := c.ends(c.newClient().put("kept"), "v2")
	c.RunFor(shortLag)
	a.Kill()
	restoreAll()
	c.fill(2, 20)
	a = v.follow(archive.Config{Keep: time.Second, NewBase: true})
	c.RunFor(time.Minute)
	must.Equal(t, strings.Contains(a.log.String(), "rolled back") && a.Status().Lag > time.Minute, true)
	c.restoreFrom(v.read())
	must.Equal(t, must.Get(c.newClient().head()), kept.Receipt.Head())
}

func TestAnArchiveKeepsMissingVersionsAndDamagedContentsAsTheyAre(t *testing.T) {
	c := newChronicle(t)
	c.put(7, 8)
	c.leaveOnlyA(c.all[7])
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	pieces := c.sealedVersions(5, 100<<10)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	f := &feed{cluster: c.cluster}
	f.catchUp()
	var missing []store.MissingVersions
	for _, gap := range f.gaps {
		missing = append(missing, store.MissingVersions{Object: gap.Object, First: proof.Version(gap.First), Last: proof.Version(gap.Last)})
	}
	v := c.newVault()
	v.follow(keepAll)
	c.RunFor(time.Minute)
	u := v.read()
	must.Equal(t, u.Backup.Parts[0].HasMissing, true)
	must.Equal(t, slices.ContainsFunc(u.rows[0], func(row *pb.Transfer_Row) bool { _, lost := store.Lost(row); return lost }), true)
	census := c.restoreFrom(u)[0]
	must.Equal(t, fmt.Sprint(census.Missing), fmt.Sprint(slices.DeleteFunc(slices.Clone(missing), func(m store.MissingVersions) bool { return m.Object == "" })))
	must.Equal(t, fmt.Sprint(census.Lost, " of ", census.Gaps[0].Object), "1 of "+object)
	must.Equal(t, census.Objects, len(c.verdicts)+1)
	lacking := c.lacksExactly(missing)
	must.Equal(t, lacking > 0, true)
	must.Equal(t, census.Receipts, len(c.all)-lacking+len(pieces))
}

func TestOnlyAnArchiverOrAnAdminReadsTheControlGroupsPages(t *testing.T) {
	c := newCluster(t)
	status := func(who pki.Identity) pb.Reply_Status {
		return c.send(who, c.b, &pb.Request{Call: &pb.Request_ReadControl{ReadControl: new(pb.ReadControl)}}).wait().Status
	}
	must.Equal(t, status(adminID), pb.Reply_OK)
	must.Equal(t, status(applianceID), pb.Reply_DENIED)
	must.Equal(t, status(pki.Identity{Role: pki.Operator, Name: "operator"}), pb.Reply_DENIED)
	a := c.newVault().follow(keepAll)
	must.Get(c.officer().revoke(followerID.Name).wait())
	c.RunFor(patience)
	must.Equal(t, errors.Is(a.err, ledgerlock.ErrDenied), true)
}

func TestANodeThatLacksARevocationGivesTheRevokedArchiverNoLaterMap(t *testing.T) {
	for _, past := range []string{"down meanwhile", "lost its access log"} {
		t.Run(past, func(t *testing.T) {
			c := newCluster(t, withGateway)
			e := c.nodes[4]
			if past == "down meanwhile" {
				e.kill()
			}
			c.revokeMany()
			must.Get(c.officer().revoke(followerID.Name).wait())
			revokedIn := c.currentMap().Version
			if past != "down meanwhile" {
				e.kill()
				e.disk.Delete(accesslog.FileName)
			}
			c.keepMapsFrom(e)
			e.start()
			c.RunFor(patience)
			for _, confirm := range []bool{false, true} {
				ask := func(who pki.Identity) *pb.ControlPage {
					call, page := &pb.ReadControl{AccessAfter: math.MaxUint64, Confirm: confirm}, new(pb.ControlPage)
					must.Do(page.UnmarshalVT(c.send(who, e, &pb.Request{Call: &pb.Request_ReadControl{ReadControl: call}}).wait().GetRecordPage()))
					return page
				}
				must.Equal(t, ask(followerID).Map.GetVersion() < revokedIn, true)
				must.Equal(t, ask(adminID).Map != nil, true)
			}
		})
	}
}

func TestAnArchiveShutsThePreviousReleaseOutOnceTheUpgradeIsFinished(t *testing.T) {
	c := newCluster(t, atPreviousLevel)
	v := c.newVault()
	v.follow(keepAll)
	lastHeading := func(version int) string {
		c.fill(version, version)
		c.RunFor(2 * shortLag)
		file := must.Get(v.store.Open(t.Context(), v.read().Name))
		defer file.Close()
		return must.Get(bufio.NewReader(file).ReadString('\n'))
	}
	must.Equal(t, lastHeading(1), "ledgerlock archive 2\n")
	must.Do(c.useLevel())
	must.Equal(t, lastHeading(2), "ledgerlock archive 3\n")
}

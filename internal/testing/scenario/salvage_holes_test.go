package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// chronicle is sites whose every verdict is remembered.
type chronicle struct {
	*sites
	all []ledgerlock.Verdict
}

func newChronicle(t *testing.T, options ...func(*pb.ClusterMap)) *chronicle {
	c := &chronicle{sites: newSites(t, options...)}
	c.all = slices.Clone(c.verdicts)
	return c
}

// put gives some sites their next versions, in that order.
func (c *chronicle) put(sites ...int) {
	c.t.Helper()
	k := c.newClient()
	for _, i := range sites {
		c.verdicts[i] = c.ends(c.beginPut(k, i), fmt.Sprint("v", c.verdicts[i].Receipt.Version+1))
		c.all = append(c.all, c.verdicts[i])
	}
	k.process.Kill()
}

// leaveOnlyA stops every machine, damages the records of some verdicts on node a, and starts that node.
func (c *chronicle) leaveOnlyA(damaged ...ledgerlock.Verdict) {
	c.stopWithShortLogs()
	for _, v := range damaged {
		c.a.rotInStore(inRecord(v.Receipt))
	}
	c.a.start()
}

func isAmong(missing []store.MissingVersions, v ledgerlock.Verdict) bool {
	return slices.ContainsFunc(missing, func(m store.MissingVersions) bool {
		return m.Object == v.Object && m.First <= v.Receipt.Version && v.Receipt.Version <= m.Last
	})
}

// lacksExactly checks every head, and that each verdict is given again unless it is among the missing. It counts those.
func (c *chronicle) lacksExactly(missing []store.MissingVersions) (count int) {
	c.t.Helper()
	k := c.newClient()
	defer k.process.Kill()
	for i, v := range c.verdicts {
		must.Equal(c.t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) }), v.Receipt.Head())
	}
	for _, v := range c.all {
		again, _ := begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Resolve(ctx, v.Object, v.ID) }).wait()
		value, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) {
			return k.GetVersion(ctx, v.Object, v.Receipt.Version)
		}).wait()
		if isAmong(missing, v) {
			count++
			must.Equal(c.t, errors.Is(again.Cause, ledgerlock.ErrTooOld) && errors.Is(err, ledgerlock.ErrDamaged), true)
			continue
		}
		must.Do(err)
		must.Equal(c.t, string(value.Contents), v.Object)
		must.Equal(c.t, again.Receipt.Head() == v.Receipt.Head() && again.Receipt.Time.Equal(v.Receipt.Time), true)
	}
	return count
}

// auditFinds returns what an audit of all sites finds.
func (c *chronicle) auditFinds() (found []store.MissingVersions) {
	k, plan := c.newClient(), ledgerlock.Audit{}
	for i := range c.verdicts {
		plan.Objects = append(plan.Objects, site(i))
	}
	plan.Each = func(f ledgerlock.Finding) {
		must.Equal(c.t, strings.Contains(f.Problem, "damaged in every copy"), true)
		found = append(found, store.MissingVersions{Object: f.Object, First: f.Version})
	}
	get(k, func(ctx context.Context) (ledgerlock.AuditCounts, error) { return k.Audit(ctx, plan) })
	return found
}

func TestASalvageGoesPastRecordsThatNoStoreCanRead(t *testing.T) {
	for name, damaged := range map[string][]int{"first": {0}, "last": {59}, "a head's and an earlier one": {7, 47}, "two that are near": {17, 22}} {
		t.Run(name, func(t *testing.T) {
			c := newChronicle(t)
			c.rotate(false)
			for i := range c.verdicts {
				c.put(i)
			}
			var verdicts []ledgerlock.Verdict
			for _, i := range damaged {
				verdicts = append(verdicts, c.all[i])
			}
			c.leaveOnlyA(verdicts...)
			d := c.newDesk()
			b := d.backUp(true)
			missing := d.census(b).Missing
			must.Equal(t, len(b.Parts[0].Holes), len(damaged))
			c.switchTo(c.writeFolders(d, b))
			count := c.lacksExactly(missing)
			must.Equal(t, len(damaged) <= count && count <= 2*len(damaged), true) // A block has up to two receipts.
			must.Equal(t, len(c.auditFinds()), len(missing))

			for i := range c.verdicts {
				c.put(i)
			}
			c.b.restore(c.empty())
			c.change(&pb.MapChange{Split: c.change(nil).Shards[1].Id})
			c.RunFor(time.Minute)
			must.Equal(t, c.lacksExactly(missing), count)
		})
	}
}

// The versions between two milestones are found by walking back from the later one.
func TestEveryVersionAroundALongHoleCanBeRead(t *testing.T) {
	c := newChronicle(t)
	c.put(slices.Repeat([]int{3}, 69)...)
	history := slices.DeleteFunc(slices.Clone(c.all), func(v ledgerlock.Verdict) bool { return v.Object != site(3) })
	c.leaveOnlyA(history[10:36]...)
	d := c.newDesk()
	b := d.backUp(true)
	missing := d.census(b).Missing
	must.Equal(t, len(missing), 1)
	c.switchTo(c.writeFolders(d, b))
	count := c.lacksExactly(missing)
	must.Equal(t, 26 <= count && count <= 28, true)

	k := c.newClient()
	note := func(seen *int, err error) {
		if gap, ok := errors.AsType[*ledgerlock.MissingError](err); ok {
			must.Equal(t, store.MissingVersions{Object: gap.Object, First: gap.First, Last: gap.Last}, missing[0])
			*seen += count
			return
		}
		must.Do(err)
		*seen++
	}
	must.Equal(t, get(k, func(ctx context.Context) (seen int, _ error) {
		for _, err := range k.History(ctx, site(3), 1) {
			note(&seen, err)
		}
		return seen, nil
	}), len(history))
	must.Equal(t, get(k, func(ctx context.Context) (seen int, _ error) {
		for value, err := range k.Watch(ctx, site(3), ledgerlock.Head{}) {
			if note(&seen, err); err == nil && int(value.Head().Version) == len(history) {
				break
			}
		}
		return seen, nil
	}), len(history))

	later := c.newDesk()
	again := later.backUp(false)
	must.Equal(t, again.Parts[0].HasMissing && len(again.Parts[0].Holes) == 0 && slices.Equal(later.census(again).Missing, missing), true)
}

// Each client has proof of a missing version: the last of its run, whose hash the next receipt has, or one before that.
func TestAProofOfAMissingVersionHaltsNothing(t *testing.T) {
	c := newChronicle(t)
	var witnesses []*client
	for version := range 8 {
		k := c.newClient()
		c.verdicts[3] = c.ends(c.beginPut(k, 3), fmt.Sprint("v", version+2))
		c.all, witnesses = append(c.all, c.verdicts[3]), append(witnesses, k)
	}
	c.leaveOnlyA(c.all[31:35]...)
	d := c.newDesk()
	b := d.backUp(true)
	missing := d.census(b).Missing[0]
	c.switchTo(c.writeFolders(d, b))
	for i, k := range witnesses {
		_, err := begin(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(3)) }).wait()
		version := ledgerlock.Version(i + 2)
		if loss, lost := errors.AsType[*ledgerlock.LossError](err); missing.First <= version && version < missing.Last {
			must.Equal(t, lost && loss.Uncertain, true)
		} else {
			must.Do(err)
		}
	}
}

// A retry whose receipt is missing would be closed if its entry were applied again, though it has committed.
func TestTheLogAfterAHoleEndsBeforeARetryOfAMissingReceipt(t *testing.T) {
	for name, retried := range map[string]int{"a receipt that is left": 5, "a missing one": 17} {
		t.Run(name, func(t *testing.T) {
			c := newChronicle(t)
			each(c.nodes, (*server).restart)
			c.RunFor(patience)
			each(c.nodes, (*server).stopCheckpoints)
			c.put(3)
			k := c.newClient()
			c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
				return k.Resolve(ctx, site(retried), c.all[retried].ID)
			}), "v1")
			before := *c.sites
			before.verdicts = slices.Clone(c.verdicts)
			c.put(4)
			c.recordCommits()
			each(c.servers(), (*server).kill)
			c.a.tableErr.Store(nil)
			c.a.rotInStore(inRecord(c.all[17].Receipt))
			c.a.start()
			d := c.newDesk()
			b := d.backUp(true)
			must.Equal(t, namesGap(b.Parts[0], "its log from entry"), retried == 17)
			if retried == 17 {
				c.verdicts, c.all = before.verdicts, c.all[:len(c.all)-1]
			}
			c.switchTo(c.writeFolders(d, b))
			c.lacksExactly(d.census(b).Missing)
		})
	}
}

// Node b's older store has the first damaged record, and lacks the second.
func TestAHoleIsOnlyWhatNoCopyHas(t *testing.T) {
	c := newChronicle(t)
	older := c.b.save()
	c.put(1, 2, 3, 4, 5, 6, 7, 8, 9)
	c.leaveOnlyA(c.all[17], c.all[34])
	c.b.restore(older)
	d := c.newDesk()
	b := d.backUp(true)
	missing := d.census(b).Missing
	must.Equal(t, isAmong(missing, c.all[34]) && !isAmong(missing, c.all[17]), true)
	c.switchTo(c.writeFolders(d, b))
	c.lacksExactly(missing)
}

func TestALossCanBeAcceptedFromASalvageWithAHole(t *testing.T) {
	c := newChronicle(t, controlOnA, beingUpgraded)
	must.Do(c.useLevel())
	c.stopWithShortLogs()
	c.a.rotInStore(inRecord(c.verdicts[17].Receipt))
	c.b.data, c.c.data = c.empty(), c.empty()
	each(c.servers(), (*server).start)
	c.RunFor(time.Minute)
	d := c.newDesk()
	b := d.salvage(1)
	d.Do(adminID, patience, func(p *machine.Process) {
		must.Equal(t, errors.Is(rescue.Seed(backup.InDir(p.Dir(d.disk)), b.Parts[0], backup.InDir(p.Dir(d.disk)), 1), backup.ErrRemade), true)
	})
	must.Do(d.acceptLoss())
	c.lacksExactly(d.census(b).Missing)
	c.put(17)
}

func TestASalvageGoesPastAHoleWhateverARetentionHasDropped(t *testing.T) {
	for _, history := range []bool{false, true} {
		c := newChronicle(t, func(m *pb.ClusterMap) {
			if history {
				retaining(m)
			}
		})
		if c.put(3, 16, 18); !history {
			c.retainContents(time.Minute)
		}
		c.RunFor(max(10*time.Minute, 4*keepHistory))
		c.leaveOnlyA(c.all[17])
		d := c.newDesk()
		b := d.backUp(true)
		missing := d.census(b).Missing
		must.Equal(t, isAmong(missing, c.all[17]), true)
		must.Equal(t, history && isAmong(missing, c.all[16]), false)
		c.switchTo(c.writeFolders(d, b))
		c.all = slices.Clone(c.verdicts)
		c.lacksExactly(missing)

		c.put(17, 17)
		c.RunFor(max(20*time.Minute, 4*keepHistory))
		later := c.newDesk()
		must.Equal(t, isAmong(later.census(later.backUp(false)).Missing, c.all[17]), !history)
	}
}

func TestASalvageGoesPastAHoleInAShardThatIsBeingSplit(t *testing.T) {
	c := newChronicle(t)
	c.beginSplit()
	c.RunUntil(patience, func() bool { _, err := c.a.store.Stat("store/shard-2-v2"); return err == nil })
	each(c.servers(), (*server).kill)
	c.a.rotInStore(inRecord(c.verdicts[17].Receipt))
	c.a.start()
	d := c.newDesk()
	b := d.backUp(true)
	var missing []store.MissingVersions
	f := c.writeFolders(d, b)
	for i, part := range b.Parts {
		missing = append(missing, d.census(&pb.Backup{Parts: b.Parts[i:]}).Missing...)
		each(f.nodes, func(s *server) {
			d.disk.CopyFileAs(backup.PartName(part.Shard.Id), s.disk, backup.SeedName(f.layout.Shards[i+1].Id))
		})
	}
	c.switchTo(f)
	must.Equal(t, c.lacksExactly(missing) > 0, true)
}

// A closure names the head of its time, so site 17's remade head knows of the version whose receipt is missing.
func TestASalvageGoesPastAHoleAndDamagedHeadsOrContents(t *testing.T) {
	c := newChronicle(t)
	c.put(15, 16, 17, 18, 19)
	k := c.newClient()
	c.RunFor(time.Second)
	id := c.newID()
	c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Resolve(ctx, site(17), id) }), "closed resolved")
	read := readRequest()
	read.Object, read.GetRead().Limit, read.GetRead().Contents = site(17), 1, true
	contents := c.send(applianceID, c.a, read).wait().Contents[0].Transaction.Ciphertext
	c.stopWithShortLogs()
	for _, piece := range [][]byte{inRecord(c.verdicts[17].Receipt), slices.Concat(c.verdicts[17].Receipt.Hash[:], id[:]), contents} {
		c.a.rotInStore(piece)
	}
	c.a.start()
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, b.Parts[0].RemadeHeads && isAmong(d.census(b).Missing, c.verdicts[17]), true)
	c.switchTo(c.writeFolders(d, b))
	must.Equal(t, slices.Contains(c.doubted(), 17), true)
	c.put(17)
}

func TestACombinedBackupFillsTheHolesThatEitherHas(t *testing.T) {
	c := newChronicle(t)
	monday := c.newDesk()
	monday.backUp(false)
	c.put(1, 2, 3, 4, 17, 6, 7, 8, 9)
	c.leaveOnlyA(c.all[17], c.all[34])
	left, both := c.newDesk(), c.newDesk()
	must.Equal(t, isAmong(left.census(left.backUp(true)).Missing, c.all[17]), true)
	var b *pb.Backup
	both.Do(adminID, patience, func(p *machine.Process) {
		must.Do(rescue.Combine(backup.InDir(p.Dir(both.disk)), backup.InDir(p.Dir(left.disk)), backup.InDir(p.Dir(monday.disk))))
		b = must.Get(rescue.Load(backup.InDir(p.Dir(both.disk))))
	})
	missing := both.census(b).Missing
	must.Equal(t, isAmong(missing, c.all[34]) && !isAmong(missing, c.all[17]) && len(b.Parts[0].Holes) == 1, true)
	c.switchTo(c.writeFolders(both, b))
	c.lacksExactly(missing)
}

// rotFirstValues damages some bytes among the values, in only one of the two tables that have them.
func (s *server) rotFirstValues(piece []byte) {
	tables, flipped := s.tables("store/shard-1"), false
	for _, name := range slices.Backward(tables) {
		if !flipped {
			s.rewrite(name, flippingBits(piece, 0b11, &flipped))
		}
	}
	must.Equal(s.cluster.t, flipped, true)
}

func TestASalvageTakesTheSecondRowsOfDamagedValues(t *testing.T) {
	c := newChronicle(t)
	secret := c.secret()
	c.stopWithShortLogs()
	c.a.rotFirstValues(secret)
	c.a.start()
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, b.Parts[0].NeedsNewEpoch(), false)
	c.switchTo(c.writeFolders(d, b))
	c.lacksExactly(nil)
}

func TestAShardReturnsByItselfThoughEveryStoreHasDamagedValues(t *testing.T) {
	c := newChronicle(t)
	secret := c.secret()
	c.stopWithShortLogs()
	each(c.nodes, func(s *server) { s.rotFirstValues(secret) })
	each(c.servers(), (*server).start)
	c.RunFor(time.Minute)
	c.lacksExactly(nil)
	c.put(17)
}

// Each round has a history of its own, over several checkpoints, and loses runs of bytes and whole tables among the records.
func TestRandomDamageToALastStoresRecordsCostsOnlyWhatIsNamed(t *testing.T) {
	for round := range uint64(6) {
		random, c := rand.New(rand.NewPCG(*seed, round)), newChronicle(t)
		for range 4 {
			for range 10 + random.IntN(20) {
				c.put(random.IntN(1 + random.IntN(len(c.verdicts))))
			}
			c.RunFor(30 * time.Second)
		}
		c.stopWithShortLogs()
		for range 1 + random.IntN(4) {
			record, length := inRecord(c.all[random.IntN(len(c.all))].Receipt), 1+random.IntN(2000)
			for _, name := range c.a.tables("store/shard-1") {
				c.a.rewrite(name, func(b []byte) []byte {
					at := bytes.Index(b, record)
					if at >= 0 && length%4 == 0 {
						return nil
					} else if at >= 0 {
						clear(b[at:min(at+length, len(b))])
					}
					return b
				})
			}
		}
		c.a.start()
		d := c.newDesk()
		b := d.backUp(true)
		census := d.census(b)
		c.switchTo(c.writeFolders(d, b))
		must.Equal(t, c.lacksExactly(census.Missing)+census.Receipts, len(c.all))
	}
}

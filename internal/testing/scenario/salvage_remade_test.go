package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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

// leaveOnlyAWithoutHead is leaveOnlyA with damage in one site's head too.
func (c *chronicle) leaveOnlyAWithoutHead(i int, pieces ...[]byte) {
	c.stopWithShortLogs()
	for _, piece := range append(pieces, c.headRow(i)) {
		c.a.rotInStore(piece)
	}
	c.a.start()
}

// ciphertext returns that of a site's head.
func (c *chronicle) ciphertext(i int) []byte {
	read := readRequest()
	read.Object, read.GetRead().From, read.GetRead().Limit, read.GetRead().Contents = site(i), uint64(c.verdicts[i].Receipt.Version), 1, true
	return c.send(applianceID, c.a, read).wait().Contents[0].Transaction.Ciphertext
}

func TestASalvageKeepsAHeadWhoseRowAndLastRecordsAreDamaged(t *testing.T) {
	for name, versions := range map[string]int{"its only version": 0, "its last": 1, "its last five": 5} {
		t.Run(name, func(t *testing.T) {
			c := newChronicle(t)
			c.put(slices.Repeat([]int{17}, versions)...)
			records := [][]byte{inRecord(c.verdicts[17].Receipt)}
			for _, v := range c.all[len(c.verdicts):max(len(c.all)-1, len(c.verdicts))] {
				records = append(records, inRecord(v.Receipt))
			}
			c.leaveOnlyAWithoutHead(17, records...)
			d := c.newDesk()
			b := d.backUp(true)
			must.Equal(t, b.Parts[0].RemadeHeads, true)
			c.switchTo(c.writeFolders(d, b))
			c.lacksExactly(d.census(b).Missing)
			must.Equal(t, must.Get(d.extract(site(17), 0)), site(17))
			c.put(17)
		})
	}
}

// withAHeadPutBack salvages a store in which nothing is left of site 17's second version. It returns a backup that has that, too.
func withAHeadPutBack(t *testing.T) (c *chronicle, left, monday *desk) {
	c = newChronicle(t)
	c.put(17)
	left, monday = c.newDesk(), c.newDesk()
	monday.backUp(false)
	c.put(1, 2, 3, 4, 5, 6)
	c.leaveOnlyAWithoutHead(17, inRecord(c.verdicts[17].Receipt), c.ciphertext(17))
	return c, left, monday
}

func TestACombinedBackupMovesARemadeHeadOn(t *testing.T) {
	c, left, monday := withAHeadPutBack(t)
	must.Equal(t, len(store.DoubtsIn(left.census(left.backUp(true)).Values)), 1)
	both, b := left.combined(monday)
	c.switchTo(c.writeFolders(both, b))
	c.all = c.verdicts[17:18]
	c.lacksExactly(nil)
}

// The earlier backup fills one hole, and ends before the version that has left no trace.
func TestACombinationKeepsADoubtThatItCannotSettle(t *testing.T) {
	c := newChronicle(t)
	left, monday := c.newDesk(), c.newDesk()
	c.put(1, 2, 3, 4, 5, 6)
	monday.backUp(false)
	c.put(7, 8, 9, 17)
	c.leaveOnlyAWithoutHead(17, inRecord(c.all[3].Receipt), inRecord(c.verdicts[17].Receipt), c.ciphertext(17))
	holes := len(left.backUp(true).Parts[0].Holes)
	both, b := left.combined(monday)
	must.Equal(t, len(b.Parts[0].Holes), holes-1)
	c.switchTo(c.writeFolders(both, b))
	must.Equal(t, slices.Contains(c.doubted(), 17), true)
}

// The hole has the request of a version 2 that an earlier release's salvage gave up.
func TestExtractTakesNoRequestOfAVersionThatWasGivenUp(t *testing.T) {
	c := newChronicle(t)
	d, tuesday := c.newDesk(), c.newDesk()
	b := d.backUp(false)
	k := c.newClient()
	for _, version := range []string{"v2", "v3"} {
		c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, site(17), []byte("lost")) }), version)
	}
	tuesday.backUp(false)
	c.switchTo(c.writeFolders(d, b))
	c.put(1, 2, 3, 4, 5, 6, 17)
	later := c.newDesk()
	later.backUp(false)
	later.addContentsOf(tuesday, b.Parts[0].Log.LastIndex)
	for _, version := range []ledgerlock.Version{0, 2} {
		must.Equal(t, must.Get(later.extract(site(17), version)), site(17))
	}
}

// addContentsOf puts the contents that another backup has after an entry at the start of the desk's only part.
func (d *desk) addContentsOf(other *desk, after uint64) {
	d.Do(adminID, patience, func(p *machine.Process) {
		read := func(of *desk) (header *pb.Part, frames []*pb.Transfer) {
			dir := backup.InDir(p.Dir(of.disk))
			r, header, err := backup.OpenPart(dir, backup.PartName(must.Get(rescue.Load(dir)).Parts[0].Shard.Id))
			must.Do(err)
			defer r.Close()
			for len(frames) == 0 || !frames[len(frames)-1].End {
				frames = append(frames, new(pb.Transfer))
				must.Do(r.Read(frames[len(frames)-1]))
			}
			return header, frames
		}
		header, frames := read(d)
		_, others := read(other)
		for _, frame := range others {
			frames[0].Rows = append(slices.DeleteFunc(frame.Rows, func(row *pb.Transfer_Row) bool {
				index, _ := store.EntryOfContents(row)
				return index <= after
			}), frames[0].Rows...)
		}
		must.Get(backup.SavePart(backup.InDir(p.Dir(d.disk)), backup.PartName(header.Shard.Id), header, func(frame *pb.Transfer) error {
			frame.Rows, frame.Entries, frame.End, frames = frames[0].Rows, frames[0].Entries, frames[0].End, frames[1:]
			return nil
		}))
	})
}

// A retention has dropped the first version, so the damaged record is all the history that the object has.
func TestAHoleOverAnObjectWhoseHistoryWasDroppedKeepsItsHead(t *testing.T) {
	for _, headToo := range []bool{false, true} {
		c := newChronicle(t, retaining)
		c.put(17)
		c.RunFor(max(10*time.Minute, 4*keepHistory))
		k := c.newClient()
		_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, site(17), 1) }).wait()
		must.Equal(t, errors.Is(err, ledgerlock.ErrDropped), true)
		if headToo {
			c.leaveOnlyAWithoutHead(17, inRecord(c.verdicts[17].Receipt))
		} else {
			c.leaveOnlyA(c.verdicts[17])
		}
		d := c.newDesk()
		b := d.backUp(true)
		missing := d.census(b).Missing
		must.Equal(t, slices.Contains(missing, store.MissingVersions{Object: site(17), First: 2, Last: 2}), true)
		c.switchTo(c.writeFolders(d, b))
		c.all = slices.Clone(c.verdicts)
		for range 2 { // The retention passes over the hole in between.
			c.lacksExactly(missing)
			k = c.newClient()
			_, err = begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, site(17)) }).wait()
			must.Equal(t, errors.Is(err, ledgerlock.ErrDamaged), true)
			c.RunFor(4 * keepHistory)
		}
		c.put(17)
	}
}

// doubted returns the sites whose heads are not given, and checks that every other has its last confirmed version.
func (c *chronicle) doubted() (sites []int) {
	c.t.Helper()
	k := c.newClient()
	defer k.process.Kill()
	listed := get(k, func(ctx context.Context) (map[string]ledgerlock.Entry, error) {
		entries := map[string]ledgerlock.Entry{}
		for entry, err := range k.List(ctx, "") {
			if entries[entry.Object] = entry; err != nil {
				return nil, err
			}
		}
		return entries, nil
	})
	for i, v := range c.verdicts {
		head, err := begin(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) }).wait()
		entry, isListed := listed[site(i)]
		if !errors.Is(err, ledgerlock.ErrDamaged) {
			must.Do(err)
			must.Equal(c.t, head, v.Receipt.Head())
			must.Equal(c.t, entry.Head == head && !entry.Damaged, true)
			continue
		}
		sites = append(sites, i)
		must.Equal(c.t, entry.Damaged, isListed)
		for _, call := range []func(context.Context) (any, error){
			func(ctx context.Context) (any, error) { return k.Get(ctx, site(i)) },
			func(ctx context.Context) (any, error) { return k.Open(ctx, site(i)) },
		} {
			_, err := begin(k, call).wait()
			must.Equal(c.t, errors.Is(err, ledgerlock.ErrDamaged), true)
		}
	}
	return sites
}

func TestAnOlderHeadDoesNotPassForOneOfWhichNothingIsLeft(t *testing.T) {
	for name, then := range map[string]func(*chronicle){
		"nothing else happens": func(*chronicle) {},
		"a node is wiped, and the shard is split": func(c *chronicle) {
			c.a.restore(c.empty())
			c.change(&pb.MapChange{Split: c.change(nil).Shards[1].Id})
			c.RunFor(time.Minute)
		},
		"it is restored from a later backup": func(c *chronicle) {
			d := c.newDesk()
			c.switchTo(c.writeFolders(d, d.backUp(false)))
		},
		"it is restored from an archive": func(c *chronicle) {
			v := c.newVault()
			v.follow(keepAll)
			c.RunFor(time.Minute)
			c.restoreFrom(v.read())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, left, _ := withAHeadPutBack(t)
			c.switchTo(c.writeFolders(left, left.backUp(true)))
			doubted := c.doubted()
			must.Equal(t, slices.Contains(doubted, 17) && !slices.Contains(doubted, 6), true) // That site was written after the hole.
			k := c.newClient()
			c.verdicts[17] = c.ends(c.beginPut(k, 17), "v2")
			then(c)
			must.Equal(t, fmt.Sprint(c.doubted()), fmt.Sprint(slices.DeleteFunc(doubted, func(i int) bool { return i == 17 })))
		})
	}
}

// The store only points to large contents. A replica that has been copied since they were lost has a placeholder, which names no object.
func TestARequestThatIsLostFromTheLogLeavesNoTraceEither(t *testing.T) {
	for name, copied := range map[string]bool{"a pointer": false, "a placeholder": true} {
		t.Run(name, func(t *testing.T) {
			c := newChronicle(t)
			k, contents := c.newClient(), make([]byte, 100<<10)
			must.Get(rand.NewChaCha8([32]byte{}).Read(contents))
			for i := 10; i < 25; i++ {
				c.verdicts[i] = c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, site(i), contents) }), "v2")
			}
			piece := c.ciphertext(17)[1000:1032]
			c.stopWithShortLogs()
			each(c.nodes, func(s *server) { s.rotInLog(piece) })
			if copied {
				c.a.data = c.empty()
			}
			each(c.servers(), (*server).start)
			c.RunFor(time.Minute)
			c.leaveOnlyAWithoutHead(17, inRecord(c.verdicts[17].Receipt))
			d := c.newDesk()
			c.switchTo(c.writeFolders(d, d.backUp(true)))
			must.Equal(t, slices.Contains(c.doubted(), 17), true)
		})
	}
}

func TestOnlyTheNamesNearADamagedHeadAreInDoubt(t *testing.T) {
	c := newChronicle(t)
	k := c.newClient()
	distant := func(i int) string { return fmt.Sprintf("%s%s%03d", object, []string{"-", "~"}[i%2], i) } // These sort before the sites, and after.
	for i := range 300 {
		c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, distant(i), nil) }), "v1")
	}
	c.put(17)
	c.leaveOnlyAWithoutHead(17, inRecord(c.verdicts[17].Receipt), c.ciphertext(17))
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	must.Equal(t, slices.Contains(c.doubted(), 17), true)
	k = c.newClient()
	for _, i := range []int{0, 299} {
		must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, distant(i)) }).Version, 1)
	}
}

// Each seed damages all three traces of one site's last version, which may be its only one, and some traces of other versions.
func TestASalvageGivesNoWrongHeadWhateverItHasLost(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newChronicle(t)
			c.put(random.Perm(len(c.verdicts))[:random.IntN(len(c.verdicts))]...)
			lost, other := random.IntN(len(c.verdicts)), random.IntN(len(c.verdicts))
			pieces := [][]byte{inRecord(c.verdicts[lost].Receipt), c.ciphertext(lost)}
			if other != lost {
				pieces = append(pieces, [][]byte{inRecord(c.verdicts[other].Receipt), c.ciphertext(other), c.headRow(other)}[random.IntN(3)])
			}
			c.leaveOnlyAWithoutHead(lost, pieces...)
			d := c.newDesk()
			c.switchTo(c.writeFolders(d, d.backUp(true)))
			must.Equal(t, slices.Contains(c.doubted(), lost), true)
		})
	}
}

func TestTheFleetsStatusVouchesForNoDoubtfulHead(t *testing.T) {
	c, left, _ := withAHeadPutBack(t)
	c.switchTo(c.writeFolders(left, left.backUp(true)))
	k, unknown := c.officer(), map[string]bool{}
	get(k, func(ctx context.Context) (any, error) {
		return nil, k.FleetStatus(ctx, ledgerlock.FleetQuery{}, func(a ledgerlock.Appliance) { unknown[a.Object] = a.State == "unknown" })
	})
	must.Equal(t, [2]bool{unknown[site(17)], unknown[site(6)]}, [2]bool{true, false})
}

func TestAWatchVouchesForNoDoubtfulHead(t *testing.T) {
	c, left, _ := withAHeadPutBack(t)
	c.switchTo(c.writeFolders(left, left.backUp(true)))
	k := c.newClient()
	_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) {
		for value, err := range k.Watch(ctx, site(17), c.all[17].Receipt.Head()) {
			return value, err
		}
		return ledgerlock.Value{}, nil
	}).wait()
	must.Equal(t, errors.Is(err, ledgerlock.ErrDamaged), true)
}

func TestExtractTakesNoDoubtfulHeadForTheLast(t *testing.T) {
	_, left, _ := withAHeadPutBack(t)
	left.backUp(true)
	_, err := left.extract(site(17), 0)
	must.Fail(t, err, "version 1 may not be its last")
	must.Equal(t, must.Get(left.extract(site(17), 1)), site(17))
	must.Equal(t, must.Get(left.extract(site(6), 0)), site(6))
}

// restoredWithDoubt returns a restored cluster that has lost every trace of site 17's second version.
func restoredWithDoubt(t *testing.T) *chronicle {
	c, left, _ := withAHeadPutBack(t)
	c.switchTo(c.writeFolders(left, left.backUp(true)))
	must.Equal(t, slices.Contains(c.doubted(), 17), true)
	return c
}

// The lost version may have been anyone's.
func TestARolloutOfFilesTakesADoubtfulHeadForAHotfix(t *testing.T) {
	c := restoredWithDoubt(t)
	k, left := c.officer(), map[string]string{}
	plan := ledgerlock.Rollout{ID: get(k, k.NewID), Objects: []string{site(6), site(17)}, SkipUnchanged: true}
	plan.ContentsOf = func(object string) ([]byte, error) { return []byte(object), nil }
	plan.Hotfix = func(object, author string) { left[object] = author }
	n := must.Get(k.rollout(plan).wait())
	must.Equal(t, fmt.Sprint(n.Committed, n.Hotfixes, left), fmt.Sprint(1, 1, map[string]string{site(17): ""}))

	plan.ID, plan.Overwrite, plan.Objects = get(k, k.NewID), true, []string{site(17)}
	must.Equal(t, must.Get(k.rollout(plan).wait()).Committed, 1)
	must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(17)) }).Version, 2)
}

func TestARevertPutsNoDoubtfulHeadBack(t *testing.T) {
	c := restoredWithDoubt(t)
	k := c.officer()
	back := get(k, k.NewID)
	plan := ledgerlock.Rollout{ID: get(k, k.NewID), Objects: []string{site(6), site(17)}, Contents: []byte("new")}
	must.Equal(t, must.Get(k.rollout(plan).wait()).Committed, 2)
	states := map[string]ledgerlock.RolloutState{}
	q := ledgerlock.RolloutQuery{ID: plan.ID, Each: func(s ledgerlock.RolloutStatus) { states[s.Object] = s.State }}
	get(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) { return k.RevertRollout(ctx, q, back, 0) })
	must.Equal(t, fmt.Sprint(states), fmt.Sprint(map[string]ledgerlock.RolloutState{site(6): ledgerlock.RolloutReverted, site(17): ledgerlock.RolloutDamaged}))
}

// The names of plans' roots sort before all others, and so lie in the range of the first heads.
func TestRolloutsGoOnBesideDoubtfulHeads(t *testing.T) {
	c := newChronicle(t)
	c.put(0)
	c.leaveOnlyAWithoutHead(0, inRecord(c.verdicts[0].Receipt), c.ciphertext(0))
	d := c.newDesk()
	b := d.backUp(true)
	from, _ := store.DoubtsIn(d.census(b).Values)[0].Heads[0].Names()
	must.Equal(t, from, "")
	c.switchTo(c.writeFolders(d, b))
	must.Equal(t, slices.Contains(c.doubted(), 0), true)
	k := c.officer()
	plan := ledgerlock.Rollout{ID: get(k, k.NewID), Objects: []string{site(0)}, Contents: []byte("new")}
	for range 2 { // The second run reads the plan.
		must.Equal(t, must.Get(c.officer().rollout(plan).wait()).Committed, 1)
	}
}

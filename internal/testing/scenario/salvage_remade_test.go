package scenario

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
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
	c.names(left.backUp(true).Parts[0], "a: some heads are damaged too")
	both, b := left.combined(monday)
	c.switchTo(c.writeFolders(both, b))
	c.all = c.verdicts[17:18]
	c.lacksExactly(nil)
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

func TestASalvageKeepsAHeadOfWhichNothingIsLeft(t *testing.T) {
	c, left, _ := withAHeadPutBack(t)
	c.switchTo(c.writeFolders(left, left.backUp(true)))
	k := c.newClient()
	var broken error
	if head := get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(17)) }); head.Version != 2 {
		broken = errors.New("the head has gone back")
	}
	known.Issue(t, "salvage-cannot-see-a-version-without-a-trace", broken)
}

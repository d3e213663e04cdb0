package store_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// scrub makes one whole pass, in small steps.
func (r *rig) scrub() (damaged []store.Chunk) {
	for {
		step := must.Get(r.Scrub(4 << 10))
		if damaged = append(damaged, step.Damaged...); step.Finished {
			return damaged
		}
	}
}

func TestMendTakesOnlyWhatThePointerPromised(t *testing.T) {
	r, peer := newRig(t, 0), newRig(t, 0)
	for _, r := range []*rig{r, peer} {
		r.apply(12)
		r.checkpoint()
	}
	must.Equal(t, len(r.scrub()), 0)
	must.Do(r.logDir.Remove(must.Get(r.logDir.List())[1]))
	name := must.Get(r.logDir.List())[0]
	segment := must.Get(host.ReadFile(r.logDir, name))
	segment[len(segment)/10] ^= 1
	must.Do(host.WriteFile(r.logDir, name, segment))

	damaged := r.scrub()
	must.Equal(t, len(damaged) > 1, true)
	for _, chunk := range damaged {
		wrong := must.Get(peer.Contents(chunk))
		for _, row := range wrong {
			row.Value[0] ^= 1
		}
		mended, left, err := r.Mend(chunk, wrong)
		must.Equal(t, mended == 0 && left > 0 && err == nil, true)
		mended, _, err = r.Mend(chunk, must.Get(peer.Contents(chunk)))
		must.Equal(t, mended == left && err == nil, true)
	}
	must.Equal(t, len(r.scrub()), 0)
	r.holds(12)
	copied := newRig(t, 0)
	copied.copyFrom(r, 1000)
	copied.holds(12)
}

func TestAScrubGoesOnAfterARestart(t *testing.T) {
	r := newRig(t, 0)
	r.apply(11)
	r.checkpoint()
	whole := must.Get(r.Scrub(1 << 30)).Bytes
	must.Get(r.Scrub(whole * 3 / 4))
	r.apply(12)
	r.checkpoint()
	r.restart()
	must.Equal(t, must.Get(r.Scrub(1<<30)).Bytes < whole/2, true)
}

// A later source may have dropped a refusal that an earlier store still decides by.
func TestAnImportEndsNoEarlierThanItsRows(t *testing.T) {
	r, early, late := newRig(t, 0), newRig(t, 0), newRig(t, 0)
	early.apply(8)
	early.checkpoint()
	late.apply(12)
	late.checkpoint()
	rows := r.Import()
	from := func(source *rig, frames int) error {
		snapshot := must.Get(source.Snapshot(0))
		defer snapshot.Close()
		snapshot.Skip(rows.Progress())
		for rows.Restart(); !snapshot.Done(); frames-- {
			if frames == 0 {
				return nil
			}
			must.Do(rows.Add(must.Get(snapshot.Next(2 << 10))))
			rows.Took(snapshot.Progress(), snapshot.Index)
		}
		return rows.Finish(snapshot.Point)
	}
	must.Do(from(late, 2))
	must.Equal(t, errors.Is(from(early, 1000), store.ErrBehind), true)
	r.holds(0)

	// Another import, such as that of a seed which turns out to be cut short, overwrites the rows that this one has.
	rows = r.Import()
	must.Do(from(early, 2))
	first := rows
	rows = r.Import()
	must.Do(from(late, 2))
	rows = first
	must.Equal(t, errors.Is(from(early, 1000), store.ErrBehind), true)
	must.Do(from(late, 1000))
	r.holds(12)
}

// The peer is ahead, so it has dropped contents that are still a head's here.
func TestAStoreForgetsOnlyDamagedContentsThatAPeerHasDroppedAndThatAreReplaced(t *testing.T) {
	r, peer := newRig(t, retention), newRig(t, retention)
	r.apply(4)
	r.checkpoint()
	forget := func() {
		for _, chunk := range r.scrub() {
			must.Get(r.Forget(chunk, must.Get(peer.Dropped(chunk))))
			_, _, err := r.Mend(chunk, nil)
			must.Do(err)
		}
	}
	for _, name := range must.Get(r.logDir.List()) {
		must.Do(r.logDir.Remove(name))
	}
	damaged := len(r.scrub())
	peer.apply(12)
	peer.checkpoint()
	forget()
	must.Equal(t, len(r.scrub()), damaged)

	peer.clock += 10 * retention
	must.Do(peer.Collect())
	forget()
	dropped := 0
	for n := range objects {
		name := fmt.Sprint("object-", n)
		head := must.Get(r.Object(name)).Head.Version
		for _, receipt := range must.Get(r.Receipts(name, 1, head)) {
			request, err := r.Request(&receipt)
			gone := request == nil && err == nil
			if gone {
				dropped++
			}
			must.Equal(t, gone && receipt.Head.Version == head, false)
		}
	}
	must.Equal(t, dropped > 0, true)
}

func TestNotedDamageOutlastsACrash(t *testing.T) {
	r := newRig(t, 0)
	r.apply(12)
	r.checkpoint()
	must.Do(r.logDir.Remove(must.Get(r.logDir.List())[1]))
	for _, damaged := range [][]store.Chunk{r.scrub(), nil} {
		must.Do(r.NoteDamage(damaged))
		r.restart()
		must.Equal(t, fmt.Sprint(must.Get(r.NotedDamage())), fmt.Sprint(damaged))
	}
}

// A peer may ask for a store that is quarantined while that is being deleted. A new file would make the deletion fail.
func TestAReaderMakesNoFileInAStore(t *testing.T) {
	r := newRig(t, 0)
	r.apply(3)
	r.checkpoint()
	r.crash()
	r.config.FS = r.fs
	_ = r.fs.Remove("shard/LOCK")
	before := len(must.Get(r.fs.List("shard")))
	must.Do(must.Get(store.OpenReadOnly(r.config)).Close())
	must.Equal(t, len(must.Get(r.fs.List("shard"))), before)
}

func TestAScrubEndsThoughContentsComeFasterThanItReads(t *testing.T) {
	r := newPointingRig(t)
	r.writeVersions("o", 8, largeVersion)
	for range 40 {
		r.writeVersions("o", 2, largeVersion)
		r.checkpoint()
		must.Do(r.Close()) // A restart must not move its end either.
		r.Store = must.Get(store.Open(r.config))
		if must.Get(r.Scrub(largeVersion)).Finished {
			return
		}
	}
	t.Error("the scrub still follows the newest contents")
}

func TestACheckReadsAllOfAStoreWhoseScrubIsHalfDone(t *testing.T) {
	r := newPointingRig(t)
	r.writeVersions("o", 32, largeVersion)
	r.checkpoint()
	must.Get(r.Scrub(24 * largeVersion))
	r.wait(0)
	must.Do(r.logDir.Remove(r.log.Segments()[0].String()))
	damaged, reading := 0, r.BeginReading()
	for step := (store.Scrubbed{}); !step.Finished; damaged += len(step.Damaged) {
		step = must.Get(reading.Step(1 << 20))
	}
	must.Equal(t, damaged > 0, true)
}

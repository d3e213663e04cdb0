package scenario

import (
	"context"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// Only its receipt leads to a version's damaged contents. The lender is out of reach just then, and lends the receipt later.
func TestContentsThatASalvageHasPassedOverAreDamagedAndNotDropped(t *testing.T) {
	c := newChronicle(t)
	older, read, v := c.b.save(), readRequest(), c.all[17]
	read.Object, read.GetRead().Limit, read.GetRead().Contents = v.Object, 1, true
	contents := c.send(applianceID, c.a, read).wait().Contents[0].Transaction.Ciphertext
	c.putAll()
	c.stopWithShortLogs()
	for _, piece := range [][]byte{inRecord(v.Receipt), contents, inRecord(c.verdicts[9].Receipt)} { // The last makes a hole in any case.
		c.a.rotInStore(piece)
	}
	c.a.start()
	c.b.restore(older)
	reported := false
	for first, count := 1, 1; first <= count; first++ {
		d := c.newDesk()
		count, c.OnConnect = 0, func(pipe *machine.Pipe) {
			if pipe.From.Machine == d.Machine && pipe.To == c.b.process {
				if count++; count == first || count == first+1 {
					pipe.Reset()
				}
			}
		}
		b := d.backUp(true)
		census := d.census(b)
		err := d.run(func(ctx context.Context, p *machine.Process, _ *rescue.Admin) error {
			_, err := rescue.Extract(ctx, rescue.BackupIn(backup.InDir(p.Dir(d.disk))), v.Object, 1, c.a.roots, func() {})
			return err
		})
		if slices.ContainsFunc(census.Gaps, func(gap store.Gap) bool { return gap.Object == v.Object }) {
			reported = true
			must.Equal(t, namesGap(b.Parts[0], "did not answer"), true)
		} else if err != nil && !isAmong(census.Missing, v) {
			t.Fatalf("without the lender's connections %d and %d, nothing reports this: %v", first, first+1, err)
		}
	}
	must.Equal(t, reported, true)
}

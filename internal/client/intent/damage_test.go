package intent

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestAnIntentWhoseDropIsDamagedDoesNotSeemUntold(t *testing.T) {
	told, untold := proof.ID{1: 1, 15: 1}, proof.ID{1: 2, 15: 2}
	drop, other := appendRecord(nil, kindSettled, object, told[:]), appendRecord(nil, kindHome, "key", []byte("address"))
	for _, after := range [][]byte{nil, other} {
		w := machine.NewWorld(t, 1)
		run(t, w, func(p *machine.Process) {
			disk := w.NewDisk("state")
			d := open(p, disk)
			check(t, d.Save(ctx, object, told, request(1, 5)))
			check(t, d.Close())
			seemsUntold := func(tail []byte) bool {
				damaged := disk.Copy()
				f, err := p.Dir(damaged).Open(fileName)
				check(t, err)
				_, err = f.WriteAt(tail, int64(len(disk.Durable(fileName))))
				check(t, errors.Join(err, f.Close()))
				next := open(p, damaged) // This rewrites a log whose end is damaged.
				check(t, next.Save(ctx, object, untold, request(2, 5)))
				check(t, next.Close())
				seems, err := open(p, damaged).SeemsUntold(ctx, object, told)
				check(t, err)
				return seems
			}
			for at := range drop {
				flipped := bytes.Clone(drop)
				if flipped[at] ^= 4; seemsUntold(slices.Concat(flipped, after)) {
					t.Errorf("it does after damage to byte %d, with %d bytes behind", at, len(after))
				}
			}
			for _, filler := range []byte{0, 0xa5, 0xff} {
				for _, width := range []int{4, 16, 64} {
					for at := range len(other) + len(drop) {
						tail := slices.Concat(other, drop)
						copy(tail[at:], bytes.Repeat([]byte{filler}, width))
						if seemsUntold(append(tail, after...)) {
							t.Errorf("it does after %d bytes from %d have become %d, with %d bytes behind", width, at, filler, len(after))
						}
					}
				}
			}
			flipped := bytes.Clone(other)
			if flipped[len(other)-1] ^= 1; !seemsUntold(slices.Concat(flipped, after)) || !seemsUntold(other[:len(other)-1]) {
				t.Error("damage to another record, or a torn one, has marked the intent")
			}
		})
	}
}

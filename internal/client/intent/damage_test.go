package intent

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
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
			for at := checksumSize; at < len(drop) && after == nil; at++ {
				if seemsUntold(drop[:at]) {
					t.Errorf("it does after a cut at byte %d", at)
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

// flip changes one bit of a file.
func flip(t *testing.T, dir host.Dir, name string, at int) {
	data, err := host.ReadFile(dir, name)
	check(t, err)
	data[at] ^= 4
	check(t, host.WriteFile(dir, name, data))
}

// seemsUntoldToAnyone asks before and after a write, which moves and rewrites what is damaged.
func seemsUntoldToAnyone(t *testing.T, p *machine.Process, disk *machine.Disk, id proof.ID) bool {
	d := open(p, disk)
	before, err := d.SeemsUntold(ctx, object, id)
	d.Begin(object, proof.ID{1: 9})
	check(t, errors.Join(err, d.Save(ctx, object, proof.ID{1: 9}, request(9, 5)), d.Close()))
	d = open(p, disk)
	after, err := d.SeemsUntold(ctx, object, id)
	check(t, err)
	if later, err := d.SeemsUntold(ctx, object, proof.ID{1: 9}); !later {
		t.Errorf("a later intent is marked too: %v", err)
	}
	return before || after
}

func TestAnIntentWhoseLabelIsDamagedDoesNotSeemUntold(t *testing.T) {
	k := key{object, proof.ID{1: 1, 15: 1}}
	labelled := func(l label) []byte {
		return change{key: k, saved: saved{request: request(1, 5), label: l}}.appendTo(nil)
	}
	named := labelled(label{owner: Command, shown: true})
	for name, test := range map[string]struct{ before, damaged []byte }{
		"with an ID":         {nil, named},
		"of the gateway":     {nil, labelled(label{owner: Other})},
		"retried with an ID": {labelled(label{owner: Command}), named},
	} {
		w := machine.NewWorld(t, 1)
		run(t, w, func(p *machine.Process) {
			for at := range test.damaged {
				disk := w.NewDisk("state")
				log := slices.Concat(appendHeader(nil, Format, open(p, disk).cluster, 1), test.before, test.damaged)
				check(t, host.WriteFile(p.Dir(disk), fileName, log))
				if flip(t, p.Dir(disk), fileName, headerSize+len(test.before)+at); seemsUntoldToAnyone(t, p, disk, k.id) {
					t.Errorf("one %s does after damage to byte %d", name, at)
				}
			}
		})
	}
}

func TestAnIntentWhoseDropIsDamagedAsideDoesNotSeemUntold(t *testing.T) {
	const name = asidePrefix + "1" + asideSuffix
	told := proof.ID{1: 1, 15: 1}
	drop := appendRecord(nil, kindSettled, object, told[:])
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		d := open(p, disk)
		check(t, errors.Join(d.Save(ctx, object, told, request(1, 5)), d.Close()))
		for at := range drop {
			flipped, cut := disk.Copy(), disk.Copy()
			check(t, errors.Join(host.WriteFile(p.Dir(flipped), name, drop), host.WriteFile(p.Dir(cut), name, drop[:at])))
			if flip(t, p.Dir(flipped), name, at); seemsUntoldToAnyone(t, p, flipped, told) || seemsUntoldToAnyone(t, p, cut, told) {
				t.Errorf("it does after a flip or a cut at byte %d", at)
			}
		}
	})
}

func TestAnIntentWhoseDamageReachesTheLogsEndStaysInDoubt(t *testing.T) {
	sent := change{key: key{object, id(1)}, saved: saved{request: request(1, 1000), label: label{owner: Program}}}
	log := appendRecord(sent.appendTo(nil), kindHome, "key", []byte("address"))
	clear(log[len(log)-512:])
	d := New(host.Real, cluster, nil)
	if d.scanPastDamage(log, d.apply); len(d.state.intents) != 1 {
		t.Error("it is forgotten though its label is intact")
	}
}

func TestAnIntentThatIsDamagedWithItsLabelStaysInDoubt(t *testing.T) {
	sent := change{key: key{object, id(1)}, saved: saved{request: request(1, 100), label: label{owner: Program}}}
	log := appendRecord(sent.appendTo(nil), kindHome, "key", []byte("address"))
	inDoubt := func() bool {
		d := New(host.Real, cluster, nil)
		d.scanPastDamage(log, d.apply)
		return len(d.state.intents) == 1
	}
	if clear(log[100:120]); !inDoubt() {
		t.Fatal("an intent is forgotten though its label is intact")
	}
	var broken error
	if clear(log[:120]); !inDoubt() {
		broken = errors.New("the intent is forgotten")
	}
	known.Issue(t, "damaged-intent-commits-twice", broken)
}

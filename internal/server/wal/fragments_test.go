package wal

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// badSector is a directory in each of whose files one block can't be read.
type badSector struct {
	host.Dir
	host.File
	offset int64
}

func (d badSector) Open(name string) (f host.File, err error) {
	d.File, err = d.Dir.Open(name)
	return d, err
}

func (d badSector) ReadAt(b []byte, at int64) (int, error) {
	if at < d.offset+host.BlockSize && d.offset < at+int64(len(b)) {
		return 0, syscall.EIO
	}
	return d.File.ReadAt(b, at)
}

// Entries 3 and 4 were replaced in the third block. If that is damaged, the old ones must not run on into entry 5.
func TestAllThatFollowsDamageIsKeptInFragments(t *testing.T) {
	r := newRig(t, 1)
	open := func(disk *machine.Disk, unreadable int64, steps func(*Log)) {
		r.NewMachine("node").Do(pki.Identity{}, time.Minute, func(p *machine.Process) {
			l, _, err := Open(badSector{Dir: p.Dir(disk), offset: unreadable}, 8*host.BlockSize)
			must.Do(err)
			steps(l)
		})
	}
	const nowhere = 1 << 30
	open(r.disk, nowhere, func(l *Log) {
		for _, record := range []*Record{entries(1, 1, 1, 2), entries(1, 1, 3, 4), entries(1, 2, 3, 4), entries(1, 2, 5, 5), entries(1, 2, 6, 6)} {
			must.Do(l.Write(1, []*Record{record}))
		}
	})
	for block, want := range map[int]string{0: "| 3.2 4.2 5.2 6.2 ", 2: "| 1.1 2.1 3.1 4.1 | 5.2 6.2 "} {
		start := block * host.BlockSize
		check := func(l *Log) {
			var got strings.Builder
			for _, fragment := range l.Fragments(1) {
				got.WriteString("| ")
				for _, e := range fragment.Entries {
					fmt.Fprintf(&got, "%d.%d ", e.GetIndex(), e.GetTerm())
				}
			}
			must.Equal(t, strings.TrimPrefix(got.String(), "| 3.1 4.1 "), want)
		}
		open(r.disk, int64(start), check)
		for _, damage := range []func([]byte) []byte{
			func(b []byte) []byte { b[start+200] ^= 1; return b },
			func(b []byte) []byte { b[start+6] ^= 0x20; return b }, // Its length then reaches past other batches.
			func(b []byte) []byte { clear(b[start:][:host.BlockSize]); return b },
		} {
			disk := r.disk.Copy()
			disk.Damage(disk.Names()[0], damage)
			open(disk, nowhere, func(l *Log) { // Another shard goes on, and collects.
				check(l)
				l.Stored(1, 4)
				must.Do(l.Write(2, []*Record{entries(2, 1, 1, 1)}))
				must.Do(l.Collect())
			})
			open(disk, nowhere, func(l *Log) {
				l.fragments[1] = slices.DeleteFunc(l.fragments[1], func(r *Record) bool { return len(r.Entries) == 0 })
				check(l)
			})
		}
	}
}

func TestAFragmentThatStartsATermSaysWhichEntryItFollows(t *testing.T) {
	for next, want := range map[uint64]uint64{3: 2, 2: 0} { // If it replaces entry 2, the last promise says nothing of entry 1.
		r := newRig(t, 1)
		r.write(entries(1, 2, 1, 2), entries(1, 3, next, next))
		r.disk.Damage(r.disk.Names()[0], func(b []byte) []byte { b[200] ^= 1; return b })
		must.Do(r.run(time.Minute, func(l *Log, _ map[uint32]*Record) {
			fragment := l.Fragments(1)[0]
			must.Equal(t, [2]uint64{fragment.Entries[0].GetIndex(), fragment.PreviousTerm}, [2]uint64{next, want})
		}))
	}
}

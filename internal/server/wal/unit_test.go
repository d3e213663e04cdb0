package wal

import (
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const largeSector = 16 << 10

// largeSectors is a directory on a device that refuses other direct writes than those of whole sectors.
type largeSectors struct{ host.Dir }

func (d largeSectors) CreateDirect(name string, size int64) (host.File, error) {
	f, err := d.Dir.CreateDirect(name, size)
	return largeSectorFile{f}, err
}

type largeSectorFile struct{ host.File }

func (largeSectorFile) Alignment() int { return largeSector }

func (f largeSectorFile) WriteAt(b []byte, offset int64) (int, error) {
	if len(b)%largeSector != 0 || offset%largeSector != 0 {
		return 0, syscall.EINVAL
	}
	return f.File.WriteAt(b, offset)
}

func TestLogWritesWholeSectorsOfItsDeviceAndIsReadOnAnyOther(t *testing.T) {
	dir, last := must.Get(host.OpenDir(t.TempDir())), uint64(0)
	for run, device := range []host.Dir{largeSectors{dir}, dir, largeSectors{dir}, dir} {
		l, replayed, err := Open(device, 5*largeSector+host.BlockSize)
		must.Do(err)
		if run > 0 {
			must.Equal(t, uint64(len(replayed[1].Entries)), last)
			must.Equal(t, string(replayed[1].Entries[last-1].Data), string(dataOf(last, 1)))
		}
		for _, count := range []uint64{1, 1, 50, 2, 300, 1, 1, 1, 1, 1, 1} {
			must.Do(l.Write(uint64(run+1), []*Record{entries(1, 1, last+1, last+count)}))
			last += count
		}
		must.Do(l.Close())
	}
}

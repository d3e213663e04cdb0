package anchor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// format numbers an anchor's disk format. Its whole state goes to each of two files in turn, in place,
// so a torn write leaves the one before. A file holds a CRC-32C of what follows, a length, the
// format, 4 bytes each, and then a pb.AnchorState. A damaged file makes the disk an older one,
// which the protocol allows for.
const format = 1

const slotHeader = 12

// slotReserve is the space that each file keeps to grow into, so that an anchor goes on when its disk is full.
const slotReserve = 256 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type disk struct {
	slots [2]host.File
	state *pb.AnchorState
	// durable is the sequence number of the newest state that this process has synced. Any goroutine may read it.
	durable atomic.Uint64
	// counter follows each save, once it is set.
	counter *counter
}

func slotName(i int) string { return fmt.Sprintf("promises-%d", i) }

func openDisk(dir host.Dir) (*disk, error) {
	d := &disk{state: new(pb.AnchorState)}
	for i := range d.slots {
		if err := d.openSlot(dir, i); err != nil {
			d.close()
			return nil, err
		}
	}
	return d, dir.SyncDir()
}

func (d *disk) openSlot(dir host.Dir, i int) error {
	name := slotName(i)
	data, err := host.ReadFile(dir, name)
	open := dir.Open
	if errors.Is(err, fs.ErrNotExist) {
		open = dir.Create
	} else if err != nil {
		return err
	}
	f, err := open(name)
	if err != nil {
		return err
	}
	d.slots[i] = f
	host.SetAside(f, slotReserve)
	if len(data) < slotHeader {
		return nil
	}
	end := slotHeader + int(binary.BigEndian.Uint32(data[4:]))
	if end > len(data) || crc32.Checksum(data[4:end], castagnoli) != binary.BigEndian.Uint32(data) {
		return nil
	}
	if found := binary.BigEndian.Uint32(data[8:]); found != format {
		return fmt.Errorf("%s has anchor format %d, and this release reads format %d", dir, found, format)
	}
	state := new(pb.AnchorState)
	if err := state.UnmarshalVT(data[slotHeader:end]); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if state.Sequence > d.state.Sequence {
		d.state = state
	}
	return f.Sync() // The last process may have died before it synced the file.
}

// save makes the state durable.
func (d *disk) save() error {
	d.state.Sequence++
	size := d.state.SizeVT()
	data := make([]byte, slotHeader+size)
	if _, err := d.state.MarshalToSizedBufferVT(data[slotHeader:]); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(data[4:], uint32(size))
	binary.BigEndian.PutUint32(data[8:], format)
	binary.BigEndian.PutUint32(data, crc32.Checksum(data[4:], castagnoli))
	slot := d.slots[d.state.Sequence%2]
	if _, err := slot.WriteAt(data, 0); err != nil {
		return err
	}
	if err := slot.Sync(); err != nil {
		return err
	}
	d.durable.Store(d.state.Sequence)
	if d.counter == nil {
		return nil
	}
	return d.counter.advance(d.state.Sequence)
}

func (d *disk) close() {
	for _, f := range d.slots {
		if f != nil {
			_ = f.Close()
		}
	}
}

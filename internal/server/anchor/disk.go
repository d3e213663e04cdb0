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
const format = pb.AnchorFormat

const slotHeader = 12

// slotReserve is the space that each file keeps to grow into, so that an anchor goes on when its disk is full.
const slotReserve = 256 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type disk struct {
	slots [2]host.File
	// inPlace is set for a file once it has been made ready for writes that need no new space.
	inPlace [2]bool
	state   *pb.AnchorState
	// durable is the sequence number of the newest state that this process has synced. Any goroutine may read it.
	durable atomic.Uint64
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
	d.durable.Store(d.state.Sequence)
	if err := dir.SyncDir(); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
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
	state, err := decodeState(data)
	if err != nil {
		return fmt.Errorf("%s %w", dir, err)
	} else if state == nil {
		return nil
	}
	if state.Sequence > d.state.Sequence {
		d.state = state
	}
	return f.Sync() // The last process may have died before it synced the file.
}

// decodeState returns nil for a file that is empty, torn or damaged.
func decodeState(data []byte) (*pb.AnchorState, error) {
	if len(data) < slotHeader {
		return nil, nil
	}
	end := slotHeader + int(binary.BigEndian.Uint32(data[4:]))
	if end > len(data) || crc32.Checksum(data[4:end], castagnoli) != binary.BigEndian.Uint32(data) {
		return nil, nil
	}
	if found := binary.BigEndian.Uint32(data[8:]); found < 1 || found > format {
		return nil, fmt.Errorf("has anchor format %d, and this release reads formats up to %d", found, format)
	}
	state := new(pb.AnchorState)
	if err := state.UnmarshalVT(data[slotHeader:end]); err != nil {
		return nil, fmt.Errorf("has malformed records: %w", err)
	}
	return state, nil
}

func encodeState(state *pb.AnchorState) []byte {
	size := state.SizeVT()
	data := make([]byte, slotHeader+size)
	_, _ = state.MarshalToSizedBufferVT(data[slotHeader:]) // No field of it can fail.
	binary.BigEndian.PutUint32(data[4:], uint32(size))
	binary.BigEndian.PutUint32(data[8:], format)
	binary.BigEndian.PutUint32(data, crc32.Checksum(data[4:], castagnoli))
	return data
}

// save makes the state durable. After a failure, the next call writes to the same file.
func (d *disk) save() error {
	d.state.Sequence = d.durable.Load() + 1
	i := d.state.Sequence % 2
	if !d.inPlace[i] {
		host.KeepInPlace(d.slots[i], slotReserve)
		d.inPlace[i] = true
	}
	if _, err := d.slots[i].WriteAt(encodeState(d.state), 0); err != nil {
		return err
	}
	if err := d.slots[i].Sync(); err != nil {
		return err
	}
	d.durable.Store(d.state.Sequence)
	return nil
}

func (d *disk) close() {
	for _, f := range d.slots {
		if f != nil {
			_ = f.Close()
		}
	}
}

// StoredSet returns the set as a stopped anchor last knew it, or nil. It changes nothing, and passes over files that it can't read.
func StoredSet(dir host.Dir) *pb.AnchorSet {
	var newest *pb.AnchorState
	for i := range 2 {
		data, _ := host.ReadFile(dir, slotName(i))
		if state, _ := decodeState(data); state.GetSequence() > newest.GetSequence() {
			newest = state
		}
	}
	return newest.GetSet()
}

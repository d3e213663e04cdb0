package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A receipt's request holds its sealed contents, and is most of what a commit weighs. Under load it stays
// in the segment where the log wrote it, and the store keeps a pointer. It is copied into Pebble if that
// segment is mostly padding, if it came by transfer, or when the store leaves the segment (evacuate.go).

// Request is a request as it stands in the log.
type Request struct {
	Data     []byte    // Its capacity may reach over the requests that follow it in its entry.
	Place    wal.Place // This is zero if it is not known.
	Checksum uint32    // This is the checksum of Data, if Place is known.
	Saved    uint32    // Compression has made Data this much shorter.
}

// Checksum is what a request's bytes are checked against when they are read back from the log.
func Checksum(request []byte) uint32 { return crc32.Checksum(request, castagnoli) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pointer leads to one request, in the segment that its row names.
type pointer struct {
	position
	offset, size int
	checksum     uint32
}

func (p pointer) leadsTo(request []byte) bool {
	return len(request) == p.size && Checksum(request) == p.checksum
}

// pointers are those of one chunk of records, by rising offset. Their row is the segment, and then for each:
// its number in the chunk, the gap before it, and its size, as varints, and its CRC-32C, as a sized field.
type pointers struct {
	segment wal.SegmentID
	list    []pointer
}

func (ps *pointers) appendTo(b []byte) []byte {
	b = ps.segment.Append(b)
	end := 0
	for _, p := range ps.list {
		for _, n := range [...]int{int(p.position - p.chunk()), p.offset - end, p.size, crc32.Size} {
			b = binary.AppendUvarint(b, uint64(n))
		}
		b, end = binary.BigEndian.AppendUint32(b, p.checksum), p.offset+p.size
	}
	return b
}

// weight is the size of their contents.
func (ps *pointers) weight() (total int64) {
	for _, p := range ps.list {
		total += int64(p.size)
	}
	return total
}

func parsePointers(chunk position, row []byte) (pointers, error) {
	in := wal.NewCursor(row)
	ps := pointers{segment: in.Segment()}
	for end := 0; in.More(); {
		p := pointer{position: chunk + position(in.Number()), offset: end + int(in.Number()), size: int(in.Number())}
		checksum := in.Sized()
		if len(checksum) != crc32.Size || p.offset < end || p.size < 0 || p.offset > maxOffset || p.size > maxOffset {
			return ps, corrupt("a row of pointers is malformed")
		}
		p.checksum, end = binary.BigEndian.Uint32(checksum), p.offset+p.size
		ps.list = append(ps.list, p)
	}
	return ps, nil
}

const maxOffset = 1 << 30

// read passes on the wanted requests, after one read of the log.
func (ps *pointers) read(log logReader, want func(position) bool, visit func(position, []byte)) error {
	var wanted []pointer
	for _, p := range ps.list {
		if want(p.position) {
			wanted = append(wanted, p)
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	start, last := wanted[0].offset, wanted[len(wanted)-1]
	data, err := log.Read(wal.Place{Segment: ps.segment, Offset: int64(start)}, last.offset+last.size-start)
	if errors.Is(err, wal.ErrMissing) || host.Damaged(err) {
		return damagedIn(ps.segment, last.position, err)
	} else if err != nil {
		return err
	}
	for _, p := range wanted {
		request := data[p.offset-start:][:p.size:p.size]
		if !p.leadsTo(request) {
			return damagedIn(ps.segment, p.position, errChecksum)
		}
		visit(p.position, request)
	}
	return nil
}

type logReader interface {
	Read(at wal.Place, size int) ([]byte, error)
}

// readPointed is pointers.read for a row.
func readPointed(log logReader, key, row []byte, want func(position) bool, visit func(position, []byte)) error {
	ps, err := parsePointers(positionIn(key), row)
	if err != nil {
		return err
	}
	return ps.read(log, want, visit)
}

func everything(position) bool { return true }

// Request returns the request that a receipt committed, or nil if a retention has dropped it.
func (s *recordSet) Request(receipt *Found) ([]byte, error) {
	request, at := receipt.request, receipt.position
	if request != nil || receipt.dropped {
		return request, nil
	}
	err := s.db.use(func(p *pebble.DB) (err error) {
		request, err = contentsAt(p, s.log, at, readPointed)
		return err
	})
	if isPlaceholder(request) {
		return nil, lostAt(at)
	}
	if request == nil && err == nil {
		return nil, s.splitOff.check(receipt.Object)
	}
	return request, err
}

// pointedReader is readPointed, or readPointedOrLost.
type pointedReader func(log logReader, key, row []byte, want func(position) bool, visit func(position, []byte)) error

// contentsAt returns what a store has for a position, in the log or in Pebble, or nil.
func contentsAt(r pebble.Reader, log logReader, at position, read pointedReader) (contents []byte, err error) {
	key := at.chunk().key(pointersRow)
	row, err := get(r, key)
	if row != nil {
		err = read(log, key, row, func(p position) bool { return p == at }, func(_ position, data []byte) { contents = data })
	}
	if err == nil && contents == nil {
		return get(r, at.key(contentsRow))
	}
	return contents, err
}

// copies are records whose requests go into Pebble.
type copies struct {
	chunks []recordList
	size   int
}

func (c *copies) add(chunk recordList) {
	for _, r := range chunk.list {
		c.size += int(r.size)
	}
	if len(chunk.list) > 0 {
		c.chunks = append(c.chunks, chunk)
	}
}

func (c *copies) write(set func(key, row []byte)) {
	for _, chunk := range c.chunks {
		for i, r := range chunk.list {
			if data := chunk.request(i).Data; data != nil {
				set(r.key(contentsRow), data)
			}
		}
	}
}

// writePointers puts pointers to the requests of one chunk in a batch, or returns the records if they must be copied.
func (s *pinSet) writePointers(b *pebble.Batch, chunk recordList, scratch *pointers) recordList {
	*scratch = pointers{list: scratch.list[:0]}
	for i, r := range chunk.list {
		switch request := chunk.request(i); {
		case request.Data == nil:
		case len(scratch.list) > 0 || s.pinned(request.Place.Segment, r.position):
			scratch.segment = request.Place.Segment
			scratch.list = append(scratch.list, pointer{r.position, int(request.Place.Offset), len(request.Data), request.Checksum})
		default:
			return recordList{chunk.list[i:], chunk.extents}
		}
	}
	if len(scratch.list) > 0 {
		pin := &s.pins[len(s.pins)-1]
		pin.last, pin.weight = scratch.list[len(scratch.list)-1].position, pin.weight+scratch.weight()
		_ = b.Set(chunk.list[0].chunk().key(pointersRow), scratch.appendTo(make([]byte, 0, 512)), nil)
	}
	return recordList{}
}

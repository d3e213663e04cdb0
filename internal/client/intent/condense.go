package intent

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"
	"slices"
)

// A busy client's log is mostly requests that have been settled or saved again since. A reader leaves those out,
// so that its memory follows the state and not the log.

const (
	// condenseFrom is the length from which that is worth a second pass.
	condenseFrom = 8 << 20
	// readBuffer has room for the largest intent. A longer record ends the first pass.
	readBuffer = 4 << 20
)

// span is a part of the log.
type span struct{ from, end int64 }

// readCondensed returns a part of the log without the intents that later records in it supersede, and how many bytes those have.
func readCondensed(f io.ReaderAt, part span) (records []byte, omitted int64, _ error) {
	if part.end-part.from < condenseFrom {
		records = make([]byte, part.end-part.from)
		if len(records) == 0 {
			return records, 0, nil
		}
		_, err := f.ReadAt(records, part.from)
		return records, 0, err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(f, part.from, part.end-part.from), readBuffer)
	superseded := findSuperseded(reader, part.from)
	for _, s := range superseded {
		omitted += s.end - s.from
	}
	reader.Reset(io.NewSectionReader(f, part.from, part.end-part.from))
	records = make([]byte, part.end-part.from-omitted)
	at, unread := part.from, records
	for _, s := range append(superseded, span{part.end, part.end}) {
		n, err := io.ReadFull(reader, unread[:s.from-at])
		if err == nil {
			_, err = reader.Discard(int(s.end - s.from))
		}
		if err != nil {
			return nil, 0, err
		}
		at, unread = s.end, unread[n:]
	}
	return records, omitted, nil
}

// findSuperseded returns those intents, in order. It stops at any damage or error, which the second pass meets again.
func findSuperseded(reader *bufio.Reader, at int64) (superseded []span) {
	latest := map[key]span{}
	for {
		record, _ := reader.Peek(recordOverhead)
		if len(record) == recordOverhead {
			record, _ = reader.Peek(8 + int(min(binary.BigEndian.Uint32(record[4:]), readBuffer)))
		}
		k, object, fields, size := parseRecord(record)
		if size == 0 {
			break
		}
		if (k == kindIntent && len(fields) > idSize) || (k == kindSettled && len(fields) == idSize) {
			intent := key{string(object), [idSize]byte(fields)}
			if earlier, found := latest[intent]; found {
				superseded = append(superseded, earlier)
			}
			delete(latest, intent)
			if k == kindIntent {
				latest[intent] = span{at, at + int64(size)}
			}
		}
		at += int64(size)
		_, _ = reader.Discard(size) // The buffer has it.
	}
	// The bytes by which the reader will know this log again must stay together.
	superseded = slices.DeleteFunc(superseded, func(s span) bool { return s.end > at-lastBytes })
	slices.SortFunc(superseded, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	return superseded
}

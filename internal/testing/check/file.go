package check

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
)

// A record file is this header, then events. Each event is its length as a varint, a byte for
// each enumeration, the object and flaw with their lengths, the ID, and the numbers as varints.
const fileHeader = "ledgerlock record 1\n"

const maxEncodedEvent = 1 << 16

// File is a Recorder that appends to a record file. It is safe for concurrent use.
type File struct {
	mu      sync.Mutex
	file    *os.File
	out     *bufio.Writer
	scratch []byte
}

// Create starts a new record file.
func Create(path string) (*File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, out: bufio.NewWriterSize(file, 1<<18)}
	_, _ = f.out.WriteString(fileHeader) // a bufio.Writer keeps its error for Flush
	return f, nil
}

// Record adds an event. Close reports whether that worked.
func (f *File) Record(e Event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	b := append(f.scratch[:0], byte(e.Op), byte(e.Outcome), byte(e.Kind), byte(e.Reason))
	for _, text := range [...]string{e.Object, e.Flaw} {
		b = append(binary.AppendUvarint(b, uint64(len(text))), text...)
	}
	b = append(b, e.ID[:]...)
	for _, n := range [...]uint64{uint64(e.Client), uint64(e.Shard), uint64(e.Start), uint64(e.End - e.Start)} {
		b = binary.AppendUvarint(b, n)
	}
	for _, n := range e.numbers() {
		b = binary.AppendUvarint(b, *n)
	}
	f.scratch = b
	_, _ = f.out.Write(binary.AppendUvarint(f.out.AvailableBuffer(), uint64(len(b))))
	_, _ = f.out.Write(b)
}

// Close writes what is buffered.
func (f *File) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return errors.Join(f.out.Flush(), f.file.Close())
}

func (e *Event) numbers() [11]*uint64 {
	return [...]*uint64{&e.Request, &e.Contents, &e.Change, &e.Index, &e.Version, &e.Hash, &e.Previous, &e.Key, &e.Writer, &e.Sum, &e.Epoch}
}

// Scan calls visit for each event of some record files.
func Scan(paths []string, visit func(Event)) error {
	return scan(paths, func([]byte) bool { return true }, visit)
}

func scan(paths []string, wanted func(object []byte) bool, visit func(Event)) error {
	names := map[string]string{}
	for _, path := range paths {
		if err := scanFile(path, func(encoded []byte) bool {
			r := cursor{rest: encoded}
			kinds, object := r.bytes(4), r.field()
			if !wanted(object) {
				return true
			}
			name, ok := names[string(object)]
			if !ok {
				name = string(object)
				names[name] = name
			}
			e := Event{Op: Op(kinds[0]), Outcome: Outcome(kinds[1]), Object: name, Flaw: string(r.field())}
			e.Kind, e.Reason, e.ID = Kind(kinds[2]), Reason(kinds[3]), [16]byte(r.bytes(16))
			e.Client, e.Shard, e.Start = uint32(r.number()), uint32(r.number()), int64(r.number())
			e.End = e.Start + int64(r.number())
			for _, n := range e.numbers() {
				*n = r.number()
			}
			if r.short || len(r.rest) > 0 {
				return false
			}
			visit(e)
			return true
		}); err != nil {
			return fmt.Errorf("the record %q: %w", path, err)
		}
	}
	return nil
}

func scanFile(path string, decode func([]byte) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in, buffer := bufio.NewReaderSize(file, 1<<18), make([]byte, maxEncodedEvent)
	if header, _ := in.ReadSlice('\n'); string(header) != fileHeader {
		return fmt.Errorf("it does not begin with %q", fileHeader)
	}
	for count := 1; ; count++ {
		size, err := binary.ReadUvarint(in)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && size <= maxEncodedEvent {
			if _, err = io.ReadFull(in, buffer[:size]); err == nil && decode(buffer[:size]) {
				continue
			}
		}
		return errors.Join(fmt.Errorf("event %d is damaged or cut short", count), err)
	}
}

// passBytes is how much of the record is in memory at once, where it takes about four times as much.
const passBytes = 256 << 20

// Files checks record files. It reads them in as many passes as keep its memory bounded, each for
// a share of the objects.
func Files(paths []string, o Options) (*Report, error) {
	var total int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		total += info.Size()
	}
	return inPasses(paths, o, uint32(total/passBytes+1))
}

func inPasses(paths []string, o Options, passes uint32) (*Report, error) {
	c := newChecker(o)
	for pass := range passes {
		var h History
		wanted := func(object []byte) bool { return len(object) == 0 || crc32.ChecksumIEEE(object)%passes == pass }
		if err := scan(paths, wanted, h.Record); err != nil {
			return nil, err
		}
		c.history(&h)
	}
	return c.finish(), nil
}

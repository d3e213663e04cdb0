package register

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A copy of the access log is a file that only grows. It has a line with the format and its own checksum, and then a frame for each change:
// its length, its encoding, a CRC-32 of that, and the length again, by which the last one is found without reading the others.
const (
	fileFormat = pb.AccessLogFormat
	heading    = "ledgerlock access log %d"
	// frameAdds is what a frame has beside its change, in three numbers of 4 bytes.
	frameAdds = 12
	// maxFrame keeps a damaged length from being believed.
	maxFrame = 8 << 20
)

// Heading starts a file. The first frame follows it.
var Heading = headingOf(fileFormat)

// headingOf has a checksum, so that a damaged number is not taken for a later format. Every format keeps this line.
func headingOf(format int) string {
	text := fmt.Sprintf(heading, format)
	return fmt.Sprintf("%s crc32 %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// These errors say why a file can't be read to its end.
var (
	ErrDamaged     = errors.New("it is damaged or cut short")
	ErrNewerFormat = errors.New("it is from a later release")
)

// AppendFrame appends a change's frame to a buffer.
func AppendFrame(b, encoded []byte) []byte {
	size := uint32(len(encoded))
	b = append(binary.BigEndian.AppendUint32(b, size), encoded...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(encoded)), size)
}

// FrameSize is the size of a change's frame.
func FrameSize(encoded []byte) int64 { return int64(len(encoded) + frameAdds) }

// ReadFrame returns the next change. It fails with io.EOF if nothing follows.
func ReadFrame(in io.Reader) ([]byte, error) {
	var start [4]byte
	if _, err := io.ReadFull(in, start[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, ErrDamaged
	} else if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(start[:])
	if size > maxFrame {
		return nil, ErrDamaged
	}
	rest := make([]byte, size+8)
	_, err := io.ReadFull(in, rest)
	switch encoded := rest[:size]; {
	case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF):
		return nil, err
	case err != nil || binary.BigEndian.Uint32(rest[size:]) != crc32.ChecksumIEEE(encoded) || [4]byte(rest[size+4:]) != start:
		return nil, ErrDamaged
	default:
		return encoded, nil
	}
}

func readHeading(in *bufio.Reader) error {
	text, err := in.ReadSlice('\n')
	line := string(text)
	var format int
	_, _ = fmt.Sscanf(line, heading, &format) // The format stays 0 if the line is no heading.
	switch {
	case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull):
		return err
	case format > fileFormat && line == headingOf(format):
		return fmt.Errorf("%w: it has format %d, and this one reads formats up to %d", ErrNewerFormat, format, fileFormat)
	case line != Heading:
		return ErrDamaged
	}
	return nil
}

// ReadLog visits a file's changes in order, each with the state after it. Those before an error are sound.
func ReadLog(f host.File, visit func(change *pb.AccessChange, encoded []byte, state *pb.AccessState)) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	return ReadStream(io.NewSectionReader(f, 0, size), visit)
}

// ReadStream is ReadLog for a file that can only be read from its start.
func ReadStream(file io.Reader, visit func(change *pb.AccessChange, encoded []byte, state *pb.AccessState)) error {
	in := bufio.NewReaderSize(file, MaxChange)
	if err := readHeading(in); err != nil {
		return err
	}
	for state := (*pb.AccessState)(nil); ; {
		encoded, err := ReadFrame(in)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var change *pb.AccessChange
		if change, state, err = Follow(state, encoded); err != nil {
			return ErrDamaged
		}
		visit(change, encoded, state)
	}
}

// WriteChanges writes frames from an offset on, after the heading if that is 0. It returns where they end, and does not sync.
func WriteChanges(f host.File, offset int64, changes [][]byte) (end int64, err error) {
	var b []byte
	if offset == 0 {
		b = []byte(Heading)
	}
	for _, encoded := range changes {
		b = AppendFrame(b, encoded)
	}
	_, err = f.WriteAt(b, offset)
	return offset + int64(len(b)), err
}

// WriteFile replaces a file, atomically and durably, with one that has some changes.
func WriteFile(dir host.Dir, name string, changes [][]byte) error {
	return host.Replace(dir, name, name+".tmp", func(f host.File) error {
		host.LeaveToOwner(dir, f, name)
		_, err := WriteChanges(f, 0, changes)
		return err
	})
}

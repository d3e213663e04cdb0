// Package backup is the format of a backup: a directory with a file for each shard, and a manifest that is written last.
//
// A file is a line that names the format, and then frames: a length and a CRC-32, of 4 bytes each, and a message.
// A shard's file is what a wiped replica would be sent, so a node can take it as one more source of a repair.
// Contents are sealed and keys are wrapped, as on a node's disk. A backup holds no root key.
package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// The earlier formats differ only in lacking some fields.
const oldestFormat, newestFormat = 1, pb.BackupFormat

const (
	heading = "ledgerlock backup %d\n"
	// Manifest is the name of the file that holds a pb.Backup.
	Manifest = "manifest"
)

// PartName is the name of a shard's file.
func PartName(shard uint32) string { return fmt.Sprint("shard-", shard) }

// SeedName is its name beside a node's log, where that shard's replica looks for it.
func SeedName(shard uint32) string { return fmt.Sprint("0-seed-", shard) }

// IsSeedName reports whether a name is a seed's, or that of its temporary file.
func IsSeedName(name string) bool { return strings.HasPrefix(name, "0-seed-") }

// ErrDamaged means that a file is not as it was written.
var ErrDamaged = errors.New("it is damaged or cut short")

// ErrRemade means that a part can't seed the repair of a shard that goes on.
var ErrRemade = errors.New("it has remade heads or lacks records, so only a restore or an accepted loss can go on from it")

// Writer writes a file's frames.
type Writer struct{ file io.Writer }

// frames has the buffers of all Writers. A restore from an archive has a Writer open for each of its shards.
var frames = sync.Pool{New: func() any { return new([]byte) }}

func begin(file io.Writer, format int, first transport.Outgoing) (*Writer, error) {
	if _, err := fmt.Fprintf(file, heading, format); err != nil {
		return nil, err
	}
	w := &Writer{file: file}
	return w, w.Write(first)
}

// BeginPart starts a shard's file, with its first frame.
func BeginPart(file io.Writer, part *pb.Part) (*Writer, error) {
	return begin(file, newestFormat-1, part) // The manifest's format speaks for the whole backup.
}

// Write adds a frame.
func (w *Writer) Write(m transport.Outgoing) error {
	length, buffer := 8+m.SizeVT(), frames.Get().(*[]byte)
	defer frames.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], length)
	frame := (*buffer)[:length]
	if _, err := m.MarshalToSizedBufferVT(frame[8:]); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(frame, uint32(length-8))
	binary.BigEndian.PutUint32(frame[4:], crc32.ChecksumIEEE(frame[8:]))
	_, err := w.file.Write(frame)
	return err
}

const manifestPurpose = "ledgerlock backup's manifest"

// SaveManifest finishes a backup. The manifest has the hashes of the other files, so an admin who signs it signs them all. Admin may be nil.
func SaveManifest(place Place, b *pb.Backup, admin *pki.Credentials) error {
	b = b.CloneVT()
	b.Signature = nil
	return place.Write(Manifest, func(file io.Writer) error {
		w, err := begin(file, pb.CopyFormat(newestFormat, b.Map.LevelInUse()), b)
		if err != nil || admin == nil {
			return err
		}
		encoded, _ := b.MarshalVT() // The message has no field that can fail to encode, and none whose order varies.
		hash, signed := sha256.Sum256(encoded), &pb.BackupSignature{Certificate: admin.Certificate.Raw, Ca: admin.CA.Key()}
		if signed.Signature, err = admin.SignFor(manifestPurpose, hash[:]); err != nil {
			return err
		}
		return w.Write(signed)
	})
}

// ReadManifest reads the rest of a manifest's file. If that is signed, it verifies the signature, and leaves the caller to judge the signer.
func (r *Reader) ReadManifest() (*pb.Backup, error) {
	encoded, err := r.frame()
	if err != nil {
		return nil, err
	}
	b, hash := new(pb.Backup), sha256.Sum256(encoded)
	if b.UnmarshalVTUnsafe(encoded) != nil || b.Signature != nil {
		return nil, ErrDamaged
	}
	if _, err := r.in.Peek(1); errors.Is(err, io.EOF) {
		return b, nil
	}
	b.Signature = new(pb.BackupSignature)
	if err := r.Read(b.Signature); err != nil {
		return nil, err
	}
	if _, err := pki.CheckSigned(manifestPurpose, hash[:], b.Signature.Signature, b.Signature.Certificate, b.Signature.Ca); err != nil {
		return nil, fmt.Errorf("it %w, so it has been altered", err)
	}
	return b, nil
}

// Reader reads a file.
type Reader struct {
	io.Closer
	in *bufio.Reader
}

// Open opens a file.
func Open(place Place, name string) (*Reader, error) { return open(place, name, io.Discard) }

func open(place Place, name string, digest io.Writer) (*Reader, error) {
	file, err := place.Read(name)
	if err != nil {
		return nil, err
	}
	r := &Reader{Closer: file, in: bufio.NewReader(io.TeeReader(file, digest))}
	line, err := r.in.ReadSlice('\n')
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return nil, errors.Join(err, file.Close())
	}
	var format int
	if _, err = fmt.Sscanf(string(line), heading, &format); err != nil {
		err = ErrDamaged
	} else if format < oldestFormat || format > newestFormat {
		err = fmt.Errorf("it has format %d, and this release reads formats up to %d", format, newestFormat)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

// Read reads the next frame.
func (r *Reader) Read(m transport.Incoming) error {
	data, err := r.frame()
	if err == nil && m.UnmarshalVTUnsafe(data) != nil {
		return ErrDamaged
	}
	return err
}

func (r *Reader) frame() ([]byte, error) {
	var header [8]byte
	if _, err := io.ReadFull(r.in, header[:]); err != nil {
		return nil, cutShort(err)
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > transport.MaxFrame {
		return nil, ErrDamaged
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r.in, data); err != nil {
		return nil, cutShort(err)
	}
	if crc32.ChecksumIEEE(data) != binary.BigEndian.Uint32(header[4:]) {
		return nil, ErrDamaged
	}
	return data, nil
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrDamaged
	}
	return err
}

// SkipRest reads the file to its end.
func (r *Reader) SkipRest() error {
	_, err := io.Copy(io.Discard, r.in)
	return err
}

// OpenPart opens a shard's file, and reads its first frame.
func OpenPart(place Place, name string) (*Reader, *pb.Part, error) {
	return OpenHashedPart(place, name, io.Discard)
}

// OpenHashedPart is OpenPart, and passes all that is read of the file to a hash.
func OpenHashedPart(place Place, name string, digest io.Writer) (*Reader, *pb.Part, error) {
	r, err := open(place, name, digest)
	if err != nil {
		return nil, nil, err
	}
	part := new(pb.Part)
	if err = r.Read(part); err == nil && (part.Shard == nil || part.Log == nil) {
		err = ErrDamaged
	}
	if err != nil {
		return nil, nil, errors.Join(err, r.Close())
	}
	return r, part, nil
}

// SavePart writes a shard's file from its frames, up to the one that ends them. It returns the part as a manifest has it.
func SavePart(place Place, name string, part *pb.Part, next func(*pb.Transfer) error) (*pb.Part, error) {
	digest, size := sha256.New(), new(byteCount)
	err := place.Write(name, func(file io.Writer) error {
		w, err := BeginPart(io.MultiWriter(file, digest, size), part)
		for frame := new(pb.Transfer); err == nil && !frame.End; {
			frame.Reset()
			if err = next(frame); err == nil {
				err = w.Write(frame)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	part = part.CloneVT()
	part.Sha256, part.Bytes = digest.Sum(nil), int64(*size)
	return part, nil
}

type byteCount int64

func (c *byteCount) Write(b []byte) (int, error) {
	*c += byteCount(len(b))
	return len(b), nil
}

package archive

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A segment is a line that names the format, the length of a SealedHeader in 4 bytes, that header, and a body.
// A body is a SegmentBody, compressed as one S2 block.

const (
	heading   = "ledgerlock archive %d\n"
	maxHeader = 16 << 20
	maxBody   = 64 << 20
)

// DamagedError says that a segment is missing, or is not what the cluster's nodes have signed for its place.
type DamagedError struct {
	Segment string
	// LastSound is an earlier segment to try OpenAt with, or is empty.
	LastSound string
	cause     error
}

func (e *DamagedError) Error() string { return fmt.Sprintf("the segment %s: %v", e.Segment, e.cause) }
func (e *DamagedError) Unwrap() error { return e.cause }

func isDamage(err error) bool { return errors.As(err, new(*DamagedError)) }

// These are causes of a DamagedError.
var (
	errMissing  = errors.New("it is missing")
	errAltered  = errors.New("it has been altered or cut short")
	errReplaced = errors.New("it has been replaced meanwhile")
	errForeign  = errors.New("it is from another cluster")
	errFormat   = errors.New("it has been altered, or is from a later release")
	// ErrFormerCA is what a node's pages get if the node was removed before the CA was replaced.
	ErrFormerCA = errors.New("its signer is from the CA that has been replaced, and was not listed at the rotation")
)

// source is an archive, with the CA whose nodes must have signed it.
type source struct {
	store          backup.Store
	verifier       *proof.Verifier
	trustsFormerCA bool
}

// segment has passed every check that needs no other segment.
type segment struct {
	*pb.SegmentHeader
	hash  []byte // This is the header's.
	pages []page // These are its body's, without those of its annexes.
	// hasBody is false if only the header has been read.
	hasBody bool
}

func (s *segment) base() baseID { return baseID{s.Epoch, s.Base} }
func (s *segment) name() string { return s.base().segment(s.Number) }

func (s *segment) damaged(cause error) error { return &DamagedError{Segment: s.name(), cause: cause} }

// page is one of the two kinds, with a good signature.
type page struct {
	signed  *pb.SignedPage
	size    int // This is that of the bytes that were signed.
	records *pb.RecordPage
	control *pb.ControlPage
}

var errBadPage = errors.New("a page is not the one that its node has signed")

// parsePage takes a page whose proof attests a statement.
func parsePage(signed *pb.SignedPage, statement *proof.Statement) (p page, err error) {
	if p.signed, p.size = signed, len(signed.Page); statement.Kind != proof.Page || statement.Digest != sha256.Sum256(signed.Page) {
		return p, errBadPage
	}
	if statement.Shard == control.Group {
		p.control = new(pb.ControlPage)
		return p, p.control.UnmarshalVT(signed.Page)
	}
	p.records = new(pb.RecordPage)
	return p, p.records.UnmarshalVTUnsafe(signed.Page)
}

func (s source) verifyPage(signed *pb.SignedPage) (page, error) {
	statement, err := s.verifier.VerifyExported(signed.GetProof())
	if err != nil && s.signedUnderFormerCA(signed.GetProof()) {
		if !s.trustsFormerCA {
			return page{}, ErrFormerCA
		}
		statement, err = proof.Parse(signed.Proof.Statement, s.verifier.CA().Cluster)
	}
	if err != nil {
		return page{}, fmt.Errorf("no node of this cluster has signed it: %w", err)
	}
	return parsePage(signed, &statement)
}

func (s source) signedUnderFormerCA(p *pb.Proof) bool {
	cert, err := x509.ParseCertificate(p.GetCertificate())
	return err == nil && s.verifier.SignedUnderFormer(p, cert)
}

// extent says how much of a segment to read.
type extent int

const (
	whole extent = iota
	headerOnly
	untilState // This leaves out the body if the header has the state.
)

// read fails with a DamagedError, or with an error of the store.
func (s source) read(ctx context.Context, base baseID, number uint64, wanted extent) (found *segment, _ error) {
	name := base.segment(number)
	damage, err := s.readObject(ctx, name, func(in *bufio.Reader) (err error) {
		if found, err = s.readHeader(in); err == nil && found.name() != name {
			err = fmt.Errorf("it was written as %s", found.name())
		}
		if err == nil && (wanted == whole || wanted == untilState && found.State == nil) {
			found.pages, err = s.readBody(in, found.Body)
			found.hasBody = true
		}
		return err
	})
	if damage != nil {
		err = &DamagedError{Segment: name, cause: damage}
	}
	return found, err
}

// readObject tells the damage that a function finds in an object, or its absence, from a failure of the store.
func (s source) readObject(ctx context.Context, name string, parse func(*bufio.Reader) error) (damage, failure error) {
	file, err := s.store.Open(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return errMissing, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	watched := &watchedReader{Reader: file}
	if damage = parse(bufio.NewReader(watched)); watched.failure != nil {
		return nil, fmt.Errorf("reading %s: %w", name, watched.failure)
	}
	return damage, nil
}

// watchedReader tells a failure of the store from an object that ends too soon.
type watchedReader struct {
	io.Reader
	failure error
}

func (r *watchedReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if err != nil && err != io.EOF { // A wrapped one is a broken connection.
		r.failure = err
	}
	return n, err
}

func (s source) readHeader(in *bufio.Reader) (*segment, error) {
	line, _ := in.ReadSlice('\n') // A line that is cut short differs.
	var format int
	if _, err := fmt.Sscanf(string(line), heading, &format); err != nil || string(line) != fmt.Sprintf(heading, format) {
		return nil, errAltered
	} else if format < 1 || format > pb.ArchiveFormat {
		return nil, errFormat
	}
	var size uint32
	if binary.Read(in, binary.BigEndian, &size) != nil || size > maxHeader {
		return nil, errAltered
	}
	data, sealed, header := make([]byte, size), new(pb.SealedHeader), new(pb.SegmentHeader)
	if _, err := io.ReadFull(in, data); err != nil || sealed.UnmarshalVTUnsafe(data) != nil || header.UnmarshalVT(sealed.Header) != nil {
		return nil, errAltered
	}
	// The hash comes first, so that damage never passes for another cluster's archive.
	hash, seal := sha256.Sum256(sealed.Header), new(pb.ControlPage)
	if seal.UnmarshalVT(sealed.Seal.GetPage()) != nil || !bytes.Equal(seal.Asked.GetSeal(), hash[:]) {
		return nil, errAltered
	}
	if ca := s.verifier.CA(); !bytes.Equal(header.Cluster, ca.Cluster[:]) || header.Rehearsal != ca.Rehearsal() {
		return nil, errForeign
	}
	if p, err := s.verifyPage(sealed.Seal); err != nil {
		return nil, err
	} else if p.control == nil {
		return nil, errBadPage
	}
	if len(header.Annexes) > 0 && header.State == nil { // A follower goes on from a segment without reading its annexes.
		return nil, errAltered
	}
	return &segment{SegmentHeader: header, hash: hash[:]}, nil
}

// storeBody returns a body as it is stored. It empties the body, so that the pages are freed.
func storeBody(body *pb.SegmentBody) ([]byte, *pb.BodyDigest) {
	data := s2.Encode(nil, encode(body)) // A receipt repeats much of its request.
	body.Reset()
	hash := sha256.Sum256(data)
	return data, &pb.BodyDigest{Sha256: hash[:], Bytes: int64(len(data))}
}

func (s source) readBody(in *bufio.Reader, digest *pb.BodyDigest) (pages []page, _ error) {
	if digest == nil || uint64(digest.Bytes) > maxBody {
		return nil, errAltered
	}
	data, body := make([]byte, digest.Bytes), new(pb.SegmentBody)
	if _, err := io.ReadFull(in, data); err != nil {
		return nil, errAltered
	}
	_, end := in.ReadByte()
	if hash := sha256.Sum256(data); end == nil || !bytes.Equal(hash[:], digest.Sha256) {
		return nil, errAltered
	}
	if size, err := s2.DecodedLen(data); err != nil || size > maxBody {
		return nil, errAltered
	}
	if data, err := s2.Decode(nil, data); err != nil || body.UnmarshalVTUnsafe(data) != nil {
		return nil, errAltered
	}
	certificates := map[uint64][]byte{}
	for _, certificate := range body.Certificates {
		certificates[proof.SignerID(certificate)] = certificate
	}
	for _, signed := range body.Pages {
		if signed.Proof != nil {
			signed.Proof.Certificate = certificates[signed.Proof.Signer]
		}
		p, err := s.verifyPage(signed)
		if err != nil {
			return nil, err
		}
		pages = append(pages, p)
	}
	return pages, nil
}

// addPage takes over a page with an exported proof. The body has each certificate once.
func addPage(body *pb.SegmentBody, signed *pb.SignedPage) {
	certificate := signed.Proof.Certificate
	if !slices.ContainsFunc(body.Certificates, func(c []byte) bool { return bytes.Equal(c, certificate) }) {
		body.Certificates = append(body.Certificates, certificate)
	}
	signed.Proof.Certificate, body.Pages = nil, append(body.Pages, signed)
}

// encodeHead returns all of a segment that comes before its body, for a cluster at a feature level.
func encodeHead(sealed *pb.SealedHeader, level uint32) []byte {
	return append(binary.BigEndian.AppendUint32(fmt.Appendf(nil, heading, pb.CopyFormat(pb.ArchiveFormat, level)), uint32(sealed.SizeVT())), encode(sealed)...)
}

func encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, _ := message.MarshalVT() // These messages have no field that can fail to encode.
	return data
}

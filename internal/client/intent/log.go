package intent

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Format numbers the log's layout. Every format starts with the same header:
//
//	header   "LLINTENT", format (4 bytes), cluster (16), edition (8), CRC-32C of those (4)
//	record   CRC-32C of the rest (4), length of the rest (4), kind (1), object's length (2), object, fields
//
// The edition is random, and new whenever the log is rewritten. Numbers are big-endian.
// A reader passes over a kind of record that it doesn't know.
const Format = pb.StateFormat

const (
	fileName   = "intents.log"
	magic      = "LLINTENT"
	headerSize = len(magic) + 4 + len(pki.ClusterID{}) + 8 + 4
	// recordOverhead is a record's size without its object and fields.
	recordOverhead = 4 + 4 + 1 + 2
)

type kind byte

const (
	kindIntent          kind = iota + 1 // ID, request
	kindSettled                         // ID
	kindHeads                           // a head that is not read, proven head (each a version and a hash), losses (4 bytes), that head's proof
	kindCertificate                     // a signing certificate that proofs name; no object
	kindNodes                           // a pb.NodeList; no object
	_                                   // Releases up to 0.5 wrote a cursor here. It is not read, since the gateway of 0.3 moved it too.
	kindHome                            // the address to dial first, if any; its key stands in the object's place
	kindSender                          // ID, 2 bytes that are not read, the sender's number (8); it comes just before its intent
	_                                   // Release a6a137e1 wrote this kind, which is not read.
	kindDisplaced                       // a head, losses (4 bytes), its proof unless the shard has found it; it follows the object's heads
	kindOpened                          // the mark of the object's latest Open (8 bytes)
	kindVouched                         // a head, the latest epoch that has it (4 bytes); it follows the object's heads
	kindAcknowledgement                 // a pb.OwnAcknowledgement; the client's name stands in the object's place
)

const (
	kindDecision  kind = iota + 32 // a pb.Proof of the latest closure or fence of a shard; no object
	_                              // Release 0.5 wrote this kind, which is not read.
	kindOpenFence                  // the epoch (4 bytes) and number (8) of the newest fence that an Open is known to have taken
	_                              // This kind is unused.
	kindCursor                     // the cursor, losses (4 bytes); it follows the object's heads
	kindOpenStage                  // an Open's token (8 bytes), the ID of its lock's file (8), its stage (1)
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendHeader(b []byte, format uint32, cluster pki.ClusterID, edition uint64) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint32(append(b, magic...), format)
	b = binary.BigEndian.AppendUint64(append(b, cluster[:]...), edition)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

// parseHeader returns the log's edition, or 0 if the header is damaged.
func parseHeader(h *[headerSize]byte, cluster pki.ClusterID) (uint64, error) {
	if string(h[:len(magic)]) != magic || crc32.Checksum(h[:headerSize-4], castagnoli) != binary.BigEndian.Uint32(h[headerSize-4:]) {
		return 0, nil
	}
	if format := binary.BigEndian.Uint32(h[len(magic):]); format != Format {
		return 0, fmt.Errorf("it has format %d, and this release reads format %d", format, Format)
	}
	if owner := pki.ClusterID(h[len(magic)+4:]); owner != cluster {
		return 0, fmt.Errorf("it belongs to cluster %s, not %s", owner, cluster)
	}
	return binary.BigEndian.Uint64(h[headerSize-12:]), nil
}

func appendRecord(b []byte, k kind, object string, fields ...[]byte) []byte {
	start := len(b)
	b = append(b, 0, 0, 0, 0, 0, 0, 0, 0, byte(k))
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(object))), object...)
	for _, field := range fields {
		b = append(b, field...)
	}
	binary.BigEndian.PutUint32(b[start+4:], uint32(len(b)-start-8))
	binary.BigEndian.PutUint32(b[start:], crc32.Checksum(b[start+4:], castagnoli))
	return b
}

// recovering passes on only this cluster's intents, what has become of them, and the marks of Opens. It is for a log whose header is damaged.
// Its heads may be another cluster's, but each request names its own.
func (d *Directory) recovering(k kind, object string, fields []byte) {
	if k == kindOpened || k == kindSender || k == kindSettled || k == kindIntent && bytes.Contains(fields[min(idSize, len(fields)):], d.cluster[:]) {
		d.apply(k, object, fields)
	}
}

// scan calls apply for each intact record, and returns where the last one ends. It goes on past damage,
// since a later intent is what keeps a repeated command from committing twice.
func scan(data []byte, apply func(k kind, object string, fields []byte)) (end int) {
	for at := 0; len(data)-at >= recordOverhead; {
		k, object, fields, size := parseRecord(data[at:])
		switch {
		case size > 0:
			apply(k, string(object), fields)
			at += size
			end = at
		case object != nil && at == end: // Skip this record's name, since whoever chose it could have spelled a record in it.
			at += recordOverhead + len(object)
		default:
			at++
		}
	}
	return end
}

// parseRecord reads the record at the start of some data. The size is 0 unless that is intact. The object is nil unless its length is plausible.
func parseRecord(data []byte) (_ kind, object, fields []byte, size int) {
	if len(data) < recordOverhead {
		return 0, nil, nil, 0
	}
	end := 8 + int64(binary.BigEndian.Uint32(data[4:]))
	fieldsAt := recordOverhead + int(binary.BigEndian.Uint16(data[9:]))
	if int64(fieldsAt) > min(end, recordOverhead+proof.MaxObjectName) {
		return 0, nil, nil, 0
	}
	object = data[recordOverhead:min(fieldsAt, len(data))]
	if end > int64(len(data)) || crc32.Checksum(data[4:end], castagnoli) != binary.BigEndian.Uint32(data) {
		return 0, object, nil, 0
	}
	return kind(data[8]), object, data[fieldsAt:end], int(end)
}

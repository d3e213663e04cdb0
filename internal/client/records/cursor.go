package records

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Cursor is how far a cluster's records have been read. It holds across restarts, splits and accepted losses.
// The zero value is the start. A cursor never changes, and its text may be stored.
type Cursor struct {
	cluster   pki.ClusterID
	prefix    string
	positions []*pb.RecordsPosition // Their ranges follow each other, and cover all hashes.
}

const cursorFormat = pb.CursorFormat

var errBadCursor = fmt.Errorf("%w: the cursor is damaged, or is not one", link.ErrInvalid)

// IsZero reports whether the cursor is the start of any cluster's records, under any prefix.
func (c Cursor) IsZero() bool { return len(c.positions) == 0 }

// forQuery returns the cursor as one of a cluster and a prefix, or an error if it is of others.
func (c Cursor) forQuery(cluster pki.ClusterID, prefix string) (Cursor, error) {
	switch {
	case c.IsZero():
		return Cursor{cluster, prefix, []*pb.RecordsPosition{{Last: math.MaxUint64}}}, nil
	case c.cluster != cluster:
		return c, fmt.Errorf("%w: the cursor is from cluster %s, not %s", link.ErrInvalid, c.cluster, cluster)
	case c.prefix != prefix:
		return c, fmt.Errorf("%w: the cursor is for the prefix %q, not %q", link.ErrInvalid, c.prefix, prefix)
	}
	return c, nil
}

// MarshalText returns one line of ASCII, which ends with a checksum.
func (c Cursor) MarshalText() ([]byte, error) {
	data, err := (&pb.RecordsCursor{Format: cursorFormat, Cluster: c.cluster[:], Prefix: []byte(c.prefix), Positions: c.positions}).MarshalVT()
	return base64.RawURLEncoding.AppendEncode(nil, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))), err
}

// UnmarshalText reads what MarshalText wrote. It ignores white space around that.
func (c *Cursor) UnmarshalText(text []byte) error {
	data, err := base64.RawURLEncoding.AppendDecode(nil, bytes.TrimSpace(text))
	end, stored := len(data)-crc32.Size, new(pb.RecordsCursor)
	if err != nil || end <= 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) || stored.UnmarshalVT(data[:end]) != nil {
		return errBadCursor
	}
	if stored.Format != cursorFormat {
		return fmt.Errorf("the cursor has format %d, and this release reads format %d", stored.Format, cursorFormat)
	}
	var next uint64
	for i, p := range stored.Positions {
		if p.First != next || p.Last < p.First || (p.Last == math.MaxUint64) != (i == len(stored.Positions)-1) {
			return errBadCursor
		}
		next = p.Last + 1
	}
	if len(stored.Cluster) != len(c.cluster) {
		return errBadCursor
	}
	*c = Cursor{pki.ClusterID(stored.Cluster), string(stored.Prefix), stored.Positions}
	return nil
}

// after returns the cursor that follows a page, and the positions of the hashes that the page's shard has left to others.
func (c Cursor) after(page *pb.RecordPage) (_ Cursor, rest []*pb.RecordsPosition) {
	from, covered := page.Asked.From, page.Next.Last
	for _, last := range append(page.LaterEnds, from.Last) {
		if covered < last && last <= from.Last {
			p := from.CloneVT()
			p.First, p.Last, covered = covered+1, last, last
			rest = append(rest, p)
		}
	}
	i := slices.IndexFunc(c.positions, func(p *pb.RecordsPosition) bool { return p.First == from.First })
	return Cursor{c.cluster, c.prefix, slices.Concat(c.positions[:i], []*pb.RecordsPosition{page.Next}, rest, c.positions[i+1:])}, rest
}

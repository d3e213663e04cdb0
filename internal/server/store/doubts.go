package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A version leaves three traces: its object's head, its record and its request. If a salvage could read none of them, it can't even
// name the object. So if it has lost some of each kind, it notes which heads it could not read, as a value that goes with every copy.
// A shard does not give such a head for the current one until the object's next commit.
//
// The seed of a new epoch gets such values too: for the objects whose last versions it can't vouch for, and for the verdicts that
// an earlier loss may have given up. The IDs of those verdicts are too old to tell.

const (
	// doubtsPrefix starts the names of those values. For a salvage's own, the last entry of its store follows.
	doubtsPrefix = "doubts/"
	// unsurePrefix starts those about verdicts, which only a cluster of Level5 has.
	unsurePrefix = doubtsPrefix + "unsure-"
	// namesInDoubtRow bounds the size of one value.
	namesInDoubtRow = 1000
)

// HeadRange is the keys of heads from one until another.
type HeadRange struct{ From, Until string }

// Names returns the range's first name, which need not be that of an object, and the name at which it ends, or "" if it has no end.
func (r HeadRange) Names() (from, until string) {
	if r.Until < PastHeads {
		until = r.Until[1:]
	}
	return r.From[1:], until
}

// Doubt is what one salvage or seed can't vouch for.
type Doubt struct {
	// Heads may not be their objects' last. They are in the order of their starts, and none ends before an earlier one.
	Heads []HeadRange
	// blind is where no copy could read the records, or all the requests. Only a salvage has any.
	blind Holes
	// before is where the doubt ends, so a head whose receipt is there or later is the object's last.
	before position
	// verdicts is nil, or says which records before that may have been given up.
	verdicts *unsureVerdicts
}

// unsureVerdicts are those of a range of hashes, from a position on.
type unsureVerdicts struct {
	first, last uint64
	from        position
}

func (d *Doubt) hasHead(key string) bool {
	after := sort.Search(len(d.Heads), func(i int) bool { return d.Heads[i].From > key })
	return after > 0 && key < d.Heads[after-1].Until
}

func (d *Doubt) hasVerdict(object string, at position) bool {
	if d.verdicts == nil || at < d.verdicts.from || at >= d.before {
		return false
	}
	hash := proof.Locate(object)
	return d.verdicts.first <= hash && hash <= d.verdicts.last
}

// Doubts are those of every salvage and seed in a store's past.
type Doubts []Doubt

// Cover reports whether an object's head may not be its last version. It need not exist.
//
// It leaves out plans and markers. Their readers allow for whatever a loss has taken, and no commit would end the doubt about a new one.
func (doubts Doubts) Cover(name string, o *Object) bool {
	if len(doubts) == 0 || proof.IsRolloutRecord(name) {
		return false
	}
	key := HeadKey(name)
	return slices.ContainsFunc(doubts, func(d Doubt) bool { return o.headAt < d.before && d.hasHead(key) || d.hasVerdict(name, o.headAt) })
}

// CoverRecord reports whether an earlier loss may have given up a record, so that its ID's caller was told that it can never commit.
func (doubts Doubts) CoverRecord(r *Found) bool {
	return r.Kind != 0 && slices.ContainsFunc(doubts, func(d Doubt) bool { return d.hasVerdict(r.Object, r.position) })
}

// HeadDoubts returns the values that put some objects' heads in doubt, for a seed whose log ends at an entry.
func HeadDoubts(objects []string, last uint64) map[string][]byte {
	values := map[string][]byte{}
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(objects))), namesInDoubtRow) {
		var heads []HeadRange
		for _, name := range some {
			heads = append(heads, HeadRange{HeadKey(name), HeadKey(name) + "\x00"})
		}
		data := appendHeads(firstOf(last+1), heads)
		values[fmt.Sprintf("%s%x", doubtsPrefix, sha256.Sum256(data))] = data
	}
	return values
}

// VerdictDoubt returns the value that puts in doubt the verdicts of a range of hashes, from one entry to another.
func VerdictDoubt(firstHash, lastHash, first, last uint64) (name string, data []byte) {
	for _, number := range []uint64{uint64(firstOf(last + 1)), firstHash, lastHash, uint64(firstOf(first))} {
		data = binary.AppendUvarint(data, number)
	}
	return fmt.Sprintf("%s%x", unsurePrefix, data), data
}

// UnreadRequests adds, to some ranges, the positions of the placeholders among a copy's next rows.
func UnreadRequests(ranges Holes, rows []*pb.Transfer_Row) Holes {
	for _, row := range rows {
		if isPositioned(row, contentsRow) && isPlaceholder(row.Value) {
			at := uint64(positionIn(row.Key))
			ranges = ranges.With(&pb.Hole{From: at, To: at + 1})
		}
	}
	return ranges
}

// within returns the parts of some ranges, in any order, that lie in the holes.
func (h Holes) within(holes Holes) (common Holes) {
	for _, r := range h {
		for _, hole := range holes {
			if from, to := max(r.From, hole.From), min(r.To, hole.To); from < to {
				common = append(common, &pb.Hole{From: from, To: to})
			}
		}
	}
	return common
}

// DoubtRow returns the value for a copy of a store at an entry, which has lost some heads, records and requests.
// It returns nil if every version has left a trace.
func DoubtRow(index uint64, heads []HeadRange, holes, unreadRequests Holes) *pb.Transfer_Row {
	blind := unreadRequests.within(holes)
	if len(heads) == 0 || len(blind) == 0 {
		return nil
	}
	data := appendHeads(position(holes[len(holes)-1].To), heads)
	return ValueRow(Point{Index: index}, fmt.Sprint(doubtsPrefix, index), appendHoles(data, blind))
}

func appendHeads(before position, heads []HeadRange) []byte {
	data := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(before)), uint64(len(heads)))
	for _, r := range heads {
		data = wal.AppendSized(wal.AppendSized(data, []byte(r.From)), []byte(r.Until))
	}
	return data
}

func parseDoubt(name string, data []byte) (d Doubt) {
	in := wal.NewCursor(data)
	d.before = position(in.Number())
	if strings.HasPrefix(name, unsurePrefix) {
		d.verdicts = &unsureVerdicts{first: in.Number(), last: in.Number(), from: position(in.Number())}
		return d
	}
	for n := in.Number(); n > 0 && in.More(); n-- {
		if r := (HeadRange{string(in.Sized()), string(in.Sized())}); r.From != "" && r.Until != "" {
			d.Heads = append(d.Heads, r)
		}
	}
	slices.SortFunc(d.Heads, func(a, b HeadRange) int { return strings.Compare(a.From, b.From) })
	for i := 1; i < len(d.Heads); i++ {
		d.Heads[i].Until = max(d.Heads[i].Until, d.Heads[i-1].Until)
	}
	d.blind = readHoles(in)
	return d
}

// DropSettledDoubt takes its own doubt out of a frame of a salvaged copy at an entry, if the holes that are left of it hide no version.
func DropSettledDoubt(frame *pb.Transfer, index uint64, left Holes) {
	key := string(namedKey(valueRow, fmt.Sprint(doubtsPrefix, index)))
	frame.Rows = slices.DeleteFunc(frame.Rows, func(row *pb.Transfer_Row) bool {
		return string(row.Key) == key && len(parseDoubt(doubtsPrefix, namedValue(row.Value)).blind.within(left)) == 0
	})
}

// Doubts returns the store's. They come only with a copy.
func (s *valueSet) Doubts() (doubts Doubts, _ error) {
	values, err := s.ValuesAfter(doubtsPrefix, "", math.MaxInt)
	for _, v := range values {
		doubts = append(doubts, parseDoubt(v.Name, v.Data))
	}
	return doubts, err
}

// DoubtsIn is Doubts for the values of a copy.
func DoubtsIn(values map[string][]byte) (doubts Doubts) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if strings.HasPrefix(name, doubtsPrefix) {
			doubts = append(doubts, parseDoubt(name, values[name]))
		}
	}
	return doubts
}

package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A version leaves three traces: its object's head, its record and its request. If a salvage could read none of them, it can't even
// name the object. So if it has lost some of each kind, it notes which heads it could not read, as a value that goes with every copy.
// A shard does not give such a head for the current one until the object's next commit.

// doubtsPrefix starts the names of those values. The last entry of the salvaged store follows.
const doubtsPrefix = "doubts/"

// HeadRange is the keys of heads from one until another.
type HeadRange struct{ From, Until string }

// Names returns the range's first name, which need not be that of an object, and the name at which it ends, or "" if it has no end.
func (r HeadRange) Names() (from, until string) {
	if r.Until < PastHeads {
		until = r.Until[1:]
	}
	return r.From[1:], until
}

// Doubt is what one salvage may have lost without a trace.
type Doubt struct {
	Heads  []HeadRange // No copy could read these.
	blind  Holes       // No copy could read the records here, or all the requests. This is never empty.
	before position    // No hole reaches this far, so a head whose receipt does is the object's last.
}

// Doubts are those of every salvage in a store's past.
type Doubts []Doubt

// Cover reports whether an object may have had a later version than its head. It need not exist.
//
// It leaves out plans and markers. Their readers allow for whatever a loss has taken, and no commit would end the doubt about a new one.
func (doubts Doubts) Cover(name string, o *Object) bool {
	if len(doubts) == 0 || proof.IsRolloutRecord(name) {
		return false
	}
	for _, d := range doubts {
		key := HeadKey(name)
		if o.headAt < d.before && slices.ContainsFunc(d.Heads, func(r HeadRange) bool { return r.From <= key && key < r.Until }) {
			return true
		}
	}
	return false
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
	data := binary.AppendUvarint(binary.AppendUvarint(nil, holes[len(holes)-1].To), uint64(len(heads)))
	for _, r := range heads {
		data = wal.AppendSized(wal.AppendSized(data, []byte(r.From)), []byte(r.Until))
	}
	return ValueRow(Point{Index: index}, fmt.Sprint(doubtsPrefix, index), appendHoles(data, blind))
}

func parseDoubt(data []byte) (d Doubt) {
	in := wal.NewCursor(data)
	d.before = position(in.Number())
	for n := in.Number(); n > 0 && in.More(); n-- {
		if r := (HeadRange{string(in.Sized()), string(in.Sized())}); r.From != "" && r.Until != "" {
			d.Heads = append(d.Heads, r)
		}
	}
	d.blind = readHoles(in)
	return d
}

// DropSettledDoubt takes its own doubt out of a frame of a salvaged copy at an entry, if the holes that are left of it hide no version.
func DropSettledDoubt(frame *pb.Transfer, index uint64, left Holes) {
	key := string(namedKey(valueRow, fmt.Sprint(doubtsPrefix, index)))
	frame.Rows = slices.DeleteFunc(frame.Rows, func(row *pb.Transfer_Row) bool {
		return string(row.Key) == key && len(parseDoubt(namedValue(row.Value)).blind.within(left)) == 0
	})
}

// Doubts returns the store's. They come only with a copy.
func (s *valueSet) Doubts() (doubts Doubts, _ error) {
	values, err := s.ValuesAfter(doubtsPrefix, "", math.MaxInt)
	for _, v := range values {
		doubts = append(doubts, parseDoubt(v.Data))
	}
	return doubts, err
}

// DoubtsIn is Doubts for the values of a copy.
func DoubtsIn(values map[string][]byte) (doubts Doubts) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if strings.HasPrefix(name, doubtsPrefix) {
			doubts = append(doubts, parseDoubt(values[name]))
		}
	}
	return doubts
}

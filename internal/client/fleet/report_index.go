package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"unique"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// reportIndex is the reports that one listing has shown.
type reportIndex struct {
	reports []listedReport // These are sorted by the objects that they are about.
	// starts divides the values of about into equal ranges. It has the place of each range's first report, and then the end.
	// A search of all of a million reports would spend its time on cache misses.
	starts []int32
}

func newReportIndex(reports []listedReport) reportIndex {
	slices.SortFunc(reports, compareReports)
	index := reportIndex{reports, make([]int32, len(reports)/2+2)}
	for _, r := range reports {
		index.starts[index.rangeOf(r.about)+1]++
	}
	for i := 1; i < len(index.starts); i++ {
		index.starts[i] += index.starts[i-1]
	}
	return index
}

func (index reportIndex) rangeOf(about uint64) uint64 {
	n, _ := bits.Mul64(about, uint64(len(index.starts)-1))
	return n
}

// search returns the place that a report has, or would have.
func (index reportIndex) search(about uint64, name string) (place int, found bool) {
	if len(index.reports) == 0 {
		return 0, false
	}
	bounds := index.starts[index.rangeOf(about):]
	place, found = slices.BinarySearchFunc(index.reports[bounds[0]:bounds[1]], listedReport{about: about, name: name}, compareReports)
	return int(bounds[0]) + place, found
}

// listedReport is a report whose marker a listing has shown.
type listedReport struct {
	about uint64 // This is the end of the marker's name, as a number.
	name  string
	reportHeads
	// read is what a tally has last read there. Most readings are alike, so a million take little room.
	read   unique.Handle[reading]
	readOf reportHeads
	owner  nameKey // This is the author of that marker, if the reading is genuine.
}

// reportHeads are the heads of a report and of its marker.
type reportHeads struct {
	version, marker proof.Version // The first is 0 if the agent has yet to report.
	hash            shortHash     // This is the report's. After a loss, a version's number is used again.
	deleted         bool          // The report is deleted, as a retired agent's is. Its version is then 0.
}

func aboutOf(object string) uint64 {
	sum := sha256.Sum256([]byte(object))
	return binary.BigEndian.Uint64(sum[:])
}

func (r listedReport) markerName() string {
	return fmt.Sprintf("%s%s%016x", r.name, reportMark, r.about)
}

// key is reportOn.key, without the work of making the marker's name.
func (r listedReport) key() nameKey {
	name := append(append(make([]byte, 0, proof.MaxObjectName), r.name...), reportMark...)
	sum := sha256.Sum256(hex.AppendEncode(name, binary.BigEndian.AppendUint64(make([]byte, 0, keyBytes), r.about)))
	return nameKey(sum[:])
}

// listReports lists all that the profile may read, since a report may have any name. It passes on each ordinary object that is no report, in order.
// If hidden is set, it gets the hidden objects that are no markers.
// It brings an earlier index up to date in place, so that a large one is not held twice. After an error it has done only some of that.
func (f Fleet) listReports(ctx context.Context, index reportIndex, other, hidden func(Head)) (reportIndex, error) {
	var added []listedReport
	known, seen := index.reports, make([]bool, len(index.reports))
	note := func(about uint64, name string, heads reportHeads) {
		if i, found := index.search(about, name); found {
			known[i].reportHeads, seen[i] = heads, true
		} else {
			added = append(added, listedReport{about: about, name: name, reportHeads: heads})
		}
	}
	var last Head // This is the last ordinary object. A marker comes right after its report.
	isReport := false
	passLast := func() {
		if last.Object != "" && !isReport {
			other(last)
		}
	}
	err := f.list(ctx, "", func(head Head) {
		if !proof.IsRolloutRecord(head.Object) {
			passLast()
			last, isReport = head, false
			return
		}
		report, key, _ := cutMarker(head.Object)
		switch about, err := strconv.ParseUint(key, 16, 64); {
		case err != nil && hidden != nil:
			hidden(head)
		case err != nil:
		case report != last.Object:
			note(about, strings.Clone(report), reportHeads{marker: head.Version})
		case last.Deleted:
			isReport = true
			note(about, last.Object, reportHeads{marker: head.Version, deleted: true})
		default:
			isReport = true
			note(about, last.Object, reportHeads{version: last.Version, marker: head.Version, hash: shortHash(last.Hash[:])})
		}
	})
	if passLast(); err != nil {
		return index, err
	}
	kept := known[:0]
	for i, r := range known {
		if seen[i] {
			kept = append(kept, r)
		}
	}
	if len(kept) == 0 {
		kept = added
	} else {
		kept = append(kept, added...)
	}
	return newReportIndex(kept), nil
}

func compareReports(a, b listedReport) int {
	if a.about != b.about {
		return cmp.Compare(a.about, b.about)
	}
	return strings.Compare(a.name, b.name)
}

// on returns the reports that claim to be about an object.
func (index reportIndex) on(object string) []listedReport {
	about := aboutOf(object)
	start, _ := index.search(about, "")
	end := start
	for end < len(index.reports) && index.reports[end].about == about {
		end++
	}
	return index.reports[start:end]
}

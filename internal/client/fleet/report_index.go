package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"unique"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// reportIndex is the reports that one listing has shown, sorted by the objects that they are about. It leaves out deleted ones.
type reportIndex []listedReport

// listedReport is a report whose marker a listing has shown.
type listedReport struct {
	about uint64 // This is the reportKey of the object, as a number.
	name  string
	// These are the heads of the report and of its marker. The first is 0 if the agent has yet to report.
	version, marker proof.Version
	// read is what a tally has last read there. Most readings are alike, so a million take little room.
	read unique.Handle[reading]
}

func aboutOf(object string) uint64 {
	sum := sha256.Sum256([]byte(object))
	return binary.BigEndian.Uint64(sum[:])
}

// key is reportOn.key, without the work of making the marker's name.
func (r listedReport) key() nameKey {
	name := append(append(make([]byte, 0, proof.MaxObjectName), r.name...), reportMark...)
	sum := sha256.Sum256(hex.AppendEncode(name, binary.BigEndian.AppendUint64(make([]byte, 0, keyBytes), r.about)))
	return nameKey(sum[:])
}

// listReports lists all that the profile may read, since a report may have any name. It passes on each ordinary object that is no report, in order.
// It brings an earlier index up to date in place, so that a large one is not held twice. After an error it has done only some of that.
func (f Fleet) listReports(ctx context.Context, index reportIndex, other func(Head)) (reportIndex, error) {
	var added reportIndex
	seen := make([]bool, len(index))
	note := func(about uint64, name string, version, marker proof.Version) {
		r := listedReport{about: about, name: name, version: version, marker: marker}
		if i, found := slices.BinarySearchFunc(index, r, compareReports); found {
			index[i].version, index[i].marker, seen[i] = version, marker, true
		} else {
			added = append(added, r)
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
		case err != nil:
		case report != last.Object:
			note(about, strings.Clone(report), 0, head.Version)
		case last.Deleted:
			isReport = true
		default:
			isReport = true
			note(about, last.Object, last.Version, head.Version)
		}
	})
	if passLast(); err != nil {
		return index, err
	}
	kept := index[:0]
	for i, r := range index {
		if seen[i] {
			kept = append(kept, r)
		}
	}
	if len(kept) == 0 {
		kept = added
	} else {
		kept = append(kept, added...)
	}
	slices.SortFunc(kept, compareReports)
	return kept, nil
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
	start, _ := slices.BinarySearchFunc(index, about, func(r listedReport, about uint64) int { return cmp.Compare(r.about, about) })
	end := start
	for end < len(index) && index[end].about == about {
		end++
	}
	return index[start:end]
}

package fleet

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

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
}

// listReports lists all that the profile may read, since a report may have any name.
// It passes on each ordinary object that is no report, in order.
func (f Fleet) listReports(ctx context.Context, other func(Head)) (index reportIndex, err error) {
	var last Head // This is the last ordinary object. A marker comes right after its report.
	isReport := false
	passLast := func() {
		if last.Object != "" && !isReport {
			other(last)
		}
	}
	err = f.list(ctx, "", func(head Head) {
		if !proof.IsRolloutRecord(head.Object) {
			passLast()
			last, isReport = head, false
			return
		}
		report, key, _ := cutMarker(head.Object)
		switch about, err := strconv.ParseUint(key, 16, 64); {
		case err != nil:
		case report != last.Object:
			index = append(index, listedReport{about, strings.Clone(report), 0, head.Version})
		case last.Deleted:
			isReport = true
		default:
			index, isReport = append(index, listedReport{about, last.Object, last.Version, head.Version}), true
		}
	})
	passLast()
	slices.SortFunc(index, func(a, b listedReport) int {
		if a.about != b.about {
			return cmp.Compare(a.about, b.about)
		}
		return strings.Compare(a.name, b.name)
	})
	return index, err
}

// on returns the reports that claim to be about an object.
func (index reportIndex) on(object string) []listedReport {
	about, _ := strconv.ParseUint(reportKey(object), 16, 64) // A key has 16 hexadecimal digits.
	start, _ := slices.BinarySearchFunc(index, about, func(r listedReport, about uint64) int { return cmp.Compare(r.about, about) })
	end := start
	for end < len(index) && index[end].about == about {
		end++
	}
	return index[start:end]
}

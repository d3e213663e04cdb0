package proof

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

const (
	// ReportMark follows a report's name in that of its marker. The nodes know an agent by that name.
	ReportMark = RolloutRecordMark + "report/"
	// MarkerKeyBytes is how much of the SHA-256 of the reported object's name follows that, in hex.
	MarkerKeyBytes = 8
	// NothingShown is what an operator gets for contents of which it may see nothing.
	NothingShown = "-"
)

// IsReportMarker reports whether an object is the marker of an agent's report.
func IsReportMarker(object string) bool { return strings.Contains(object, ReportMark) }

// ReportMarker names the object whose existence says that a report is about a configuration.
func ReportMarker(report, object string) string {
	sum := sha256.Sum256([]byte(object))
	return report + ReportMark + hex.EncodeToString(sum[:MarkerKeyBytes])
}

// ReportOf returns the name of a marker's report.
func ReportOf(marker string) string {
	report, _, _ := strings.Cut(marker, ReportMark)
	return report
}

// IsMarkerOf reports whether a marker's name says that its report is about an object.
func IsMarkerOf(marker, object string) bool { return marker == ReportMarker(ReportOf(marker), object) }

// MarkerContents returns what a marker holds, given the digest that only a reader of the object can make.
func MarkerContents(object string, digest Hash) []byte {
	return fmt.Appendf(nil, "%s\n%s", object, digest)
}

// MarkedObject returns the object that a marker's contents name.
func MarkedObject(contents []byte) string {
	return string(contents[:max(bytes.LastIndexByte(contents, '\n'), 0)])
}

package proof

import "strings"

// ReportMark follows a report's name in that of its marker. An agent watches its marker for as long as it runs,
// and that is how a node knows whose connection it has.
const ReportMark = RolloutRecordMark + "report/"

// IsReportMarker reports whether an object is the marker of an agent's report.
func IsReportMarker(object string) bool { return strings.Contains(object, ReportMark) }

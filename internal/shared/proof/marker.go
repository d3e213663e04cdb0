package proof

import "strings"

// ReportMark follows a report's name in that of its marker. The nodes know an agent by that name.
const ReportMark = RolloutRecordMark + "report/"

// IsReportMarker reports whether an object is the marker of an agent's report.
func IsReportMarker(object string) bool { return strings.Contains(object, ReportMark) }

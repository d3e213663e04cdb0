package sim

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// Faults take every copy of three versions, and then give one node its old log back, which has them all.
func TestALogThatIsPutBackKeepsTheLastCopyOfContents(t *testing.T) {
	var broken error
	if lost := run(t, 242).Counts["version destroyed"]; lost > 0 {
		broken = fmt.Errorf("the contents of %d versions are gone", lost)
	}
	known.Issue(t, "returned-log-loses-last-copy", broken)
}

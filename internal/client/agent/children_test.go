//go:build unix

package agent

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A busy appliance delays the output as the sleep does. The test is not parallel, since a runner reaps every child of the process.
func TestAFailureKeepsOutputThatComesLate(t *testing.T) {
	var output tail
	err := new(runner).run(command{Cmd: shell("(sleep 0.3; echo the cause) & exit 1")}, &output, time.Minute, func() {}, func() {})
	must.Fail(t, err, "exit status 1")
	must.Equal(t, output.String(), "the cause")
}

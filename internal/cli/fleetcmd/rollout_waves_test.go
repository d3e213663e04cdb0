package fleetcmd

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAHigherMaxFailedIsAdvisedOnlyWhereItWouldHelp(t *testing.T) {
	for _, failed := range []bool{true, false} {
		var said strings.Builder
		cmd, n := RolloutCommand(), rolloutResult{WaveResult: new(wavesResult)}
		cmd.SetErr(&said)
		if n.Stopped = ledgerlock.StoppedUnproven; failed {
			n.Stopped = ledgerlock.StoppedFailed
		}
		new(rolloutFlags).adviseStopped(&cli.Invocation{Cmd: cmd, ClientFlags: new(cli.ClientFlags)}, n, "again")
		must.Equal(t, strings.Contains(said.String(), "a higher --max-failed"), failed)
	}
}

package intent

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestAHigherHeadReplacesNoProofThatItsProcessHadNotRead(t *testing.T) {
	var broken error
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		gateway, command := open(p, disk), open(p, disk)
		check(t, gateway.Ready(ctx))
		unjudged := proveIn(command, 0, 3)
		check(t, command.Close())
		proveIn(gateway, 0, 4)
		host.Sleep(ctx, p, time.Second)
		next := open(p, disk)
		check(t, next.Ready(ctx))
		if seen, _ := next.Heads(object).Seen(); seen != unjudged {
			broken = fmt.Errorf("the next call names version %d, and the shard has never judged version %d", seen.Version, unjudged.Version)
		}
	})
	known.Issue(t, "shared-state-hides-rollback", broken)
}

package intent

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// proveIn proves a version of an epoch, in answer to a request that named the process's own proven head.
func proveIn(d *Directory, epoch uint32, version int) proof.Head {
	s := &proof.Statement{Kind: proof.State, Object: object, Epoch: epoch, Head: proof.Head{Version: proof.Version(version), Hash: proof.Hash{byte(epoch)}}}
	seen, seenEpoch := d.Heads(object).Seen()
	d.Heads(object).Prove(s, seen, seenEpoch, &pb.Proof{Statement: s.Encode(cluster)}, certificate)
	return s.Head
}

func expectProven(t *testing.T, d *Directory, want proof.Head) {
	t.Helper()
	check(t, d.Reread(ctx))
	if got, _ := d.Heads(object).Get(); got != want {
		t.Fatalf("the proven head is %v, want %v", got, want)
	}
}

func TestALaterEpochsHeadReplacesNoProofThatItsProcessHadNotRead(t *testing.T) {
	for _, knewObject := range []bool{false, true} {
		for version := 2; version <= 4; version++ {
			w := machine.NewWorld(t, 1)
			run(t, w, func(p *machine.Process) {
				disk := w.NewDisk("state")
				gateway, command := open(p, disk), open(p, disk)
				if check(t, gateway.Ready(ctx)); knewObject {
					proveIn(gateway, 0, 1)
				}
				host.Sleep(ctx, p, time.Second)
				lost := proveIn(command, 0, 3)
				check(t, command.Close())

				proveIn(gateway, 1, version)
				host.Sleep(ctx, p, time.Second)
				expectProven(t, gateway, lost)
				expectProven(t, open(p, disk), lost)

				// The shard has that head after all.
				newest := proveIn(gateway, 1, 5)
				check(t, gateway.Close())
				expectProven(t, open(p, disk), newest)
			})
		}
	}
}

func TestAProofThatIsNotInTheLogYetOutlastsALaterEpochsHead(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		lock, err := p.Dir(disk).Lock()
		check(t, err)
		program, other := open(p, disk), open(p, disk)
		lost := proveIn(program, 0, 2)
		host.Sleep(ctx, p, time.Second)
		check(t, lock.Close())
		proveIn(other, 1, 3)
		check(t, other.Close())

		expectProven(t, program, lost)
		check(t, program.Close())
		expectProven(t, open(p, disk), lost)
	})
}

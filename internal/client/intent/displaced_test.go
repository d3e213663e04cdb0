package intent

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// proveAfter proves a version, in answer to a request that named a head.
func proveAfter(d *Directory, seen proof.Head, version byte) proof.Head {
	s := &proof.Statement{Kind: proof.State, Object: object, Head: proof.Head{Version: proof.Version(version), Hash: proof.Hash{version}}}
	d.Heads(object).Prove(s, seen, 0, &pb.Proof{Statement: s.Encode(cluster)}, certificate)
	return s.Head
}

func proveNext(d *Directory, version byte) proof.Head {
	seen, _ := d.Heads(object).Seen()
	return proveAfter(d, seen, version)
}

// expectToName checks the proven version and the displaced ones, and clears those.
func expectToName(t *testing.T, d *Directory, want string) {
	t.Helper()
	check(t, d.Ready(ctx))
	h := d.Heads(object)
	head, _ := h.Seen()
	versions := []proof.Version{head.Version}
	for head, found := h.Displaced(); found; head, found = h.Displaced() {
		versions = append(versions, head.Version)
		h.Clear(head)
	}
	if check(t, d.Close()); fmt.Sprint(versions) != want {
		t.Errorf("the next call names the versions %v, want %s", versions, want)
	}
}

func TestAHigherHeadReplacesNoProofThatItsProcessHadNotRead(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(gateway *Directory, command func(version byte))
		want      string
	}{
		"the log's is lower":  {func(g *Directory, command func(byte)) { command(3); proveNext(g, 4) }, "[4 3]"},
		"the log's is higher": {func(g *Directory, command func(byte)) { command(4); proveNext(g, 3) }, "[4 3]"},
		"the log has several": {func(g *Directory, command func(byte)) { command(2); command(3); command(4); proveNext(g, 9) }, "[9 4]"},
		"it was read during the call": {func(g *Directory, command func(byte)) {
			command(3)
			check(t, g.Reread(ctx))
			proveAfter(g, proof.Head{}, 4)
		}, "[4 3]"},
		"it was named": {func(g *Directory, command func(byte)) {
			command(3)
			check(t, g.Reread(ctx))
			proveNext(g, 4)
		}, "[4]"},
		"it is the same": {func(g *Directory, command func(byte)) { command(4); proveNext(g, 4) }, "[4]"},
	} {
		t.Run(name, func(t *testing.T) {
			w := machine.NewWorld(t, 1)
			run(t, w, func(p *machine.Process) {
				disk := w.NewDisk("state")
				gateway := open(p, disk)
				check(t, gateway.Ready(ctx))
				test.meanwhile(gateway, func(version byte) {
					command := open(p, disk)
					check(t, command.Ready(ctx))
					proveNext(command, version)
					check(t, command.Close())
				})
				host.Sleep(ctx, p, time.Second)
				expectToName(t, open(p, disk), test.want)
				expectToName(t, open(p, disk), test.want[:2]+"]")
			})
		})
	}
}

func TestAnAcknowledgedLossTakesTheDisplacedProofs(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		gateway, command := open(p, disk), open(p, disk)
		check(t, gateway.Ready(ctx))
		lost := proveNext(command, 3)
		check(t, command.Close())
		proveNext(gateway, 4)
		host.Sleep(ctx, p, time.Second)
		gateway.Heads(object).Reinstate(lost)
		gateway.Heads(object).Forget(lost)
		expectToName(t, gateway, "[0]")
		expectToName(t, open(p, disk), "[0]")
	})
}

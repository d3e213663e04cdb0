package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// It learns of its removal from its saved map, before any other node can tell it.
func TestARemovedNodeDoesNotListenAfterARestart(t *testing.T) {
	c := newChangingCluster(t)
	c.replaceNode(c.a, "d")
	c.a.restart()
	c.RunFor(time.Second)
	var err error
	c.NewMachine("caller").Do(pki.Identity{Role: pki.Admin, Name: "admin"}, patience, func(p *machine.Process) {
		_, err = p.Dial(p.Context(), c.a.Name, pki.Node, time.Second)
	})
	must.Fail(t, err, "refused")
}

package frontend_test

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANodeDoesNotWaitBehindEveryClient(t *testing.T) {
	const loops, clientsOfLoop, nodeTag = 2, 270, 9 // That is more than one turn reads.
	r := newRig(t, transport.NewSystemPoller, frontend.DefaultLimits)
	var clients []client
	for i := range loops * clientsOfLoop {
		clients = append(clients, r.dial(pki.Client, fmt.Sprint("client-", i)))
	}
	nodes := []client{r.dial(pki.Node, "a"), r.dial(pki.Node, "b")}
	send := func(all []client, tag uint64) {
		for _, c := range all {
			c.Send(commit(tag, 1))
			must.Do(c.Drain(t.Context(), 0))
		}
	}
	receive := func(count int) {
		for range count {
			<-r.calls
		}
	}
	send(append(clients, nodes...), 1) // The loops have taken on every connection once they have read these.
	receive(len(clients) + len(nodes))

	r.hold.Lock()
	send(clients[:loops], 2)
	receive(loops)
	send(clients, 3)
	send(nodes, nodeTag)
	r.hold.Unlock()
	after := 0
	for range len(clients) + len(nodes) {
		if after++; (<-r.calls).Request.Tag == nodeTag {
			after = 0
		}
	}
	if after < clientsOfLoop/2 {
		t.Errorf("only %d calls of clients were read after the nodes' calls", after)
	}
}

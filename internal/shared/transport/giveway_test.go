package transport

import (
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnOverloadedNodeSpacesOutClientsHandshakes(t *testing.T) {
	const clients = 10
	p := newPorch(t)
	p.givingWay.Lock() // The listener already serves.
	p.GiveWay(func() bool { return true })
	must.Do(p.visit(t.Context(), holder(p.issuer, pki.Node)))
	must.Do(p.visit(t.Context(), holder(p.issuer, pki.Admin)))
	p.givingWay.Unlock()

	as, began := holder(p.issuer, pki.Client), time.Now()
	var visits sync.WaitGroup
	for range clients {
		visits.Go(func() { must.Do(p.visit(t.Context(), as)) })
	}
	if visits.Wait(); time.Since(began) < clients*overloadedGap {
		t.Errorf("%d handshakes took only %v", clients, time.Since(began))
	}
}

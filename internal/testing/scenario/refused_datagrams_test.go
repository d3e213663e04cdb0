package scenario

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestARevokedClientWithATicketLeavesAtMostOneWriteInDoubt(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	must.Get(c.officer().revoke(applianceID.Name).wait())
	for i := range 5 {
		v, err := k.put(fmt.Sprint("late ", i)).wait()
		if i > 0 && !errors.Is(err, ledgerlock.ErrDenied) {
			t.Fatalf("write %d ended as %v, with the error %v", i+1, v.Outcome, err)
		}
		c.RunFor(time.Second)
	}
}

func TestAClientWhoseTicketsAreAllRefusedAsksEverMoreRarely(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	tickets := map[string]bool{}
	c.OnDatagram = func(d *machine.Datagram) {
		if !d.Answer {
			refusal := datagram.AppendRefusal(nil, d.Payload)
			d.Drop, tickets[string(refusal)] = true, true
			d.Flow.Inject(refusal)
		}
	}
	k.commitsWithin(150 * time.Millisecond)
	c.RunFor(30 * time.Second)
	if len(tickets) > 6 {
		t.Errorf("it has had %d tickets", len(tickets))
	}
	c.OnDatagram = nil
	c.RunFor(time.Minute)
	k.commitsByDatagram()

	c.rotate(true) // One answer has ended that wait.
	c.RunFor(time.Second)
	k.commitNext()
	c.RunFor(3 * time.Second)
	k.commitsByDatagram()
}

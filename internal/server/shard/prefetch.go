package shard

import (
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// needsDisk reports whether applying a request may wait for the disk. The control group keeps its state only in its store.
func (m *machine) needsDisk(request *pb.Request) bool {
	return m.ledger == nil || m.ledger.NeedsDisk(request)
}

// Prefetch implements replica.Machine.
func (m *machine) Prefetch(e *replica.Entry, later []store.Request) []func() {
	if m.ledger == nil {
		return nil
	}
	prefetch := m.ledger.NewPrefetch()
	var decoder pb.RequestDecoder // The machine's own holds the request that is being applied.
	addLogged := func(requests []store.Request) {
		for _, logged := range requests {
			if request, err := decoder.Decode(logged.Data); err == nil {
				prefetch.Add(request)
			}
		}
	}
	addLogged(e.Requests)
	for _, proposed := range e.Calls {
		if c := proposed.(*call.Call); len(c.Entry) == 0 {
			prefetch.Add(c.Request)
		}
	}
	addLogged(later)
	return prefetch.Reads
}

// errNeedsReader means that admitting a call would read the disk, which an event loop must not.
var errNeedsReader = errors.New("the call must be admitted by one of the disk's readers")

func (g *Shard) submitFromReader(c *call.Call) {
	g.set.reads.add(c, func() { g.submitAlone(c) })
}

// submitAlone is submit for a goroutine that may wait.
func (g *Shard) submitAlone(c *call.Call) {
	b := Batch{mayRead: true}
	g.submit(c, &b)
	b.Flush()
}

// admitRepeat is Ledger.AdmitRepeat, which looks for the ID's record.
func (g *Shard) admitRepeat(request *pb.Request, b *Batch) (*pb.Request, error) {
	l := g.ledger.Load()
	if !b.mayRead && l.NeedsDisk(request) {
		return nil, errNeedsReader
	}
	return l.AdmitRepeat(request, &g.set.admitEnv)
}

package shard

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// submitInTurn is submit, for a call that may first have to wait for other writers of its object.
func (g *Shard) submitInTurn(c *call.Call, b *Batch) {
	if !g.passesNotice(c) {
		return
	}
	proceed, next := g.set.turns.Enter(c)
	if proceed && unpacksToMuch(c) {
		g.submitFromUnpacker(c)
	} else if proceed {
		g.submit(c, b)
	}
	for _, c := range next {
		g.set.Router.Route(c, b)
	}
}

// parkAdmitted gives the router back a call that was admitted, but not decided.
func (s *Set) parkAdmitted(proposed replica.Call) {
	c := proposed.(*call.Call)
	s.turns.Dropped(c)
	s.Router.Park(c)
}

// Resubmit implements turns.Router.
func (s *Set) Resubmit(calls []*call.Call) {
	for _, c := range calls {
		s.Router.Route(c, &s.resubmitted)
	}
	s.resubmitted.Flush()
}

// LeadsObject implements turns.Router.
func (s *Set) LeadsObject(object string) bool {
	return s.Get(s.Router.ShardAt(proof.Locate(object))).Leads()
}

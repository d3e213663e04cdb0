package adminapi

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// keepsApart checks a record's prefixes against their neighbours, if the caller has asked for that, and notes on the change what it has gone by.
// It returns false if it has refused the call. It may read the whole register, so it needs a goroutine of its own.
func (a *API) keepsApart(c *call.Call, record *pb.AccessChange, change *pb.ControlCall) bool {
	if !c.Request.GetAccess().KeepApart || len(change.Record) == 0 {
		return true
	}
	v, now := a.Access.View(), a.Clock.Now()
	err := v.Table.CheckApart(func(yield func(pki.Identity) bool) {
		for _, terms := range record.Enrolments {
			for _, name := range terms.Names {
				if !yield(register.IdentityIn(terms, name)) {
					return
				}
			}
		}
	}, now)
	if err == nil && record.Token != nil {
		err = v.Table.CheckTokenApart(record.Token, now)
	}
	if err != nil {
		c.Fail(pb.Reply_INVALID, "%v", err)
		return false
	}
	change.JudgedAt = new(v.State.GetNumber())
	return true
}

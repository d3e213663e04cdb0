package adminapi

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// These bound the entries and the changes of one reply, in bytes.
const maxPage, maxChanges = 256 << 10, 1 << 20

// serveAccess answers a call on the access log. The control group says which change is the last, and this node's copy has the rest.
func (a *API) serveAccess(c *call.Call, call *pb.AccessCall) {
	if changes := call.GetChanges(); changes.GetAsKnown() {
		a.Runtime.Go(func() { c.Answer(&pb.Reply{Access: a.read(call)}) })
		return
	}
	change, answer := new(pb.ControlCall), func() { c.Answer(&pb.Reply{Access: a.read(call)}) }
	switch call := call.Call.(type) {
	case *pb.AccessCall_Record:
		given := &pb.AccessChange{Enrolments: call.Record.GetEnrolments(), Revocations: call.Record.GetRevocations(), FormerClients: call.Record.GetFormerClients()}
		given.ReportedActs, given.EndsInterim, given.EarlierKeys = call.Record.GetReportedActs(), call.Record.GetEndsInterim(), call.Record.GetEarlierKeys()
		if len(given.Enrolments) > 0 {
			a.changeAccess(c, change, func() { a.enroll(c, given, answer) })
			return
		}
		change.Record, _ = given.MarshalVT() // The message has no field that can fail to encode.
	case *pb.AccessCall_Changes_:
		a.changeAccess(c, change, func() { a.answerAnchored(c) })
		return
	case *pb.AccessCall_Relabel:
		a.changeAccess(c, change, func() { a.relabel(c, call.Relabel) })
		return
	case *pb.AccessCall_Confirm:
		change.Confirm = &call.Confirm
	case *pb.AccessCall_CreateToken, *pb.AccessCall_TokenNames, *pb.AccessCall_RevokeToken, *pb.AccessCall_ReplaceIssuer, *pb.AccessCall_RetireIssuersBefore, *pb.AccessCall_Grace, *pb.AccessCall_Renewers:
		a.changeAccess(c, change, func() { a.changeIssuer(c, c.Request.GetAccess()) })
		return
	}
	a.changeAccess(c, change, answer)
}

// enroll judges a record that has enrolments, once the node's register is current, and makes it a change.
func (a *API) enroll(c *call.Call, record *pb.AccessChange, then func()) {
	t := a.Access.View().Table
	if err := t.CheckKeys(record.Enrolments); err != nil {
		c.Fail(pb.Reply_INVALID, "%v", err)
		return
	}
	record.RevokedTokens = t.EndedByReadmission(record.Enrolments)
	change := new(pb.ControlCall)
	change.Record, _ = record.MarshalVT() // The message has no field that can fail to encode.
	if a.keepsApart(c, record, change) {
		a.changeAccess(c, change, then)
	}
}

// changeAccess makes a change, which may be empty, and goes on once this node's copy of the log has it. It answers any failure itself.
func (a *API) changeAccess(c *call.Call, change *pb.ControlCall, then func()) {
	a.change(c, change, func(reply *pb.Reply) {
		m := reply.Control.GetMap()
		switch {
		case reply.Status == pb.Reply_INVALID && change.JudgedAt != nil && c.Request.GetAccess().GetRelabel() != nil: // The admin must look again.
			c.Answer(&pb.Reply{Access: &pb.AccessReply{Overtaken: true}})
		case reply.Status == pb.Reply_INVALID && change.JudgedAt != nil: // It has been overtaken, and the caller tries again.
			c.Busy(reply.Detail)
		case reply.Status != pb.Reply_OK:
			c.Answer(call.StatusOnly(reply))
		case m.LevelInUse() < pb.Level2: // The control group has ignored the call.
			c.Busy("the cluster has no access log until it has raised its feature level")
		default:
			a.Runtime.Go(func() {
				if a.Await(func() bool { return a.Access.Number() >= m.Access.GetNumber() }) {
					then()
				} else {
					c.Fail(pb.Reply_UNAVAILABLE, "this node has yet to get the last changes of the access log")
				}
			})
		}
	})
}

// answerAnchored answers with changes only once the anchors know of them, and of the node's map. The admins' record gets those,
// so a record that is ahead of the anchors proves a rollback.
func (a *API) answerAnchored(c *call.Call) {
	reply := a.read(c.Request.GetAccess())
	last := reply.State.GetNumber()
	if len(reply.Changes) > 0 {
		last = c.Request.GetAccess().GetChanges().GetAfter() + uint64(len(reply.Changes))
	}
	var m *pb.ClusterMap // This is the first map that is seen to have the last change. Gossip may bring a change before its map.
	anchored := func() bool {
		if m == nil || m.Access.GetNumber() < last {
			m = a.Map()
		}
		return m.Access.GetNumber() >= last && a.anchored.MapVersion() >= m.Version
	}
	if a.Await(anchored) {
		c.Answer(&pb.Reply{Access: reply})
	} else {
		c.Fail(pb.Reply_UNAVAILABLE, "this node's anchors do not store the last changes of the access log")
	}
}

// read answers a call from what this node has.
func (a *API) read(call *pb.AccessCall) *pb.AccessReply {
	v := a.Access.View()
	reply := &pb.AccessReply{State: v.State, Issuer: v.Table.Issuer(), Ca: a.own.Current().CA.Key()}
	switch call := call.Call.(type) {
	case *pb.AccessCall_LookUp:
		fill(reply, func(yield func(register.Entry) bool) {
			for _, name := range call.LookUp.GetNames() {
				if !yield(v.Table.Lookup(name)) {
					return
				}
			}
		})
	case *pb.AccessCall_Page_:
		entries := v.Table.Entries
		if call.Page.GetOnlyRevoked() {
			entries = v.Table.Revocations
		}
		fill(reply, entries(call.Page.GetPrefix(), call.Page.GetAfter()))
	case *pb.AccessCall_Changes_:
		reply.Changes = a.Access.After(call.Changes.GetAfter(), maxChanges)
	case *pb.AccessCall_TokensAfter:
		reply.Tokens = listTokens(v.Table, call.TokensAfter)
	case *pb.AccessCall_RevokeToken:
		if token := v.Table.Token(call.RevokeToken); token != nil {
			reply.Tokens = []*pb.TokenState{token}
		}
	case *pb.AccessCall_CutBy:
		reply.Prefix = v.Table.CutBy(call.CutBy)
	}
	return reply
}

// fill gives a reply as many entries as fit.
func fill(reply *pb.AccessReply, entries func(func(register.Entry) bool)) {
	more := true
	for batch, last := range register.Batches(func(yield func(register.Entry) bool) {
		for e := range entries {
			if !yield(e) {
				return
			}
		}
		more = false
	}, maxPage) {
		if reply.Entries = batch; more {
			reply.MoreAfter = last
		}
		return
	}
}

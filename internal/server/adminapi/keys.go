package adminapi

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// rotateKeys has the control group move on from the generation that the admin saw. If the schedule has done so first, the call is only listed in the admin log.
func (a *API) rotateKeys(c *call.Call, rotate *pb.RotateKeys) {
	finish := func(reply *pb.Reply) {
		answer := call.StatusOnly(reply)
		if state := reply.Control; state != nil {
			answer.Control = &pb.ControlState{
				Keyring:   &pb.Keyring{Active: state.Keyring.GetActive(), Next: state.Keyring.GetNext()},
				RotatedMs: state.RotatedMs, RetiredBelow: state.RetiredBelow,
			}
		}
		c.Answer(answer)
	}
	var advance func(*pb.Reply)
	advance = func(reply *pb.Reply) {
		keyring, from := reply.Control.GetKeyring(), rotate.GetFrom()
		switch {
		case keyring == nil || keyring.Active < from || reply.Status != pb.Reply_OK:
			finish(reply)
		case rotate.GetEmergency() && keyring.InTurnSince <= from: // No number of plain rotations stands in for it.
			call := control.Rotation(keyring, a.roots, true)
			call.Author = c.Caller.Name()
			a.cluster.AskControl(call, func(after *pb.Reply) {
				if after.Control.GetKeyring().GetActive() > keyring.Active {
					advance(after)
				} else {
					finish(after)
				}
			})
		case !rotate.GetEmergency() && (keyring.Active == from || control.Overtaken(reply.Control, from)):
			call := control.Rotation(keyring, a.roots, false)
			call.Rotate.From = from
			if !rotate.GetRoutine() {
				call.Author = c.Caller.Name()
			}
			a.cluster.AskControl(call, finish)
		default:
			finish(reply)
		}
	}
	a.cluster.AskControl(new(pb.ControlCall), advance)
}

// useRoot has the control group change the root key. The admin has checked that every node has it.
func (a *API) useRoot(c *call.Call, use *pb.UseRoot) {
	finish := func(reply *pb.Reply) {
		c.Answer(call.StatusOnly(reply))
	}
	a.cluster.AskControl(new(pb.ControlCall), func(reply *pb.Reply) {
		keyring := reply.Control.GetKeyring()
		if keyring == nil || keyring.Revision != use.GetRevision() {
			finish(reply)
		} else if change, err := control.RootChange(keyring, a.roots.Current(), use.GetRoot()); err != nil {
			c.Fail(pb.Reply_INVALID, "%v", err)
		} else {
			a.change(c, change, finish)
		}
	})
}

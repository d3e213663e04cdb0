package adminapi

import (
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// rotateKeys has the control group move on from the generation that the admin saw. If the schedule has done so first, the call is only listed in the admin log.
func (a *API) rotateKeys(c *frontend.Call, rotate *pb.RotateKeys) {
	finish := func(reply *pb.Reply) {
		answer := frontend.StatusOnly(reply)
		if state := reply.Control; state != nil {
			answer.Control = &pb.ControlState{
				Keyring:   &pb.Keyring{Active: state.Keyring.GetActive(), Next: state.Keyring.GetNext()},
				RotatedMs: state.RotatedMs, RetiredBelow: state.RetiredBelow,
			}
		}
		c.Answer(answer)
	}
	a.cluster.AskControl(new(pb.ControlCall), func(reply *pb.Reply) {
		if keyring := reply.Control.GetKeyring(); keyring != nil && (keyring.Active == rotate.GetFrom() || control.Overtaken(reply.Control, rotate.GetFrom())) {
			call := control.Rotation(keyring, a.roots, rotate.GetEmergency())
			call.Rotate.From, call.Author = rotate.GetFrom(), c.Request.Caller
			a.cluster.AskControl(call, finish)
		} else {
			finish(reply)
		}
	})
}

// useRoot has the control group change the root key. The admin has checked that every node has it.
func (a *API) useRoot(c *frontend.Call, use *pb.UseRoot) {
	finish := func(reply *pb.Reply) {
		c.Answer(frontend.StatusOnly(reply))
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

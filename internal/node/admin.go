package node

import (
	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// rotateKeys has the control group move on from the generation that the admin saw.
func (n *node) rotateKeys(c *call, rotate *pb.RotateKeys) {
	finish := func(reply *pb.Reply) {
		answer := statusOnly(reply)
		if state := reply.Control; state != nil {
			answer.Control = &pb.ControlState{
				Keyring:   &pb.Keyring{Active: state.Keyring.GetActive(), Next: state.Keyring.GetNext()},
				RotatedMs: state.RotatedMs, RetiredBelow: state.RetiredBelow,
			}
		}
		c.Answer(answer)
	}
	n.ask(control.Request(new(pb.ControlCall)), func(reply *pb.Reply) {
		if keyring := reply.Control.GetKeyring(); keyring != nil && keyring.Active == rotate.GetFrom() {
			n.ask(control.Request(control.Rotation(keyring, n.RootKeys, rotate.GetEmergency())), finish)
		} else {
			finish(reply)
		}
	})
}

// changeMap has the control group make a change, which may be empty, and answers with the map after it.
func (n *node) changeMap(change *pb.MapChange, done func(*pb.Reply)) {
	n.ask(control.Request(&pb.ControlCall{Change: change}), func(reply *pb.Reply) {
		answer := statusOnly(reply)
		switch state := reply.Control; {
		case state == nil:
		case state.Map == nil:
			answer.Status, answer.Detail, answer.RetryAfterMs = pb.Reply_UNAVAILABLE, "the control group is starting", retryAfterMillis
		case state.Refusal != "":
			answer.Status, answer.Detail = pb.Reply_INVALID, state.Refusal
			fallthrough
		default:
			n.learn(state.Map)
			answer.Control = &pb.ControlState{Map: state.Map}
		}
		done(answer)
	})
}

// useRoot has the control group change the root key. The admin has checked that every node has it.
func (n *node) useRoot(c *call, use *pb.UseRoot) {
	finish := func(reply *pb.Reply) {
		c.Answer(statusOnly(reply))
	}
	n.ask(control.Request(new(pb.ControlCall)), func(reply *pb.Reply) {
		keyring := reply.Control.GetKeyring()
		if keyring == nil || keyring.Revision != use.GetRevision() {
			finish(reply)
		} else if change, err := control.RootChange(keyring, n.RootKeys.Current(), use.GetRoot()); err != nil {
			c.Fail(pb.Reply_INVALID, "%v", err)
		} else {
			n.ask(control.Request(change), finish)
		}
	})
}

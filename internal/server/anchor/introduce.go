package anchor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// ErrKnown means that a node's name has been in use.
var ErrKnown = errors.New("knows a node of that name already")

// Introduce registers a new node with running anchors: an admin's act, made on the node's own network.
// It fails if any anchor knows the node, and unless so many answer that one of them would. Repeating it
// changes nothing. It speaks as incarnation 0, so it fences nobody, and its record is below all others.
func Introduce(ctx context.Context, c SetConfig) error {
	first := &pb.Record{Version: &pb.Stamp{Counter: 1}}
	var asked []func(*pb.Record) (*pb.AnchorReply, error)
	var failures error
	var round tally
	for _, a := range c.Anchors {
		ask, release := visit(ctx, c, a)
		defer release()
		switch reply, err := ask(nil); {
		case err != nil:
			failures = errors.Join(failures, err)
		case reply.Status == pb.AnchorReply_SUPERSEDED || reply.Record != nil && !reply.Record.EqualVT(first):
			return fmt.Errorf("%s %w", a.Name, ErrKnown)
		default:
			asked = append(asked, ask)
			round.add(reply)
		}
	}
	if !round.sufficient(len(c.Anchors), c.Budget) {
		return fmt.Errorf("only %d of the node's %d anchors answer, which can't prove that it is new: %w", len(asked), len(c.Anchors), failures)
	}
	for _, ask := range asked {
		if _, err := ask(first); err != nil {
			return err
		}
	}
	return nil
}

// visit connects to an anchor, and returns the way to claim or write on that boot.
func visit(ctx context.Context, c SetConfig, a *pb.AnchorInfo) (ask func(*pb.Record) (*pb.AnchorReply, error), release func()) {
	failed := func(err error) (*pb.AnchorReply, error) {
		return nil, fmt.Errorf("%s at %s: %w", a.Name, a.Address, err)
	}
	conn, err := transport.DialMachine(ctx, c.Runtime, c.Network, a.Address, pki.Identity{Role: pki.Anchor, Name: a.Name}, pb.Hello_ANCHOR, c.Timeout)
	if err != nil {
		return func(*pb.Record) (*pb.AnchorReply, error) { return failed(err) }, func() {}
	}
	progress, stop := transport.Watch(ctx, c.Runtime, conn, c.Timeout)
	hello, err := conn.ReceiveHello()
	return func(record *pb.Record) (*pb.AnchorReply, error) {
		if err != nil {
			return failed(err)
		}
		progress(c.Timeout)
		defer progress(c.Timeout * 2 * time.Duration(len(c.Anchors)))
		conn.Send(&pb.AnchorRequest{Tag: 1, Boot: hello.Boot, Record: record, Moves: a.Moves, Moved: latest(nil, c.Anchors)})
		reply := new(pb.AnchorReply)
		if err := conn.Receive(reply, transport.MaxFrame); err != nil {
			return failed(err)
		}
		if reply.Status == pb.AnchorReply_OTHER_BOOT || record != nil && reply.Status != pb.AnchorReply_OK {
			return failed(fmt.Errorf("it answers %s", reply.Status))
		}
		return reply, nil
	}, func() { stop(); conn.Close() }
}

package anchor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor/quorum"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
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
	first, set := &pb.Record{Version: &pb.Stamp{Counter: 1}}, pb.NewAnchorSet(c.Anchors, uint32(c.Budget))
	asks, replies := make([]func(*pb.Record) (*pb.AnchorReply, error), len(set.Anchors)), make([]*pb.AnchorReply, len(set.Anchors))
	errs, releases, visits := make([]error, len(asks)), make([]func(), len(asks)), host.NewGroup(c.Runtime)
	for place, a := range set.Anchors { // The anchors of a lost site then cost one time-out together.
		visits.Go(func() {
			asks[place], releases[place] = visit(ctx, c, set, a)
			replies[place], errs[place] = asks[place](nil)
		})
	}
	visits.Wait()
	for _, release := range releases {
		defer release()
	}
	answers := 0
	for place, a := range set.Anchors {
		switch reply := replies[place]; {
		case reply == nil:
			asks[place] = nil
		case reply.Status == pb.AnchorReply_SUPERSEDED || reply.Record != nil && !reply.Record.EqualVT(first):
			return fmt.Errorf("%s %w", a.Name, ErrKnown)
		default:
			answers++
		}
	}
	if !c.suffice(replies) {
		return errors.Join(fmt.Errorf("only %d of the node's %d anchors answer, which can't prove that it is new", answers, len(c.Anchors)), errors.Join(errs...))
	}
	for place, ask := range asks {
		if ask == nil {
			continue
		}
		reply, err := ask(first)
		if err != nil {
			return err
		}
		replies[place].Life = cmp.Or(reply.Life, replies[place].Life)
	}
	if !c.suffice(replies) {
		return errors.New("an anchor has restarted meanwhile: try again")
	}
	return nil
}

// suffice reports whether the replies of a set's anchors make a sufficient round. They are by place, and nil for one that did not answer.
func (c SetConfig) suffice(replies []*pb.AnchorReply) bool {
	var lives quorum.Tally
	for place, reply := range replies {
		lives.Add(place, new(standingOf(reply.GetLife())))
	}
	counted := 0
	for place := range replies {
		if lives.Counts(place) {
			counted++
		}
	}
	return counted >= quorum.Majority(len(c.Anchors))
}

// visit connects to an anchor, and returns the way to claim or write on that boot.
func visit(ctx context.Context, c SetConfig, set *pb.AnchorSet, a *pb.AnchorInfo) (ask func(*pb.Record) (*pb.AnchorReply, error), release func()) {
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
		conn.Send(&pb.AnchorRequest{Tag: 1, Boot: hello.Boot, Record: record, Moved: latest(nil, c.Anchors), Set: set})
		reply := new(pb.AnchorReply)
		if err := conn.Receive(reply, transport.MaxFrame); err != nil {
			return failed(err)
		}
		if reply.Status != pb.AnchorReply_OK && (record != nil || reply.Status != pb.AnchorReply_SUPERSEDED) {
			return failed(fmt.Errorf("it answers %s", reply.Status))
		}
		return reply, nil
	}, func() { stop(); conn.Close() }
}

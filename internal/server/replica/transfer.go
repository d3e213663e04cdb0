package replica

import (
	"context"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	transferFrame = 1 << 20
	// A transfer ends if it makes no progress for this many election time-outs. The asker gives up soon
	// while it waits for an offer, since another peer may have one, and later once there is work to lose.
	offerTimeout, askerTimeout, sourceTimeout = 3, 10, 40
	// A source waits this much longer for each placeholder that it has sent, since the asker reads no more while it seeks those contents.
	borrowTimeout = 4
)

func toTransfer(e *raftpb.Entry) *pb.Transfer_Entry {
	return &pb.Transfer_Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: int32(e.GetType()), Data: e.Data}
}

func fromTransfer(e *pb.Transfer_Entry) *raftpb.Entry {
	return &raftpb.Entry{Index: &e.Index, Term: &e.Term, Type: (*raftpb.EntryType)(&e.Type), Data: e.Data}
}

func sendLast(conn *transport.Conn, frame *pb.Transfer) error {
	conn.Send(frame)
	_ = conn.Receive(new(pb.TransferRequest), 0) // The asker closes the connection once it has read everything.
	return nil
}

// answer is that of a peer that has begun to answer.
type answer struct {
	first *pb.Transfer
	next  func(transport.Incoming) error
	send  func(*pb.TransferRequest) // This asks for another chunk.
	close func()
}

var errHungUp = errors.New("it has nothing to send")

// ask sends a peer a request, and reads the first frame of the answer.
func (e *env) ask(ctx context.Context, node uint32, request *pb.TransferRequest) (answer, error) {
	conn, release, err := e.Dial(node)
	if err != nil {
		return answer{}, sourceError{err}
	}
	progress, stop := e.watch(ctx, conn)
	s := answer{first: new(pb.Transfer), close: func() { stop(); release() }, next: func(frame transport.Incoming) error {
		progress(askerTimeout)
		defer progress(sourceTimeout) // This replica's own disk may be slow.
		return conn.Receive(frame, transport.MaxFrame)
	}}
	s.send = func(request *pb.TransferRequest) { conn.Send(request) }
	s.send(request)
	if _, err = conn.ReceiveHello(); err == nil {
		if err = conn.Receive(s.first, transport.MaxFrame); errors.Is(err, io.EOF) {
			err = errHungUp
		}
	}
	if err != nil {
		s.close()
		return answer{}, sourceError{err}
	}
	return s, nil
}

// watch closes a connection unless progress is called again within the time-out that it last gave.
func (e *env) watch(ctx context.Context, conn *transport.Conn) (progress func(elections int), stop func()) {
	extend, stop := transport.Watch(ctx, e.Runtime, conn, e.ElectionTimeout)
	progress = func(elections int) { extend(time.Duration(elections) * e.Timeout()) }
	progress(offerTimeout)
	return progress, stop
}

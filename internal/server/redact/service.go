package redact

import (
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// maxReport is more than any report or marker takes. Larger contents stay at their leader, unless they are a plan's.
const maxReport = 128 << 10

// Service answers the reads and the closures of a node's operators.
type Service struct {
	*nodeenv.Env
	route func(*pb.Request, func(*pb.Reply))

	mu            sync.Mutex
	plans, others queue
	prefixes      map[string]string // These are those of some plans, by the bytes of their IDs.
}

// queue has calls, and the goroutines that answer them. The limit on those bounds the contents that are open at once.
type queue struct {
	waiting    []*call.Call // The byte budget of the event loops bounds these.
	workers    int          // Invariant: there is one at least while any call waits.
	maxWorkers int
}

// New returns a node's service. Route is route.Router.Ask.
func New(env *nodeenv.Env, route func(*pb.Request, func(*pb.Reply))) *Service {
	return &Service{Env: env, route: route, plans: queue{maxWorkers: 8}, others: queue{maxWorkers: 512}, prefixes: map[string]string{}}
}

// Serve takes over an admitted read of contents, closure or ban. It never waits.
func (s *Service) Serve(c *call.Call) {
	q := &s.others
	if isOfPlan(c.Request.Object) {
		q = &s.plans
	}
	s.mu.Lock()
	if s.isKnownAbort(c.Request) {
		s.mu.Unlock()
		s.route(c.Request.CloneVT(), c.Answer)
		return
	}
	defer s.mu.Unlock()
	q.waiting = append(q.waiting, c)
	if q.workers < q.maxWorkers {
		q.workers++
		s.Runtime.Go(func() { s.work(q) })
	}
}

func (s *Service) work(q *queue) {
	for c := s.next(q); c != nil; c = s.next(q) {
		if why := c.Replier.Unwanted(); why != "" {
			c.Busy(why)
		} else if c.Request.GetRead() != nil {
			c.Answer(s.read(c.Request))
		} else {
			c.Answer(s.close(c.Request))
		}
	}
}

// next returns nil if the worker is to end.
func (s *Service) next(q *queue) *call.Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(q.waiting) == 0 {
		q.waiting = nil
		q.workers--
		return nil
	}
	c := q.waiting[0]
	q.waiting = q.waiting[1:]
	return c
}

func (s *Service) ask(request *pb.Request) *pb.Reply {
	replies := host.NewMailbox[*pb.Reply](s.Runtime)
	s.route(request, func(reply *pb.Reply) { replies.Put(reply) })
	if !replies.Wait(s.Ctx, host.Forever) {
		return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: "the node is stopping"}
	}
	return replies.Take()[0]
}

// read makes the call in the operator's name, so that its shard still checks the revocations. Package access takes the keys out of the reply.
func (s *Service) read(original *pb.Request) *pb.Reply {
	request := original.CloneVT()
	read := request.GetRead()
	request.KeyGeneration = 0 // The reply then brings the object's secret.
	read.Limit, read.Base, read.TakesCompressed, read.Room = min(read.Limit, 1), nil, true, maxReport
	if isOfPlan(request.Object) {
		read.Room = 0
	}
	object, limit := request.Object, int(read.Room)
	reply := s.ask(request)
	var shown []byte
	if len(reply.Contents) > 0 && reply.Contents[0].Transaction != nil {
		var failure *pb.Reply
		if shown, failure = s.redact(object, open(object, reply, limit)); failure != nil {
			return failure
		}
	} else if !reply.LackedRoom(read) {
		return reply
	}
	if shown == nil {
		shown = []byte(proof.NothingShown)
	}
	reply.Contents = []*pb.Sealed{{Redacted: shown}}
	return reply
}

// open returns a reply's contents, or nil if they don't open, or unpack past a limit other than 0.
func open(object string, reply *pb.Reply, limit int) []byte {
	sealed, secret := reply.Contents[0], reply.Keys.GetSecret()
	if len(secret) != seal.KeySize || len(sealed.Key) != seal.KeySize || limit > 0 && sealed.Transaction.UnpackedSize() > limit {
		return nil
	}
	for _, wrap := range sealed.Transaction.Wraps {
		contents, err := seal.Open(nil, sealed.Transaction, object, proof.KeyGeneration(wrap.Generation), seal.ObjectKey(sealed.Key), seal.ObjectSecret(secret))
		if err == nil {
			return contents
		}
	}
	return nil
}

// redact returns what an operator may see of some contents, or else the reply for a failure to find that out.
func (s *Service) redact(object string, contents []byte) ([]byte, *pb.Reply) {
	marked := proof.MarkedObject(contents)
	switch {
	case isOfPlan(object):
		return Plan(contents), nil
	case !proof.IsReportMarker(object):
		return Report(contents), nil
	case !proof.IsMarkerOf(object, marked) || proof.CheckObject(marked) != nil:
		return nil, nil
	}
	prepared := s.ask(&pb.Request{Object: marked, Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}})
	if prepared.Status != pb.Reply_OK {
		return nil, call.StatusOnly(prepared)
	} else if len(prepared.Keys.GetSecret()) != seal.KeySize {
		return nil, call.BusyReply("the shard has no keys yet")
	}
	return marker(contents, seal.ObjectSecret(prepared.Keys.Secret).MarkerContents(proof.ReportOf(object), marked)), nil
}

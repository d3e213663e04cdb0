// Package issuer is a node's part of the online issuer, which certifies the clients that join by a token or renew.
//
// An applicant has a connection for one request (serve.go). The rules that decide it are in rules.go and restored.go. They are applied in rounds,
// to all the applications that wait, so a crowd costs the control group only a few calls a second. The certificates count
// on any node that finds their keys in its copy of the access log (vouch.go).
//
// Invariant: an application is decided by an access log that has every change from before its arrival. A certificate is made
// only for a key that is in that log, once this node's anchors hold the log's number. So a repeat finds its key, and records nothing.
//
// A node has one Service. Run owns the rounds, and any goroutine may call the other methods.
package issuer

import (
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/cluster"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Config is what a Service needs of its node.
type Config struct {
	*nodeenv.Env
	Credentials *pki.Credentials
	RootKeys    seal.Roots
	// AskControl sends a call to the control group, and Learn takes the map in its answer.
	AskControl func(call *pb.ControlCall, done func(*pb.Reply))
	Learn      func(*pb.ClusterMap)
	// Anchored returns the number of the last change of the access log that the node's anchors know of.
	Anchored  func() uint64
	KnowsTime func() bool
}

// Service decides applications.
type Service struct {
	Config
	queue           *host.Mailbox[*question]
	waiting         atomic.Int64
	joins, renewals atomic.Uint64
}

// maxWaiting bounds the questions that wait for a round.
const maxWaiting = 8192

// question waits for a round. Decide returns a key to record, after which it is asked again, or else nil once it has its answer.
type question struct {
	decide func(*facts) (record *pb.Certified, usesLeft uint64)
	err    error // This says why it could not be answered.
	done   host.Signal
}

// facts are what a round decides by.
type facts struct {
	*register.Table
	machines *pb.ClusterMap
	own      *pki.Credentials
	now      time.Time
	// fenced means that every shard turns back the calls that were not checked against the table's revocations.
	fenced bool
	// key signs. It is nil if the cluster has no online issuer.
	key ed25519.PrivateKey
	// mark ties that key to one of the roots.
	mark  []byte
	roots seal.RootKeys
}

// New returns a Service that decides nothing until it is run.
func New(c Config) *Service { return &Service{Config: c, queue: host.NewMailbox[*question](c.Runtime)} }

var errBusy = errors.New("too many applicants are waiting")

// ask returns once decide has its answer. After an error, whatever that has found does not count.
func (s *Service) ask(decide func(*facts) (record *pb.Certified, usesLeft uint64)) error {
	defer s.waiting.Add(-1)
	if s.waiting.Add(1) > maxWaiting {
		return errBusy
	}
	q := &question{decide: decide, done: s.Runtime.NewSignal()}
	if s.queue.Put(q); !q.done.Wait(s.Ctx, host.Forever) {
		return s.Ctx.Err()
	}
	return q.err
}

// Run holds the rounds until the node stops.
func (s *Service) Run() {
	var open []*question
	for s.Ctx.Err() == nil && (len(open) > 0 || s.queue.Wait(s.Ctx, host.Forever)) {
		if open = append(open, s.queue.Take()...); len(open) == 0 {
			continue
		}
		began := s.Runtime.Elapsed()
		open = s.round(open)
		// Each change makes a new map for every node. So the cluster makes about as many a second, whatever its size.
		s.Sleep(min(time.Duration(len(s.Map().Nodes))*30*time.Millisecond, time.Second) - (s.Runtime.Elapsed() - began))
	}
}

// round answers the questions that it can, with at most one change of the register, and returns the others.
func (s *Service) round(open []*question) []*question {
	f, seen, err := s.learnFacts(nil)
	if err == nil {
		change := &pb.IssuerChange{Seen: seen}
		if open = answer(open, f, change); len(open) == 0 {
			return nil
		}
		f, _, err = s.learnFacts(change)
	}
	if err == nil {
		return answer(open, f, new(pb.IssuerChange))
	}
	for _, q := range open {
		q.err = err
		q.done.Notify()
	}
	return nil
}

// answer returns the questions that wait for a key to be recorded, and adds as many of those keys to a change as fit.
func answer(open []*question, f *facts, change *pb.IssuerChange) (left []*question) {
	size := 0
	for _, q := range open {
		record, usesLeft := q.decide(f)
		if record == nil {
			q.done.Notify()
			continue
		}
		if left = append(left, q); size < register.MaxChange {
			change.Certified, change.UsesLeft, size = append(change.Certified, record), append(change.UsesLeft, usesLeft), size+record.SizeVT()
		}
	}
	return left
}

// learnFacts has the control group make a change, which may be nil. It returns the facts after that, and the number of their last change.
func (s *Service) learnFacts(change *pb.IssuerChange) (f *facts, number uint64, err error) {
	state, err := s.control(change)
	if err != nil {
		return nil, 0, err
	}
	if !s.Await(func() bool { return s.Access.Number() >= state.Map.Access.GetNumber() }) {
		return nil, 0, errors.New("this node has yet to get the last changes of the access log")
	}
	v := s.Access.View()
	f = &facts{Table: v.Table, machines: state.Map, own: s.Credentials.Current(), roots: s.RootKeys.Current()}
	f.fenced = state.InstalledRevision >= state.Keyring.Revision && v.State.GetLastRevocation() == state.Map.Access.GetLastRevocation()
	switch {
	case v.State.GetUnconfirmed():
		err = errors.New(access.Unconfirmed)
	case !s.Await(func() bool { return s.Anchored() >= v.State.Anchored().GetNumber() }):
		err = errors.New("this node's anchors do not store its writes")
	case !s.KnowsTime():
		err = errors.New(cluster.UnknownTime)
	case state.Issuer != nil:
		f.key, err = f.roots.UnwrapIssuerKey(state.Issuer.Wrapped)
		f.mark = f.roots.IssuerMark(seal.RootOf(state.Issuer.Wrapped), state.Issuer.Public)
	case change.GetKey() != nil:
		err = errors.New("the root key is being changed")
	case f.NewestIssuer() != nil: // A change of the root key was interrupted, or release 0.5 has restored the cluster.
		change = &pb.IssuerChange{Key: new(pb.IssuerKey)}
		if change.Key.Public, change.Key.Wrapped, err = s.RootKeys.Current().NewIssuerKey(seal.RootOf(state.Keyring.Secret)); err == nil {
			return s.learnFacts(change)
		}
	}
	f.now = s.Clock.Now()
	return f, v.State.GetNumber(), err
}

func (s *Service) control(change *pb.IssuerChange) (*pb.ControlState, error) {
	replies := host.NewMailbox[*pb.Reply](s.Runtime)
	s.AskControl(&pb.ControlCall{Issuer: change, Author: s.Map().Node(s.ID).GetName()}, func(reply *pb.Reply) {
		replies.Put(&pb.Reply{Status: reply.Status, Detail: reply.Detail, Control: reply.Control})
	})
	if !replies.Wait(s.Ctx, host.Forever) {
		return nil, s.Ctx.Err()
	}
	switch reply := replies.Take()[0]; {
	case reply.Status != pb.Reply_OK:
		return nil, errors.New("the control group does not answer: " + reply.Detail)
	case reply.Control.GetMap() == nil || reply.Control.Keyring == nil:
		return nil, errors.New("the control group is starting")
	default:
		s.Learn(reply.Control.Map)
		return reply.Control, nil
	}
}

// DescribeMetrics adds the certificates that this node has made.
func (s *Service) DescribeMetrics(m *pb.NodeFigures) {
	m.Joins, m.Renewals = s.joins.Load(), s.renewals.Load()
}

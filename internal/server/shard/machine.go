package shard

import (
	"cmp"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// machine applies a group's committed entries, and answers the calls that waited for them.
// No answer to a logged request or a read is made anywhere else, so nothing speculative can leak.
type machine struct {
	*Shard
	store   *store.Store
	ledger  *ledger.Ledger // This is nil in the control group.
	resumed silence        // This is the note that it started from, or zero.
	commits *commitCount   // This is nil in the control group.

	// These are reused from one request to the next.
	decoder pb.RequestDecoder
	result  ledger.Result
	answers []*call.Call
	touched int
}

func (g *Shard) openMachine(s *store.Store) (replica.Machine, error) {
	m := &machine{Shard: g, store: s}
	if g.Id == control.Group {
		state, err := control.Load(s)
		g.control.Store(state)
		m.learn(state.Map)
		return m, cmp.Or(err, m.noteRoots(0, nil))
	}
	var err error
	if m.ledger, err = ledger.Open(g.Info(), s, g.set.RootKeys); err != nil {
		return nil, err
	}
	if m.commits, err = openCommitCount(s); err != nil {
		return nil, err
	}
	g.metrics.shardCommits.Store(m.commits)
	g.retained.Store(int64(g.set.Runtime.Elapsed()))
	g.ledger.Store(m.ledger)
	m.resumeSilence()
	for _, growth := range m.ledger.Growths() {
		g.learnGrowth(growth, growth.TimeMs)
	}
	return m, m.noteRoots(0, nil)
}

// learn passes a map of the control group on to the node, after the changes of the access log that it brings.
func (m *machine) learn(latest *pb.ClusterMap) {
	m.set.Access.FollowRows(func(number uint64) ([]byte, error) { return control.ReadRow(m.store, number) }, latest.GetAccess().GetNumber())
	m.set.Router.Learn(latest)
}

// Begin implements replica.Machine.
func (m *machine) Begin(index uint64, timeMillis int64) error {
	if m.ledger == nil {
		return nil
	}
	return m.ledger.BeginEntry(ledger.Position{Index: index, TimeMillis: timeMillis})
}

// Apply implements replica.Machine.
func (m *machine) Apply(e *replica.Entry) (err error) {
	at := ledger.Position{Index: e.Index, TimeMillis: e.TimeMillis}
	requests, calls := e.Requests, e.Calls
	if !e.Resumed() {
		m.set.Rounds.Count(len(requests), max(len(calls)-len(requests), 0))
		m.store.Warm(requests)
	}
	for _, c := range calls { // Other cores wrote the calls. Read together, their waits for memory overlap too.
		m.touched += len(c.(*call.Call).Entry)
	}
	for err == nil && (len(requests) > 0 || len(calls) > 0) {
		var c *call.Call
		if len(calls) > 0 {
			c = calls[0].(*call.Call)
		}
		logged := c == nil || len(c.Entry) > 0
		var request *pb.Request
		if !logged {
			request = c.Request
		} else if request, err = m.decoder.Decode(requests[0].Data); err != nil {
			err = fmt.Errorf("entry %d is malformed: %w", at.Index, err)
			break
		}
		if m.needsDisk(request) && !e.MayRead(requests, calls) {
			err, calls = replica.ErrNeedsDisk, nil // The entry keeps them.
			break
		}
		if logged {
			err = m.applyLogged(request, requests[0], at, c)
			requests = requests[1:]
		} else {
			err = m.apply(request, nil, at, c)
		}
		if c != nil && err == nil {
			calls = calls[1:]
		}
	}
	for _, c := range calls {
		m.set.parkAdmitted(c)
	}
	if err == nil {
		if m.commits != nil {
			m.commits.save(m.store)
		}
		m.store.Finish(at.Index)
		m.waiters.applied()
	}
	call.EndDecided(m.answers)
	clear(m.answers)
	m.answers = m.answers[:0]
	return err
}

func (m *machine) applyLogged(request *pb.Request, logged store.Request, at ledger.Position, c *call.Call) error {
	at.Place, at.Checksum = logged.Place, logged.Checksum
	if request.Growth != nil && c == nil {
		m.learnGrowth(request.Growth, at.TimeMillis)
	}
	return m.apply(request, logged.Data, at, c)
}

// apply applies one request, and answers its call unless that is nil.
func (m *machine) apply(request *pb.Request, encoded []byte, at ledger.Position, c *call.Call) error {
	s := m.set
	if call := request.GetAcknowledgements(); call != nil && m.ledger == nil {
		return m.acknowledge(call, c)
	}
	if m.ledger == nil {
		state, err := control.Apply(m.store, request.GetControl(), at.TimeMillis)
		if err != nil {
			return err
		}
		m.control.Store(state)
		if err := m.noteRoots(at.Index, request); err != nil {
			return err
		}
		m.learn(state.Map)
		s.scheduler.Wake.Notify()
		if c != nil {
			c.Answer(&pb.Reply{Control: state, ControlEntry: at.Index})
		}
		return nil
	}
	if request.GetRetain() != nil {
		m.retained.Store(int64(s.Runtime.Elapsed()))
	}
	before, mayHalt := m.ledger.Generation(), request.GetEvidence() != nil && m.ledger.Alarm() == ""
	if err := m.ledger.Apply(request, encoded, at, &m.result); err != nil {
		return err
	}
	if mayHalt && m.ledger.Alarm() != "" {
		m.saveHalt(request, at)
	}
	if m.result.Committed {
		m.watchers.Committed(request.Object)
		m.commits.add(m.ledger.Level())
	}
	if request.GetInstallKeys() != nil {
		if err := m.noteRoots(at.Index, request); err != nil {
			return err
		}
		now := int64(s.Runtime.Elapsed())
		if m.heardFromControl(at, now, c != nil); before != 0 && m.ledger.Generation() != before {
			m.rotated.Store(now)
		}
		if m.ledger.Generation() != before {
			s.NoteRotation(uint64(m.ledger.Generation()), at.TimeMillis)
		}
	}
	switch {
	case c == nil:
	case m.result.Readmit:
		s.parkAdmitted(c)
		s.Router.Wake()
	case request.IsBan():
		c.Result = m.result
		s.replyTo(c)
		_, last := m.ledger.Range()
		c.Reply.Listing = &pb.Listing{Last: min(last, request.GetList().Last), NoLoss: m.ledger.Epoch() == 0}
		c.Attest()
	case request.GetInstallKeys() != nil:
		c.Result = m.result
		s.replyTo(c)
		_, c.Reply.LastOwned = m.ledger.Range()
		noteRevision(m.ledger, c.Reply)
		c.Attest()
	default:
		m.decided(&m.result, at.Index)
		s.turns.Decided(c, &m.result)
		c.Result, m.answers = m.result, append(m.answers, c)
	}
	return nil
}

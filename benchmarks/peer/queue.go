package main

import (
	"sync"
	"time"
)

// grouping is how a client sends many changes at once.
type grouping struct {
	connections int           // It has this many to each primary.
	most        int           // A group has at most this many changes.
	round       time.Duration // One that is not full follows the last by at least this time.
}

func tunedGrouping(t tuning, connections, most, roundMicros int) grouping {
	return grouping{t("connections", connections), t("group", most), time.Duration(t("round-us", roundMicros)) * time.Microsecond}
}

// A queue holds the changes that wait for one server. Each connection sends those that are waiting as one group.
type queue struct {
	grouping
	calls chan *call

	taking  sync.Mutex // One connection at a time gathers a group.
	takenAt time.Time
}

type call struct {
	*change
	refused bool // is set by the connection, before the call ends
	ended   chan error
}

// newQueue has room for every call, because an object has at most one in flight.
func newQueue(g grouping) *queue { return &queue{grouping: g, calls: make(chan *call, *objects)} }

var spareCalls = sync.Pool{New: func() any { return &call{ended: make(chan error, 1)} }}

// commit queues a change, and waits for the end of its group.
func (q *queue) commit(c *change) error {
	call := spareCalls.Get().(*call)
	defer spareCalls.Put(call)
	call.change = c
	q.calls <- call
	err := <-call.ended
	if err == nil && call.refused {
		return errRefused
	}
	return err
}

// serve feeds one connection. send returns once its group is durable.
func (q *queue) serve(send func([]*call) error) {
	for {
		calls := q.take()
		err := send(calls)
		for _, call := range calls {
			call.ended <- err
		}
	}
}

// take waits for one call and for the round, and adds the calls that are waiting by then.
func (q *queue) take() []*call {
	q.taking.Lock()
	defer q.taking.Unlock()
	first := <-q.calls
	if len(q.calls) < q.most {
		time.Sleep(q.round - time.Since(q.takenAt))
	}
	q.takenAt = time.Now()
	calls := append(make([]*call, 0, min(1+len(q.calls), q.most)), first)
	for len(calls) < cap(calls) {
		calls = append(calls, <-q.calls)
	}
	return calls
}

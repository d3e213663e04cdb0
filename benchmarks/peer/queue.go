package main

import "context"

// A queue holds the changes that wait for one server. Each connection sends those that are waiting as one group.
type queue chan *call

type call struct {
	*change
	refused bool // is set by the connection, before the call ends
	ended   chan error
}

// newQueue has room for every call, because an object has at most one in flight.
func newQueue() queue { return make(queue, objects) }

// commit queues a change, and waits for the end of its group.
func (q queue) commit(ctx context.Context, c *change) error {
	call := &call{change: c, ended: make(chan error, 1)}
	q <- call
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-call.ended:
		if err == nil && call.refused {
			return errRefused
		}
		return err
	}
}

// serve feeds one connection with groups of up to most calls. send returns once its group is durable.
func (q queue) serve(most int, send func([]*call) error) {
	for {
		calls := q.take(most)
		err := send(calls)
		for _, call := range calls {
			call.ended <- err
		}
	}
}

// take waits for one call, and adds those that are already waiting.
func (q queue) take(most int) []*call {
	calls := []*call{<-q}
	for len(calls) < most {
		select {
		case call := <-q:
			calls = append(calls, call)
		default:
			return calls
		}
	}
	return calls
}

package faults

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Effort is what appliances have spent on reaching the cluster.
type Effort struct {
	// Connections have reached a machine. Handshakes counts those on which the appliance has then sent anything.
	Connections, Handshakes int64
	// Of those handshakes, GivenUp ended before the node's answer, and Left after it.
	GivenUp, Left int64
	// Datagrams have been sent. OverTLS and ByDatagram count the answers to requests.
	Datagrams, OverTLS, ByDatagram int64
	CPU                            time.Duration
}

// plus adds another effort so many times.
func (e Effort) plus(times int64, o Effort) Effort {
	return Effort{
		e.Connections + times*o.Connections, e.Handshakes + times*o.Handshakes, e.GivenUp + times*o.GivenUp, e.Left + times*o.Left,
		e.Datagrams + times*o.Datagrams, e.OverTLS + times*o.OverTLS, e.ByDatagram + times*o.ByDatagram, e.CPU + time.Duration(times)*o.CPU,
	}
}

func (e *Effort) add(other Effort) { *e = e.plus(1, other) }

func (e Effort) since(earlier Effort) Effort { return e.plus(-1, earlier) }

// ways says how the answers came.
func (e Effort) ways() string {
	answers := e.OverTLS + e.ByDatagram
	return fmt.Sprintf("%.1f%% of %d answers came by datagram, for %d datagrams sent", 100*float64(e.ByDatagram)/float64(max(answers, 1)), answers, e.Datagrams)
}

// traffic adds the handshakes to that.
func (e Effort) traffic() string { return fmt.Sprintf("%s; %d handshakes", e.ways(), e.Handshakes) }

// effortSoFar is that of this process.
func effortSoFar() Effort {
	cpu, _ := host.Usage()
	c := &dialCounts
	return Effort{c.connections.Load(), c.handshakes.Load(), c.givenUp.Load(), c.left.Load(), c.datagrams.Load(), c.overTLS.Load(), c.byDatagram.Load(), cpu}
}

// dialCounts are a process's totals for an Effort.
var dialCounts struct{ connections, handshakes, givenUp, left, datagrams, overTLS, byDatagram atomic.Int64 }

func countAnswer(byDatagram bool) {
	if byDatagram {
		dialCounts.byDatagram.Add(1)
	} else {
		dialCounts.overTLS.Add(1)
	}
}

// A node's answer to a handshake has more bytes than mostSigns, and its signs of life fewer.
const mostSigns = 1000

// countEnd counts a connection that has ended after its handshake began.
func countEnd(received int64) {
	if received > mostSigns {
		dialCounts.left.Add(1)
	} else {
		dialCounts.givenUp.Add(1)
	}
}

// nodeStatus describes the nodes that answer.
func (r *run) nodeStatus() (nodes []admin.NodeStatus) {
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	if s, err := r.admin.library.Admin().Status(ctx); r.must(err) {
		nodes = s.Nodes
	}
	return nodes
}

// measureCost starts a measurement. The result ends it, with a figure of what each of so many appliances has cost meanwhile.
func (r *run) measureCost() (end func(label string, appliances int)) {
	read := func() (e Effort, nodes map[string]time.Duration) {
		r.tell(order{Do: account})
		nodes = map[string]time.Duration{}
		for _, n := range r.nodeStatus() {
			nodes[n.Name] = n.CPU
		}
		return r.effort, nodes
	}
	before, nodesBefore := read()
	return func(label string, appliances int) {
		after, nodes := read()
		answered, used := 0, time.Duration(0)
		for name, cpu := range nodes {
			if cpu > 0 && nodesBefore[name] > 0 {
				answered, used = answered+1, used+cpu-nodesBefore[name]
			}
		}
		per := func(total int64) float64 { return float64(total) / float64(appliances) }
		r.note("cost of "+label, "%.2f connections and %.2f handshakes (%.2f given up) for each of %d; %s; all work took %d nodes %.1f core-seconds, and the load %.1f",
			per(after.Connections-before.Connections), per(after.Handshakes-before.Handshakes), per(after.GivenUp-before.GivenUp), appliances,
			after.since(before).ways(), answered, used.Seconds(), (after.CPU - before.CPU).Seconds())
	}
}

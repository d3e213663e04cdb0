package link

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	// A leader is worth a connection once this many requests are forwarded to it within a second.
	busyForwards = 16
	idleAfter    = 30 * time.Second
	maxLeaders   = 256
)

var errIdle = errors.New("the connection is idle")

// routes are the shortcuts of a busy client. No call ever waits for one to be dialed.
type routes struct {
	ranges  []route // These are in rising order, and don't overlap.
	leaders []*leader
}

type route struct {
	first, last uint64
	leader      *leader
}

// leader is a node that requests have been forwarded to.
type leader struct {
	address  string
	conn     *conn
	cancel   context.CancelFunc // This ends the goroutine that dials and keeps conn. It is nil if none runs.
	forwards int
	since    time.Duration // This is when forwards was last 0.
	failures int           // This many dials in a row have failed.
	nextDial time.Duration
	credits  credits
}

func (l *leader) detach() {
	l.conn.leader, l.conn = nil, nil
	l.cancel()
}

func (r *routes) find(hash uint64) (int, bool) {
	i, _ := slices.BinarySearchFunc(r.ranges, hash, func(r route, hash uint64) int { return cmp.Compare(r.last, hash) })
	return i, i < len(r.ranges) && r.ranges[i].first <= hash
}

// pick returns the connection to the leader for an object's hash, or nil.
func (r *routes) pick(hash uint64) *conn {
	if i, ok := r.find(hash); ok {
		return r.ranges[i].leader.working()
	}
	return nil
}

// isArchivePage reports whether a request takes a shortcut though it names no object.
// Forwarded, its large reply would hold up the commits on the link between two nodes.
func isArchivePage(request *pb.Request) bool { return request.GetReadRecords().GetArchive() != nil }

func (l *leader) working() *conn {
	if l.conn == nil || !l.conn.greeted {
		return nil
	}
	return l.conn
}

// spare returns a connection that can become the main one, or nil.
func (r *routes) spare() *conn {
	for _, l := range r.leaders {
		if c := l.working(); c != nil && c.ping.tag == 0 {
			return c
		}
	}
	return nil
}

// learn records a route, and returns its leader, or nil if there is no room for it.
func (r *routes) learn(m *pb.Route) *leader {
	at := slices.IndexFunc(r.leaders, func(l *leader) bool { return l.address == m.Address })
	if at < 0 {
		at = len(r.leaders)
		if at == maxLeaders {
			return nil
		}
		r.leaders = append(r.leaders, &leader{address: strings.Clone(m.Address)})
	}
	from, _ := r.find(m.First)
	to, overlaps := r.find(m.Last)
	if overlaps {
		to++
	}
	r.ranges = slices.Replace(r.ranges, from, to, route{m.First, m.Last, r.leaders[at]})
	return r.leaders[at]
}

// forwarded notes where a request was forwarded to, and dials that node if it keeps happening.
func (p *Pool) forwarded(m *pb.Route, now time.Duration) {
	if m.Address == "" || m.First > m.Last {
		return
	}
	l := p.routes.learn(m)
	if l == nil {
		return
	}
	if now-l.since > time.Second {
		l.forwards, l.since = 0, now
	}
	l.forwards++
	if l.forwards < busyForwards || l.cancel != nil || now < l.nextDial || p.main != nil && p.main.address == l.address {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	l.cancel = cancel
	timeout := p.timing.dial(l.failures)
	p.rt.Go(func() { p.keep(ctx, l, timeout) })
}

// keep dials a leader, and closes the connection once it is idle.
func (p *Pool) keep(ctx context.Context, l *leader, timeout time.Duration) {
	c, err := p.dial(ctx, l.address, timeout, new(pb.Hello))
	p.mu.Lock()
	defer p.mu.Unlock()
	l.failures++
	if err == nil {
		l.conn, c.leader = c, l
		p.rt.Go(func() { p.read(c) })
		for c.leader == l {
			if p.closed || len(c.pending) == 0 && p.rt.Elapsed()-c.usedAt >= idleAfter {
				p.drop(c, errIdle)
				break
			}
			p.unlocked(func() { host.Sleep(ctx, p.rt, idleAfter) })
		}
		if c.greeted && !errors.Is(c.doubt, errSilent) { // A path that drops large packets lets every dial through.
			l.failures = 0
		}
	}
	l.cancel()
	l.cancel, l.nextDial = nil, p.rt.Elapsed()+host.Jitter(time.Second<<min(l.failures, 6))
}

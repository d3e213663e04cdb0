package node

import (
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/host"
)

const (
	readerTasks = 8
	maxReads    = 1 << 15
)

// readers do the work of calls that need the disk, so that no replica or event loop waits for that.
type readers struct {
	node    *node
	queues  [readerTasks]*host.Mailbox[func()]
	next    atomic.Uint64
	waiting atomic.Int64
	recent  recentHeads
	lists   atomic.Int64 // under way, each in a task of its own
}

func (r *readers) start(n *node) {
	r.node = n
	for i := range r.queues {
		queue := host.NewMailbox[func()](n.Runtime)
		r.queues[i] = queue
		n.tasks.Go(func() {
			for queue.Wait(n.ctx, host.Forever) && n.ctx.Err() == nil {
				for _, read := range queue.Take() {
					read()
					r.waiting.Add(-1)
				}
			}
		})
	}
}

// add takes a call over. Read has to answer it.
func (r *readers) add(c *call, read func()) {
	if r.waiting.Load() >= maxReads {
		c.Busy("too many reads are waiting for the disk")
		return
	}
	r.waiting.Add(1)
	r.queues[r.next.Add(1)%readerTasks].Put(read)
}

// addHistory is for a read that has its fresh statement, and still needs history up to that head.
// It takes the call over, unless it can complete it at once.
func (r *readers) addHistory(c *call) (complete bool) {
	if asksForHead(c.Request.GetRead()) && r.recent.complete(c) {
		return true
	}
	r.add(c, func() { r.readHistory(c) })
	return false
}

func (r *readers) readHistory(c *call) {
	n, request, l := r.node, c.Request, c.Result.Shard.Ledger
	if c.Conn.Overdrawn() {
		c.Busy("the connection has too many replies to read")
	} else if err := l.History(n.gate.Cluster, request.Object, request.GetRead(), c.Result.Object.Head.Version, c.Reply); err != nil {
		n.groupOf(c).readFailed(c, err)
	} else if err := l.Rotations(n.gate.Cluster, request, c.Reply); err != nil {
		n.groupOf(c).readFailed(c, err)
	} else {
		if asksForHead(request.GetRead()) {
			r.recent.note(c)
		}
		c.Attest()
	}
}

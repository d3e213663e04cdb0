package node

import (
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

const (
	readerTasks = 8
	maxReads    = 1 << 15
)

// readers fetch receipts and contents from the disk, so that no replica waits for that.
type readers struct {
	queues  [readerTasks]*host.Mailbox[read]
	next    atomic.Uint64
	waiting atomic.Int64
	recent  recentHeads
	lists   atomic.Int64 // under way, each in a task of its own
}

// read is a call that has its fresh statement, and still needs history up to that head.
type read struct {
	*call
	ledger *ledger.Ledger
	head   proof.Head
}

func (r *readers) start(n *node) {
	for i := range r.queues {
		queue := host.NewMailbox[read](n.Runtime)
		r.queues[i] = queue
		n.tasks.Go(func() {
			for queue.Wait(n.ctx, host.Forever) && n.ctx.Err() == nil {
				for _, read := range queue.Take() {
					read.run(n)
					r.waiting.Add(-1)
				}
			}
		})
	}
}

// add takes a read over, unless it can complete it at once.
func (r *readers) add(read read) (complete bool) {
	switch {
	case asksForHead(read.request.GetRead()) && !read.unread() && r.recent.complete(read):
		return true
	case r.waiting.Load() >= maxReads:
		read.busy("too many reads are waiting for the disk")
	default:
		r.waiting.Add(1)
		r.queues[r.next.Add(1)%readerTasks].Put(read)
	}
	return false
}

// unread reports whether the caller is too far behind with its replies to be given contents.
func (r read) unread() bool { return r.from.backlog() > 2*maxUnread }

func (r read) run(n *node) {
	if r.unread() {
		r.busy("the connection has too many replies to read")
	} else if err := r.ledger.History(n.gate.Cluster, r.request.Object, r.request.GetRead(), r.head.Version, r.reply); err != nil {
		r.group.readFailed(r.call, err)
	} else if err := r.ledger.Rotations(n.gate.Cluster, r.request, r.reply); err != nil {
		r.group.readFailed(r.call, err)
	} else {
		if asksForHead(r.request.GetRead()) {
			n.reads.recent.note(r)
		}
		n.signing.Put(r.call)
	}
}

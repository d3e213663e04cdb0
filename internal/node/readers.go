package node

import (
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

const (
	readerTasks = 4
	maxReads    = 1 << 15
)

// readers fetch receipts and contents from the disk, so that no replica waits for that.
type readers struct {
	queues  [readerTasks]*host.Mailbox[read]
	next    atomic.Uint64
	waiting atomic.Int64
	lists   atomic.Int64 // under way, each in a task of its own
}

// read is a call that has its fresh statement, and still needs history up to that head.
type read struct {
	*call
	ledger *ledger.Ledger
	head   proof.Version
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

func (r *readers) add(read read) {
	if r.waiting.Load() >= maxReads {
		read.busy("too many reads are waiting for the disk")
		return
	}
	r.waiting.Add(1)
	r.queues[r.next.Add(1)%readerTasks].Put(read)
}

func (r read) run(n *node) {
	if r.from.backlog() > 2*maxUnread {
		r.busy("the connection has too many replies to read")
	} else if err := r.ledger.History(n.gate.Cluster, r.request.Object, r.request.GetRead(), r.head, r.reply); err != nil {
		r.group.readFailed(r.call, err)
	} else if err := r.ledger.Rotations(n.gate.Cluster, r.request, r.reply); err != nil {
		r.group.readFailed(r.call, err)
	} else {
		n.signing.Put(r.call)
	}
}

package intent

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// nodes is the newest list of the cluster's nodes.
type nodes struct {
	list     *pb.NodeList // The list is never changed, only replaced.
	unlogged bool
}

// Nodes returns the newest list that was kept, or nil.
func (d *Directory) Nodes(ctx context.Context) *pb.NodeList {
	_ = d.Ready(ctx) // A call that needs the directory reports any error.
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.state.nodes.list
}

// KeepNodes keeps a list, if it is the newest. It opens the directory for that, since a process that never needs
// its state may be the only one to hear of a change.
func (d *Directory) KeepNodes(list *pb.NodeList) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := &d.state.nodes; n.list == nil || list.Edition > n.list.Edition {
		if *n = (nodes{list, true}); d.loaded.Load() {
			d.changed()
		} else if d.open != nil && !d.closed {
			d.join(&d.readers, &waiter{wake: d.rt.NewSignal()})
		}
	}
}

func (n *nodes) apply(fields []byte) {
	if list := new(pb.NodeList); list.UnmarshalVT(fields) == nil && list.Edition >= n.list.GetEdition() {
		*n = nodes{list: list}
	}
}

// appendTo appends the list's record, if the log lacks it.
func (n *nodes) appendTo(b []byte) []byte {
	if !n.unlogged {
		return b
	}
	n.unlogged = false
	fields, _ := n.list.MarshalVT() // The message has no field that can fail to encode.
	return appendRecord(b, kindNodes, "", fields)
}

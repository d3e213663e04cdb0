package anchoredlog

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A node's replicas are those that the newest map in its anchored record gives it. Maps form one history, in which
// a replica that has gone never returns. So an older map, as from a restored disk, can't revive or recreate one.

// Reshape makes the node's replicas those of a newer map, given its roster, and waits until that is anchored.
// Any replica that goes must have stopped, and none that is new may start before.
func (l *Log) Reshape(ctx context.Context, roster *pb.Record) bool {
	anchored := l.rt.NewSignal()
	l.Submit(&Write{roster: roster, Done: func(*Write) {
		l.roster.Store(roster)
		anchored.Notify()
	}})
	return anchored.Wait(ctx, host.Forever)
}

// Touch makes a write that changes nothing, so that an idle log leaves a segment that is condemned. It is for the caller of Reshape.
func (l *Log) Touch(ctx context.Context) {
	if roster := l.roster.Load(); roster != nil {
		l.Reshape(ctx, roster)
	}
}

// MapVersion is the newest map that the node has anchored, or 0 before it has joined its anchors.
func (l *Log) MapVersion() uint64 { return l.roster.Load().GetMapVersion() }

// AccessNumber is the number of the access log's last change as of that map.
func (l *Log) AccessNumber() uint64 { return l.roster.Load().GetAccessNumber() }

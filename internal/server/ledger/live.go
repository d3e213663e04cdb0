package ledger

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// LiveAbove is store.LiveAbove, for the objects that the shard owns.
func (l *Ledger) LiveAbove(limit int64, author, object string, size int) (live int64, above bool) {
	return l.store.LiveAbove(limit, author, object, size)
}

// TellApart is store.TellApart.
func (l *Ledger) TellApart(ctx context.Context, author string, start func(count func())) bool {
	return l.store.TellApart(ctx, author, start)
}

// OwnHeadHolds reports whether an object's head is an author's, and has contents of at least some size.
// It reads the disk. Trouble with the store is for Apply to find.
func (l *Ledger) OwnHeadHolds(cluster pki.ClusterID, author, object string, size int) bool {
	o, err := l.store.Object(object)
	if err != nil || o.Deleted {
		return false
	}
	receipt, err := l.store.ByVersion(object, o.Head.Version)
	if err != nil || receipt.Kind == 0 || receipt.Author != author {
		return false
	}
	logged, err := l.request(cluster, &receipt)
	return err == nil && max(seal.PlainSize(logged.GetCommit()), 0) >= size
}

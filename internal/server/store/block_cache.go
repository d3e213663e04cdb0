package store

import "github.com/cockroachdb/pebble/v2"

// Pebble shrinks the block cache by the size of each memtable. A node's stores share one cache, and four busy ones would take all of it,
// so that every look-up read each index block again. So each store gives back what its memtables take.

// cacheRefund is what one store has given back. Only whoever collects, and then Close, may use it.
type cacheRefund struct {
	size   int
	cancel func() // This is nil if the size is 0.
}

func (r *cacheRefund) follow(cache *pebble.Cache, m *pebble.Metrics) {
	r.set(cache, int(m.MemTable.Size+m.MemTable.ZombieSize))
}

func (r *cacheRefund) set(cache *pebble.Cache, size int) {
	if cache == nil || size == r.size {
		return
	}
	if r.cancel != nil {
		defer r.cancel() // The cache would otherwise drop blocks in between.
	}
	if *r = (cacheRefund{size: size}); size > 0 {
		r.cancel = cache.Reserve(-size)
	}
}

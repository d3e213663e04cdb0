package intent

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"weak"
)

// Limits bound the objects that a directory remembers, and so its memory.
type Limits struct {
	// Blank is how many it remembers without a proven head, such as those that don't exist. Dropping one loses only hints.
	Blank int
	// Proven is how many it remembers with one. Those that have long been unused go first.
	// The client then treats such an object as if its state directory were new.
	Proven int
	// Admitted, if set, is how many it may have before this process adds no more. It then remembers further heads
	// only as it does blank ones. So a job that visits a million objects once neither grows with them nor displaces others.
	Admitted int
}

// defaultLimits keep every head of the largest fleet that a cluster is meant for.
var defaultLimits = Limits{Blank: 16 << 10, Proven: 1_000_000}

// SetLimits replaces the default limits. It comes before any other use.
func (d *Directory) SetLimits(limits Limits) { d.limits = limits }

// AdmitUpTo sets that limit alone. It comes before any call on an object.
func (d *Directory) AdmitUpTo(objects int) { d.limits.Admitted = objects }

// names finds an object's Heads.
//
// Invariant: a name never has two Heads at once, or a session and a call could disagree on what has been proven.
// So one that is dropped can still be found, for as long as anybody holds on to it.
type names struct {
	mu      sync.RWMutex // This is taken last.
	kept    map[string]*Heads
	newest  []*Heads // These were the last to be added, oldest first. One that leaves this list is dropped, unless it is stored.
	dropped map[string]weak.Pointer[Heads]
	full    atomic.Bool // The directory has as many heads as it admits.
	purgeAt int         // The next purge comes when dropped has this size.
}

// Heads returns an object's. They stay the object's for as long as the caller holds on to them.
func (d *Directory) Heads(object string) *Heads {
	n := &d.names
	n.mu.RLock()
	h := n.kept[object]
	n.mu.RUnlock()
	if h == nil {
		h = n.add(d, object)
	}
	h.use()
	return h
}

func (h *Heads) use() {
	if !h.used.Load() {
		h.used.Store(true)
	}
}

func (n *names) add(d *Directory, object string) *Heads {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.kept[object]
	if h != nil {
		return h
	}
	if h = n.dropped[object].Value(); h == nil {
		h = &Heads{directory: d, object: strings.Clone(object)}
	}
	delete(n.dropped, object)
	n.kept[h.object], n.newest = h, append(n.newest, h)
	if len(n.newest) > d.limits.Blank {
		if oldest := shift(&n.newest); !oldest.stored.Load() {
			n.drop(oldest)
		}
	}
	return h
}

func shift[T any](list *[]T) T {
	var first T
	first, (*list)[0] = (*list)[0], first
	*list = (*list)[1:]
	return first
}

// drop lets go of a name. The caller holds the lock.
func (n *names) drop(h *Heads) {
	if n.dropped == nil {
		n.dropped = map[string]weak.Pointer[Heads]{}
	}
	delete(n.kept, h.object)
	if n.dropped[h.object] = weak.Make(h); len(n.dropped) > n.purgeAt {
		maps.DeleteFunc(n.dropped, func(_ string, old weak.Pointer[Heads]) bool { return old.Value() == nil })
		n.purgeAt = len(n.dropped)*5/4 + 1024
	}
}

// trim drops the stored heads that are over the limit. One that has been used since it was last looked at gets another turn.
// The log's next rewrite leaves them out. The caller holds the directory's lock.
func (d *Directory) trim() {
	s := &d.state
	for len(s.all) > d.limits.Proven {
		h := shift(&s.all)
		if h.used.Swap(false) {
			s.all = append(s.all, h)
			continue
		}
		s.headBytes, h.size = s.headBytes-h.size, 0
		h.stored.Store(false)
		d.names.mu.Lock()
		d.names.drop(h)
		d.names.mu.Unlock()
	}
	for len(s.dirty) > d.limits.Proven { // The log can't be written, as on a read-only disk.
		h := shift(&s.dirty)
		h.mu.Lock()
		h.dirty = false
		h.mu.Unlock()
	}
}

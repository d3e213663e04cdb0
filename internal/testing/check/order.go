package check

import (
	"cmp"
	"maps"
	"slices"
)

// bound says that a version committed no earlier, or no later, than an event shows.
type bound struct {
	version uint64
	late    bool // the event's End is the latest time; otherwise its Start is the earliest
	event   *Event
}

// order checks that the history is linearizable. Versions already give the order of the commits,
// so there is nothing to search: it only remains to find rising commit times. Version v committed
//
//   - after its offer, and after the start of any read that saw v-1;
//   - before the end of any call that saw v, and before its key generation was reported retired.
//
// Such times exist unless a version's latest time is before the earliest of one at or below it.
func (c *checker) order(events []*Event, chain []link) {
	bounds := make([]bound, 0, len(events)+len(chain))
	for _, l := range chain {
		if l.offer != nil {
			bounds = append(bounds, bound{l.receipt.Version, false, l.offer})
		}
	}
	for _, e := range events {
		if e.readsHead() {
			bounds = append(bounds, bound{e.Version + 1, false, e})
		}
	}
	for _, e := range events {
		if e.readsHead() || e.Kind != 0 && !e.Kind.isLoss() {
			bounds = append(bounds, bound{e.Version, true, e})
		}
	}
	// The sort is stable, so each version's earliest times come before its latest.
	slices.SortStableFunc(bounds, func(a, b bound) int { return cmp.Compare(a.version, b.version) })
	var earliest *Event
	for _, b := range bounds {
		switch e := b.event; {
		case !b.late:
			if earliest == nil || e.Start > earliest.Start {
				earliest = e
			}
		case earliest == nil:
		case c.before(e.End, earliest.Start):
			c.broke(Linearized, "a version was seen, and a later call found the head below it", e, earliest)
		case e.Kind == Receipt:
			c.retiredBefore(e, earliest)
		}
	}
	for _, l := range chain {
		c.noteKey(l.receipt)
	}
}

// earliestRetirements drops each report that an earlier one implies.
func earliestRetirements(reports []Event) (kept []Event) {
	slices.SortStableFunc(reports, func(a, b Event) int { return cmp.Compare(a.End, b.End) })
	for _, r := range reports {
		if len(kept) == 0 || r.Key > kept[len(kept)-1].Key {
			kept = append(kept, r)
		}
	}
	return kept
}

// retirement returns the first report that a generation is retired, or nil.
func (c *checker) retirement(key uint64) *Event {
	i, _ := slices.BinarySearchFunc(c.retired, key+1, func(r Event, k uint64) int { return cmp.Compare(r.Key, k) })
	if i == len(c.retired) {
		return nil
	}
	return &c.retired[i]
}

// shardKey has the epoch, since a restored cluster may use the number of a shard that was split off after its backup.
type shardKey struct {
	epoch uint64
	shard uint32
	key   uint64
}

// keySpan is the first and last receipt of one generation in one shard's log.
type keySpan struct{ first, last Event }

func (c *checker) noteKey(receipt *Event) {
	k := shardKey{receipt.Epoch, receipt.Shard, receipt.Key}
	switch span := c.keys[k]; {
	case span == nil:
		c.keys[k] = &keySpan{*receipt, *receipt}
	case receipt.Index < span.first.Index:
		span.first = *receipt
	case receipt.Index > span.last.Index:
		span.last = *receipt
	}
}

// keyOrder checks, across objects, that a shard never returns to a generation that it has left.
func (c *checker) keyOrder() {
	keys := slices.SortedFunc(maps.Keys(c.keys), func(a, b shardKey) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.key, b.key))
	})
	for i := 1; i < len(keys); i++ {
		older, newer := c.keys[keys[i-1]], c.keys[keys[i]]
		returned := keys[i-1].key > keys[i].key || keys[i-1].epoch == keys[i].epoch && older.last.Index > newer.first.Index
		if returned && keys[i-1].shard == keys[i].shard {
			c.broke(ActiveKey, "a shard committed under a generation that it had left", &older.last, &newer.first)
		}
	}
}

package store

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// cache holds objects in memory, by name. Each commit finds its object here, so it is laid out for that:
// a look-up waits for memory three times, those of many look-ups can overlap, and the collector has nothing to scan.
// Objects are only ever added, and never move. To evict some, the store makes a new cache.
type cache struct {
	// complete is set if every object that exists is here, so that no miss needs the disk.
	complete bool

	seed maphash.Seed
	// slots is a hash table with linear probing. Its length is a power of two, and at most half of it is in use.
	slots []cacheSlot
	pages [][]cached // Pointers to arrays would each cost a read, to check for nil.
	count int
	names names
	last  strings.Builder // This holds the last page's names.
}

const pageObjects = 128

// ref is an object's number in its cache, from 1.
type ref uint32

type cacheSlot struct {
	hash uint32
	ref  ref // This is 0 if the slot is free.
}

// cached is an object in memory. It takes two cache lines.
type cached struct {
	Object
	modified uint64
	ref      ref
	// Its name is this part of its page's names.
	nameStart, nameEnd uint32
	_                  [4]byte
}

// names has one string for each page, with the names of that page's objects.
type names []string

func (n names) of(o *cached) string { return n[(o.ref-1)/pageObjects][o.nameStart:o.nameEnd] }

func newCache() *cache { return &cache{seed: maphash.MakeSeed(), slots: make([]cacheSlot, 16)} }

func (c *cache) at(r ref) *cached { return &c.pages[(r-1)/pageObjects][(r-1)%pageObjects] }

func (c *cache) hash(name string) uint32 { return uint32(maphash.String(c.seed, name)) }

// home is where the search for a hash starts.
func (c *cache) home(hash uint32) int { return int(hash) & (len(c.slots) - 1) }

// find returns an object, or nil.
func (c *cache) find(name string) *cached {
	hash := c.hash(name)
	for i := c.home(hash); c.slots[i].ref != 0; i = (i + 1) & (len(c.slots) - 1) {
		if slot := c.slots[i]; slot.hash == hash {
			if o := c.at(slot.ref); c.names.of(o) == name {
				return o
			}
		}
	}
	return nil
}

// add takes an object that is not here yet.
func (c *cache) add(name string, object Object) *cached {
	if c.count%pageObjects == 0 {
		c.pages, c.names, c.last = append(c.pages, make([]cached, pageObjects)), append(c.names, ""), strings.Builder{}
		c.last.Grow(pageObjects * min(len(name), 32))
	}
	if c.count++; 2*c.count > len(c.slots) {
		old := c.slots
		c.slots = make([]cacheSlot, 2*len(old))
		for _, slot := range old {
			if slot.ref != 0 {
				c.place(slot)
			}
		}
	}
	o, start := c.at(ref(c.count)), c.last.Len()
	c.last.WriteString(name)
	c.names[len(c.names)-1] = c.last.String()
	*o = cached{Object: object, ref: ref(c.count), nameStart: uint32(start), nameEnd: uint32(c.last.Len())}
	c.place(cacheSlot{c.hash(name), o.ref})
	return o
}

func (c *cache) place(slot cacheSlot) {
	i := c.home(slot.hash)
	for c.slots[i].ref != 0 {
		i = (i + 1) & (len(c.slots) - 1)
	}
	c.slots[i] = slot
}

// warm reads what finding the objects of some requests will read, and returns a sum that keeps the compiler from leaving that out.
// Each loop's reads are independent of each other, so the processor waits for many at once.
func (c *cache) warm(requests []Request) (sum uint64) {
	for group := range slices.Chunk(requests, 64) {
		var hashes [64]uint32
		var objects [64]*cached
		for i, r := range group {
			hashes[i] = uint32(maphash.Bytes(c.seed, pb.ObjectIn(r.Data)))
		}
		for _, hash := range hashes[:len(group)] {
			sum += uint64(c.slots[c.home(hash)].ref)
		}
		found := objects[:0]
		for _, hash := range hashes[:len(group)] {
			i := c.home(hash)
			for c.slots[i].ref != 0 && c.slots[i].hash != hash {
				i = (i + 1) & (len(c.slots) - 1)
			}
			if r := c.slots[i].ref; r != 0 {
				found = append(found, c.at(r))
			}
		}
		for _, o := range found {
			sum += uint64(o.Head.Version) + o.modified
		}
		for _, o := range found {
			if name := c.names.of(o); name != "" {
				sum += uint64(name[0]) + uint64(name[len(name)-1])
			}
		}
	}
	return sum
}

package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// In some runs random tables of every node's stores are damaged at once, again and again. No node's disk forgets in any other way.
// Heads and indexes are struck anywhere, each entry's records on one node, and on each node one of the two rows of any value.
// So all that can't be remade has a good copy, and the cluster must recover with no help.

func (s *sim) damageEveryStore() {
	if s.calm {
		return
	}
	s.note("fault: damage to every node's stores")
	for _, p := range s.programs(pki.Node) {
		s.kill(p)
		names, _ := p.data.store.List(storeDir) // none if it is missing
		for _, name := range slices.Sorted(slices.Values(names)) {
			var shard uint32
			if _, err := fmt.Sscanf(name, "shard-%d", &shard); err == nil {
				s.damageTables(p, shard, p.data.store.PathJoin(storeDir, name))
				p.copying[shard] = true // The node is not marked as damaged, so it is given no other disk.
			}
		}
		s.startAfter(p, s.elections(0.01, 2))
	}
	s.After(s.elections(8, 30), s.damageEveryStore)
}

// damageTables strikes some tables of a stopped node's store, each of a kind of row that is drawn first.
func (s *sim) damageTables(p *program, shard uint32, dir string) {
	tables, complete := listTables(p.data, dir)
	if !complete && shard != 0 {
		return
	}
	values := [2]string{"n", "stuv"}[slices.Index(s.nodes, p.member)%2]
	for range pick(s, 1, 2, 4) {
		name := pick(s, "heads", "heads", "records", "records", "values", "indexes")
		kinds := map[string]string{"heads": "defgh", "records": "r", "values": values, "indexes": "im"}[name]
		fair := slices.DeleteFunc(slices.Clone(tables), func(t pebble.SSTableInfo) bool {
			return strings.IndexByte(kinds, t.Smallest.UserKey[0]) < 0 ||
				slices.ContainsFunc(entriesIn(shard, &t), func(e entryName) bool { return s.struck[e] != nil && s.struck[e] != p.member })
		})
		if len(fair) == 0 {
			continue
		}
		victim := recent(s, fair)
		for _, e := range entriesIn(shard, &victim) {
			s.struck[e] = p.member
		}
		tables = slices.DeleteFunc(tables, func(t pebble.SSTableInfo) bool { return t.FileNum == victim.FileNum })
		s.counts["tables of "+name+" damaged"]++
		s.damageStoreFile(p.data.store, p.data.store.PathJoin(dir, victim.BackingSSTNum.String()+".sst"))
	}
}

// listTables returns a store's tables, the oldest first, and whether its records are known to tell its heads.
// It returns none if an earlier strike has deleted one.
func listTables(d *data, dir string) (tables []pebble.SSTableInfo, complete bool) {
	db, err := pebble.Open(dir, &pebble.Options{
		FS: d.copyStore(true), ReadOnly: true, DisableTableStats: true, Logger: quietPebble{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return nil, false
	}
	defer db.Close()
	values, key := map[string][]byte{}, []byte("srestated")
	if row, closer, err := db.Get(key); err == nil {
		store.NoteValue(values, &pb.Transfer_Row{Key: key, Value: row})
		_ = closer.Close()
	}
	levels, _ := db.SSTables()
	tables = slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.FileNum, b.FileNum) })
	return tables, store.CompleteIn(values)
}

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}

// entriesIn returns those whose records a table may hide, if it is damaged.
func entriesIn(shard uint32, t *pebble.SSTableInfo) (entries []entryName) {
	if t.Smallest.UserKey[0] != 'r' {
		return nil
	}
	index := func(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) / store.MaxRecords }
	for i := index(t.Smallest.UserKey); i <= index(t.Largest.UserKey); i++ {
		entries = append(entries, entryName{shard, i})
	}
	return entries
}

package store_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestLiveBytesFollowTheHeads(t *testing.T) {
	const count, half = 5000, math.MaxUint64 / 2
	for name, inMemory := range map[string]int{"with all objects in memory": count, "with few": 10} {
		t.Run(name, func(t *testing.T) {
			c := storetest.Config(vfs.NewMem())
			c.Objects = inMemory
			s := must.Get(store.Open(c))
			defer func() { _ = s.Close() }()
			type head struct {
				author string
				size   int
			}
			heads := map[string]head{}
			commit := func(index uint64, every int, h head) {
				s.Begin(store.Point{Index: index, Term: 1})
				for n := 0; n < count; n += every {
					object := fmt.Sprint("object-", n)
					receipt := &proof.Statement{Kind: proof.Receipt, Object: object, ID: proof.ID{byte(index)}, Index: index, Author: h.author}
					receipt.Head.Version = must.Get(s.Object(object)).Head.Version + 1
					must.Do(s.Record(receipt, store.Request{Data: make([]byte, h.size)}))
					heads[object] = h
				}
			}
			check := func(last uint64) {
				t.Helper()
				s.CountLive(0, last)
				want := map[string]int64{}
				for object, h := range heads {
					if proof.Locate(object) <= last {
						want[h.author] += int64(h.size)
					}
				}
				for _, author := range []string{"a", "b"} {
					live, _ := s.LiveAbove(0, author, "another", 1)
					must.Equal(t, live, want[author])
				}
			}
			check(math.MaxUint64)
			commit(1, 1, head{"a", 128})
			commit(2, 3, head{"b", 256})
			check(math.MaxUint64)
			s = reopen(s, c)
			check(math.MaxUint64)
			commit(3, 5, head{"", 64})
			commit(4, 7, head{"a", 640})
			check(math.MaxUint64)
			check(half)
		})
	}
}

func TestAuthorsWhoAskDuringACountShareTheNext(t *testing.T) {
	s := must.Get(store.Open(storetest.Config(vfs.NewMem())))
	defer func() { _ = s.Close() }()
	s.CountLive(0, math.MaxUint64)
	var counts []func()
	ask := func() (counted []bool) {
		for _, author := range []string{"a", "b", "c"} {
			counted = append(counted, s.TellApart(t.Context(), author, func(count func()) { counts = append(counts, count) }))
		}
		return counted
	}
	must.Equal(t, fmt.Sprint(ask()), "[false false false]")
	counts[0]()
	must.Equal(t, fmt.Sprint(ask()), "[true false false]")
	counts[1]()
	must.Equal(t, fmt.Sprint(ask()), "[true true true]")
	must.Equal(t, len(counts), 2)
}

func TestHeadsThatAreReplacedWhileTwinsAreCounted(t *testing.T) {
	var one, other string
	for n, names := 0, map[uint32]string{}; one == ""; n++ {
		other = fmt.Sprint("tenant-", n)
		one, names[store.AuthorHash(other)] = names[store.AuthorHash(other)], other
	}
	c := storetest.Config(vfs.NewMem())
	s := must.Get(store.Open(c))
	defer func() { _ = s.Close() }()
	var index uint64
	commit := func(object, author string, size int) {
		index++
		s.Begin(store.Point{Index: index, Term: 1})
		receipt := &proof.Statement{Kind: proof.Receipt, Object: object, ID: proof.ID{byte(index)}, Index: index, Author: author}
		receipt.Head.Version = must.Get(s.Object(object)).Head.Version + 1
		must.Do(s.Record(receipt, store.Request{Data: make([]byte, size)}))
	}
	commit("a", one, 64)
	commit("b", other, 128)
	commit("c", other, 256)
	commit("d", other, 512)
	s = reopen(s, c)
	s.CountLive(0, math.MaxUint64)
	var count func()
	must.Equal(t, s.TellApart(t.Context(), one, func(f func()) { count = f }), false)
	commit("c", one, 256)
	commit("d", "third", 512)
	commit("e", other, 1024)
	must.Equal(t, s.TellApart(t.Context(), other, nil), false)
	count()
	must.Equal(t, s.TellApart(t.Context(), other, nil), true)
	for author, want := range map[string]int64{one: 64 + 256, other: 128 + 1024} {
		live, _ := s.LiveAbove(0, author, "another", 1)
		must.Equal(t, live, want)
	}
}

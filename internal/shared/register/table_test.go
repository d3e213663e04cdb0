package register

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// BenchmarkAMillionNames times what a node does with a register of random serial numbers.
func BenchmarkAMillionNames(b *testing.B) {
	entries := make([]Entry, 1_000_000)
	for i := range entries {
		name := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))[:16]
		entries[i].Identity = client(name, 0, "fleet/"+name+"/")
	}
	changes, end := logOf(entries, MaxChange)
	var table *Table
	load := func(b *testing.B) {
		for b.Loop() {
			table = NewTable()
			var state *pb.AccessState
			table.InBulk(func() {
				for _, encoded := range changes {
					change, next, err := Follow(state, encoded)
					must.Do(err)
					table.Apply(change)
					state = next
				}
			})
		}
		b.ReportMetric(float64(len(slices.Concat(changes...)))/1e6, "MB")
	}
	b.Run("load", load)
	b.Run("load after 20 renewals", func(b *testing.B) {
		for range 20 {
			for i := range entries {
				entries[i].Expires = entries[i].Expires.AddDate(0, 3, 0)
			}
			for change := range Batches(slices.Values(entries), MaxChange) {
				var encoded []byte
				encoded, end = Append(end, change)
				changes = append(changes, encoded)
			}
		}
		load(b)
	})
	b.Run("check a certificate", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			who := &entries[i%len(entries)].Identity
			who.Recorded = true
			table.Ends(who)
		}
	})
	b.Run("check a prefix", func(b *testing.B) {
		for b.Loop() {
			table.CutBy("fleet/{name}/config")
		}
	})
}

func TestALogAddsUpAlikeInBulk(t *testing.T) {
	entries := fleet(300)
	for i, e := range slices.Clone(entries) {
		e.Expires, e.Revoked, e.Enrolled = e.Expires.AddDate(0, i%3-1, 0), uint64(i%4), uint64(i%2)
		entries = append(entries, e, Entry{Identity: Named(fmt.Sprint("seen-", i%7)).Identity, Connected: true})
	}
	var changes []*pb.AccessChange
	plain, bulk := NewTable(), NewTable()
	for change := range Batches(slices.Values(entries), 1000) {
		plain.Apply(change)
		changes = append(changes, change)
	}
	bulk.Apply(changes[0])
	bulk.InBulk(func() {
		for _, change := range changes[1:] {
			bulk.Apply(change)
		}
	})
	must.Equal(t, reflect.DeepEqual(slices.Collect(bulk.Entries("", "")), slices.Collect(plain.Entries("", ""))), true)
	must.Equal(t, bulk.Len(), 307)
}

func TestOnlyNamesWithACertificateThatCountsAreLive(t *testing.T) {
	table, now := NewTable(), unixTime(1000)
	add := func(name string, expires int64, change func(*Entry)) {
		e := Entry{Identity: client(name, 0, name)}
		e.Expires = unixTime(expires)
		change(&e)
		table.Add(e)
	}
	add("expired", 999, func(*Entry) {})
	add("revoked", 2000, func(e *Entry) { e.Revoked = 1 })
	must.Equal(t, table.CountLive(now), 0)
	add("enrolled", 2000, func(*Entry) {})
	add("renews", 999, func(e *Entry) { e.Renews = true })
	add("readmitted", 2000, func(e *Entry) { e.Revoked, e.Enrolled = 1, 1 })
	connected := Named("connected")
	connected.Connected = true
	table.Add(connected)
	must.Equal(t, table.CountLive(now), 4)
}

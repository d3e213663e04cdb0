package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// fastestClock is the speed of the fastest machine, in percent.
const fastestClock = 120

// retain gives a new cluster its history retention, and tells the checker.
func (s *sim) retain(settings *pb.Settings) {
	settings.HistoryRetentionMs, settings.RetentionSetMs = s.keepHistory.Milliseconds(), machine.Epoch.UnixMilli()
	if s.keepHistory > 0 {
		s.history.Record(check.RetainedFrom(0, machine.Epoch, s.keepHistory.Truncate(time.Millisecond), fastestClock))
	}
}

// storeRows is a store as a peer receives it, less its contents, which a retention drops at each replica's own pace.
type storeRows struct {
	records map[uint64][]byte // by position
	state   map[string]string
	// What its state lets it drop:
	horizon uint64 // an index
	floor   []byte
}

func readRows(rows []*pb.Transfer_Row) storeRows {
	r := storeRows{records: map[uint64][]byte{}, state: map[string]string{}}
	for _, row := range rows {
		in := wal.NewCursor(row.Value)
		switch row.Key[0] {
		case 'c':
		case 'r':
			for at := binary.BigEndian.Uint64(row.Key[1:]); in.More(); at++ {
				if back, body := in.Number(), in.Sized(); len(body) > 0 {
					r.records[at] = binary.BigEndian.AppendUint64(bytes.Clone(body), back)
				}
			}
		default:
			if r.state[string(row.Key)] = string(row.Value); string(row.Key) == "sretention" {
				_, _ = in.Number(), in.Number()
				r.horizon, r.floor = in.Number(), in.Rest()
			}
		}
	}
	return r
}

// agree reports whether two stores have the same records, up to the index of the one that is behind,
// but for those that one of them had a right to drop. At one index their states must be the same too.
func (s *sim) agree(aIndex uint64, aRows []*pb.Transfer_Row, bIndex uint64, bRows []*pb.Transfer_Row, remadeHeads bool) bool {
	a, b := readRows(aRows), readRows(bRows)
	if remadeHeads {
		a.forgetDropped()
		b.forgetDropped()
	}
	return a.within(b, bIndex) && b.within(a, aIndex) && (aIndex != bIndex || maps.Equal(a.state, b.state))
}

// within reports whether another store has each record up to its index, or may have dropped it.
func (r storeRows) within(other storeRows, index uint64) bool {
	statement := func(record []byte) proof.Statement {
		st, _ := store.ParseRecord(record[:len(record)-8])
		return st
	}
	type key struct {
		object string
		id     proof.ID
	}
	newest := map[key]uint64{}
	for at, record := range other.records {
		st := statement(record)
		newest[key{st.Object, st.ID}] = max(newest[key{st.Object, st.ID}], at)
	}
	for at, record := range r.records {
		st := statement(record)
		theirs, has := other.records[at]
		switch {
		case at/store.MaxRecords > index, has && bytes.Equal(record, theirs):
		case has:
			return false
		case st.Kind == proof.Refusal && newest[key{st.Object, st.ID}] > at:
		case at/store.MaxRecords >= other.horizon || bytes.Compare(st.ID[:], other.floor) >= 0:
			return false
		}
	}
	return true
}

// startRetainer changes the retentions all through the storm.
func (s *sim) startRetainer() {
	s.startAsAdmin("retainer", func(c *caller) {
		for host.Sleep(context.Background(), c.process, s.elections(0.5, 8)) && !s.calm {
			next := admin.Retention{Contents: pick(s, 0, s.elections(1, 10)), History: pick(s, 0, s.elections(2, 6), s.elections(2, 20))}
			if next.History > 0 {
				s.history.Record(check.RetainedFrom(0, machine.Epoch, next.History.Truncate(time.Millisecond), fastestClock))
			}
			c.within(s.elections(1, 10), func(ctx context.Context) {
				if _, err := c.library.Admin().SetRetention(ctx, func(r *admin.Retention) { *r = next }); err == nil {
					s.note("retentions changed", "to", next)
				}
			})
		}
	})
}

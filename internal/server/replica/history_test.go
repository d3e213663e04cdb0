package replica

import (
	"bytes"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

type loggedText string

func (l loggedText) Logged() ([]byte, uint32) { return []byte(l), store.Checksum([]byte(l)) }

func TestOnlyTheIntactLatestWriteOfAnEntryIsReadBack(t *testing.T) {
	w := machine.NewWorld(t, 1)
	disk := w.NewDisk("log")
	must.Equal(t, w.NewMachine("node").Do(pki.Identity{}, time.Minute, func(p *machine.Process) {
		log, _, err := wal.Open(p.Dir(disk), 1<<20)
		must.Do(err)
		h, encoder := newHistory(new(tail)), &proposer{group: &group{env: &env{Config: Config{Runtime: p}}}}
		write := func(term uint64, requests ...Call) *wal.Record {
			e := &raftpb.Entry{Index: new(uint64(1)), Term: &term, Data: bytes.Clone(encoder.encode(requests))}
			record := &wal.Record{Kind: wal.Append, Promise: &pb.Promise{Term: term, LastIndex: 1, LastTerm: term}, Entries: []*raftpb.Entry{e}}
			must.Do(log.Write(1, []*wal.Record{record}))
			h.note(record, new(Entry))
			return record
		}
		write(1, loggedText("replaced"))
		latest := write(2, loggedText("first"), loggedText("second"))
		h.base = store.Point{Index: 1, Term: 2}

		data, at := latest.Entries[0].Data, latest.Places[0]
		if read := must.Get(readBack(log, 1, h.from(1))); len(read) != 1 || read[0].GetTerm() != 2 || !bytes.Equal(read[0].Data, data) {
			t.Errorf("read back %v", read)
		}
		for i := range data {
			flip := func(file []byte) []byte { file[int(at.Offset)+i] ^= 1; return file }
			disk.Damage(at.Segment.String(), flip)
			if read, err := readBack(log, 1, h.from(1)); err == nil || len(read) > 0 {
				t.Errorf("damage to byte %d went unnoticed", i)
			}
			disk.Damage(at.Segment.String(), flip)
		}
	}), true)
}

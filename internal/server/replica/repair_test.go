package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// open opens a replica with an empty store.
func open(t *testing.T, promise *pb.Promise, disk *wal.Record) *Replica {
	log, _, err := wal.Open(must.Get(host.OpenDir(t.TempDir())), host.BlockSize)
	must.Do(err)
	r := must.Get(Open(Config{
		Runtime: host.Real, Log: anchoredlog.New(host.Real, log, host.NewPace(host.Real, host.PaceConfig{})),
		Store: storetest.Config(vfs.NewMem()),
	}, promise, disk))
	t.Cleanup(r.Close)
	return r
}

// source is a peer's log, whose entries have these terms.
func source(t *testing.T, term, commit uint64, terms ...uint64) *Replica {
	disk := &wal.Record{Promise: &pb.Promise{Term: term, Commit: commit}, Places: make([]wal.Place, len(terms))}
	for i, term := range terms {
		disk.Entries = append(disk.Entries, &raftpb.Entry{Index: new(uint64(i + 1)), Term: &term})
		disk.Promise.LastIndex, disk.Promise.LastTerm = uint64(i+1), term
	}
	return open(t, disk.Promise, disk)
}

// promised is a replica that has lost the log 1 1 2 2. It then voted for replica 3 in term 5.
func promised() *pb.Promise {
	return &pb.Promise{Term: 5, Vote: 3, Commit: 2, LastIndex: 4, LastTerm: 2}
}

func (r *Replica) offerFor(p *pb.Promise) (*pb.Offer, []*raftpb.Entry) {
	return r.tail.offer(store.Point{}, &pb.TransferRequest{Promise: p})
}

func TestRepairAdoptsOnlyALogThatKeepsThePromise(t *testing.T) {
	for name, c := range map[string]struct {
		source *Replica
		keeps  bool
	}{
		"it holds the promised entry":                  {source(t, 2, 0, 1, 1, 2, 2), true},
		"it holds that and more":                       {source(t, 3, 0, 1, 1, 2, 2, 3), true},
		"it is committed as far":                       {source(t, 3, 4, 1, 1, 3, 3), true},
		"it is from a leader of the promised term":     {source(t, 5, 0, 1, 1, 5), true},
		"it is empty":                                  {source(t, 0, 0), false},
		"it is one entry short":                        {source(t, 9, 3, 1, 1, 2), false},
		"it is long enough, but another":               {source(t, 5, 2, 1, 1, 1, 1, 1, 1), false},
		"it is from a leader deposed before that term": {source(t, 5, 1, 1, 4, 4, 4, 4), false},
	} {
		if log, _ := c.source.offerFor(promised()); keeps(log, promised()) != c.keeps {
			t.Errorf("%s: keeps is %t", name, !c.keeps)
		}
	}

	// The leader of the promised entry's own term must have that entry.
	p := &pb.Promise{Term: 2, LastIndex: 4, LastTerm: 2}
	log, _ := source(t, 2, 0, 1, 1, 2).offerFor(p)
	must.Equal(t, keeps(log, p), false)
}

func TestRepairForgetsNoTermVoteOrCommit(t *testing.T) {
	for name, c := range map[string]struct {
		source *Replica
		want   hardState
	}{
		"an earlier term":     {source(t, 2, 0, 1, 1, 2, 2), hardState{term: 5, vote: 3, commit: 2}},
		"the same term":       {source(t, 5, 3, 1, 1, 2, 2), hardState{term: 5, vote: 3, commit: 3}},
		"a later term":        {source(t, 6, 5, 1, 1, 2, 2, 6), hardState{term: 6, vote: 0, commit: 5}},
		"a later, short, log": {source(t, 6, 0, 1, 1, 6), hardState{term: 6, vote: 0, commit: 2}},
	} {
		r := open(t, promised(), nil)
		r.adopt(c.source.offerFor(promised()))
		got, last := r.tail.end()
		if _, want := c.source.tail.end(); got != c.want || last != want {
			t.Errorf("%s: adopted %+v ending at %+v, want %+v ending at %+v", name, got, last, c.want, want)
		}
	}
}

// A store holds only committed entries, so a log that disagrees with it is from another branch.
func TestLogThatDoesNotFollowItsStoreIsNotOffered(t *testing.T) {
	log, entries := source(t, 2, 1, 1, 1, 2, 2).tail.offer(store.Point{Index: 3, Term: 3}, &pb.TransferRequest{Promise: promised()})
	must.Equal(t, [4]uint64{log.LastIndex, log.Commit, log.TermAtPromise, uint64(len(entries))}, [4]uint64{3, 3, 0, 0})
}

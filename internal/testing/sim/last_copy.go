package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A shard that serves may lack a version's contents only if the simulator's own fault has taken the last copy, and some file has rotted.
// After restores and wipes alone it must refuse. So every node's disk is copied before and after each such fault,
// and those copies are searched for the bytes of any version that the audit can't read.

// lastCopies is what that search needs.
type lastCopies struct {
	diskFaults    []diskFault
	sentEntries   []*raftpb.Entry
	spoiledTables [][]byte // Damage to a table may hide any of its rows, so these hold no copy.
}

// diskFault has the disks of all nodes at the moment of one fault.
type diskFault struct {
	at            time.Duration
	struck        *member
	taken         *data // This is the struck program's disk before the fault.
	before, after []*data
}

// strikeDisk runs a fault that damages, replaces or removes a program's disk.
func (s *sim) strikeDisk(p *program, strike func()) {
	if p.Role != pki.Node {
		strike()
		return
	}
	var others []*data
	for _, other := range s.programs(pki.Node) {
		if other != p {
			others = append(others, other.data.copy())
		}
	}
	f := diskFault{at: s.Now(), struck: p.member, taken: p.data.copy(), after: others}
	f.before = append(slices.Clip(others), f.taken)
	if strike(); !p.removed {
		f.after = append(slices.Clip(others), p.data.copy())
	}
	s.diskFaults = append(s.diskFaults, f)
}

// auditReturningDisks runs an audit of an object. If a fault has taken the last copy of some version, the operator returns that disk.
func (s *sim) auditReturningDisks(c *caller, object string, audit func() error) error {
	err := audit()
	if !errors.Is(err, ledgerlock.ErrDamaged) {
		return err
	}
	for _, receipt := range s.receiptsOf(c, object) {
		var failure error
		c.within(progressBound, func(ctx context.Context) { _, failure = c.library.GetVersion(ctx, object, receipt.Version) })
		if !errors.Is(failure, ledgerlock.ErrDamaged) {
			continue
		}
		f, unexcused := s.tookLastCopy(s.requestOf(receipt))
		if unexcused != nil {
			return fmt.Errorf("%w: %w", failure, unexcused)
		}
		p := f.struck.programs[0]
		s.note("disks returned for their contents", "on", p, "object", object, "version", receipt.Version, "taken_at", f.at)
		s.kill(p)
		s.strikeDisk(p, func() { p.data = f.taken.copy() })
		s.start(p)
		if !s.recover(c) {
			return err
		}
		host.Sleep(context.Background(), c.process, progressBound) // The replicas ask each other again only now and then.
	}
	return audit()
}

func (s *sim) receiptsOf(c *caller, object string) (receipts []*ledgerlock.Receipt) {
	c.within(progressBound, func(ctx context.Context) {
		for verdict, err := range c.library.History(ctx, object, 0) {
			if err == nil { // The audit meets any error again.
				receipts = append(receipts, verdict.Receipt)
			}
		}
	})
	return receipts
}

// requestOf returns the bytes that a receipt has committed, as a leader has sent them.
func (s *sim) requestOf(receipt *ledgerlock.Receipt) []byte {
	for _, e := range slices.Backward(s.sentEntries) {
		if e.GetIndex() != receipt.Index {
			continue
		}
		requests, err := replica.RequestsIn(&pb.Transfer_Entry{Index: e.GetIndex(), Type: int32(e.GetType()), Data: e.Data})
		s.must(err)
		for _, request := range requests {
			if decoded, err := new(pb.RequestDecoder).Decode(request.Data); err == nil && bytes.Equal(decoded.GetCommit().GetBinding(), receipt.Binding[:]) {
				return request.Data
			}
		}
	}
	s.failf("no leader has sent the request of %+v", receipt)
	return nil
}

// tookLastCopy returns the fault that excuses the loss of a request, or says why there is none.
func (s *sim) tookLastCopy(request []byte) (*diskFault, error) {
	holds := func(d *data) bool {
		inLog := func(name string) bool { return bytes.Contains(d.disk.Durable(name), request) }
		return slices.ContainsFunc(d.disk.Names(), inLog) || s.storeHolds(d, storeDir, request)
	}
	for _, f := range slices.Backward(s.diskFaults) {
		switch {
		case slices.ContainsFunc(f.after, holds):
			return nil, fmt.Errorf("a disk had a copy after the fault at %v, and no later fault has taken the last one", f.at)
		case !slices.ContainsFunc(f.before, holds):
		case s.rotting == nil || !s.rotting.rotted, len(f.struck.programs) == 0:
			return nil, fmt.Errorf("the fault on %s at %v has taken the last copy, but the shard should then have refused", f.struck.Name, f.at)
		default:
			return &f, nil
		}
	}
	return nil, errors.New("no fault has taken the last copy")
}

// storeHolds reports whether some bytes are in a file at or below a path.
func (s *sim) storeHolds(d *data, path string, wanted []byte) bool {
	if info, err := d.store.Stat(path); err != nil {
		return false
	} else if info.IsDir() {
		names, err := d.store.List(path)
		s.must(err)
		return slices.ContainsFunc(names, func(name string) bool { return s.storeHolds(d, d.store.PathJoin(path, name), wanted) })
	}
	f, err := d.store.Open(path)
	s.must(err)
	contents, err := io.ReadAll(f)
	s.must(errors.Join(err, f.Close()))
	return bytes.Contains(contents, wanted) && !slices.ContainsFunc(s.spoiledTables, func(table []byte) bool { return bytes.Equal(table, contents) })
}

// unblockWatches takes each watch that has been stuck on damaged contents since the faults ended. A read of that version must fail
// too, and needs the same excuse as in an audit. The same watch must then reach the head with the disk that is returned.
func (s *sim) unblockWatches(c *caller) {
	for _, f := range s.blockedWatches {
		c.within(progressBound, func(ctx context.Context) {
			if _, err := c.library.GetVersion(ctx, f.object, f.at.Version+1); !errors.Is(err, ledgerlock.ErrDamaged) {
				s.failf("a watch calls version %d of %s damaged, and a read gives: %v", f.at.Version+1, f.object, err)
			}
		})
	}
	for _, f := range s.blockedWatches {
		if err := s.auditReturningDisks(c, f.object, func() error { return s.watchToHead(c, f) }); err != nil {
			s.failf("a watch is stuck at version %d of %s: %w", f.at.Version, f.object, err)
		}
	}
}

func (s *sim) watchToHead(c *caller, f follower) (err error) {
	c.within(2*progressBound, func(ctx context.Context) {
		var head ledgerlock.Head
		if head, err = c.Head(ctx, f.object); err == nil {
			err = c.Watch(ctx, f.object, f.at, false, func(v ledgerlock.Value, dropped error) bool {
				s.judge(c, dropped)
				return v.Head().Version < head.Version
			})
		}
	})
	return err
}

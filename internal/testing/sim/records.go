package sim

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// recordReader is an admin who reads the cluster's records all through the storm, and breaks off at any page.
type recordReader struct {
	process  *machine.Process
	query    admin.RecordQuery
	receipts map[string][]admin.Record
	// dropped has, for each object, the last entry that a gap has blamed on the retention.
	dropped map[string]uint64
	// follower runs beside it.
	follower *prefixFollower
}

// startReadingRecords does so in one seed of three.
func (s *sim) startReadingRecords(seed uint64) {
	if seed%3 != 1 {
		return
	}
	r := &recordReader{receipts: map[string][]admin.Record{}, dropped: map[string]uint64{}}
	s.recordReader, r.follower = r, s.startPrefixFollower()
	r.process = s.startAsAdmin("record-reader", func(c *caller) {
		for host.Sleep(c.process.Context(), c.process, s.elections(0.1, pick(s, 1.0, 15))) && !s.calm {
			r.query.Requests = s.Chance(0.3)
			c.within(s.elections(1, 10), func(ctx context.Context) { _ = s.readRecords(ctx, c) })
		}
	})
}

// readRecords fails the run unless each receipt follows the last one of its object, or a gap explains why not.
func (s *sim) readRecords(ctx context.Context, c *caller) error {
	r := s.recordReader
	for page, err := range c.library.Admin().Records(ctx, r.query) {
		if err != nil {
			return err
		}
		for _, gap := range page.Gaps {
			s.takeGap(&page, gap)
		}
		for _, record := range page.Records {
			if record.Kind != admin.Receipt || !slices.Contains(s.names, record.Object) {
				continue
			}
			last := r.last(record.Object)
			if record.Previous != last.Head.Hash && (record.Head.Version <= last.Head.Version+1 || r.dropped[record.Object] < max(last.Index, 1)) {
				s.failf("the records give version %d of %s after version %d", record.Head.Version, record.Object, last.Head.Version)
			}
			r.receipts[record.Object] = append(r.receipts[record.Object], record)
			s.counts["records read"]++
		}
		if r.query.After = page.Cursor; !s.calm && s.Chance(0.2) {
			break
		}
	}
	return nil
}

func (s *sim) takeGap(page *admin.RecordPage, gap admin.Gap) {
	r := s.recordReader
	if s.counts["gaps in the records: "+string(gap.Cause)]++; gap.Cause != admin.Dropped && !s.losing {
		s.failf("the records have the gap %+v, though nothing was lost", gap)
	}
	for _, object := range s.names {
		switch {
		case !page.Covers(object):
		case gap.Cause == admin.Dropped:
			r.dropped[object] = gap.Last
		case gap.Cause == admin.Rewind:
			r.receipts[object] = slices.DeleteFunc(r.receipts[object], func(record admin.Record) bool { return record.Index >= gap.First })
		}
	}
}

func (r *recordReader) last(object string) (last admin.Record) {
	if receipts := r.receipts[object]; len(receipts) > 0 {
		last = receipts[len(receipts)-1]
	}
	return last
}

// finishRecords checks that the reader's cursor leads to every head.
func (s *sim) finishRecords(c *caller) {
	r := s.recordReader
	if r == nil {
		return
	}
	s.finishPrefixFollower(c, r.follower)
	for r.process.Alive() {
		host.Sleep(c.process.Context(), c.process, s.election)
	}
	c.within(progressBound, func(ctx context.Context) {
		for _, object := range s.names {
			head, err := c.Head(ctx, object)
			if err = cmp.Or(err, s.readRecords(ctx, c)); err != nil || r.last(object).Head != head {
				s.failf("the records end at version %d of %s, whose head is %d: %v", r.last(object).Head.Version, object, head.Version, err)
			}
		}
	})
}

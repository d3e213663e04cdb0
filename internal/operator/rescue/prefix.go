package rescue

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// If no store can read some record, a salvage ends before it (store/prefix.go). No entry of a log can follow such a part,
// since the later values might decide it otherwise than it was.

// prefix is what one store has before a damaged record.
type prefix struct {
	*store.Prefix
	*copier
	source  offer
	others  []offer // These may lend it rows.
	values  []*pb.Transfer_Row
	keptTo  uint64 // This is the last hash of which the store sends rows.
	swept   uint64
	reading *stream // This is nil between two readings.
}

// salvagePrefix tries for a part that reaches beyond an entry. It returns nil unless that passes every check, and says whether it may have replaced the file.
func (s *search) salvagePrefix(ctx context.Context, now view, copies []offer, beyond uint64) (_ *pb.Part, replaced bool) {
	var found []*prefix
	for _, o := range copies {
		if p := (&prefix{Prefix: new(store.Prefix), copier: s.copier, source: o}); o.StoreIndex > beyond && p.survey(ctx, copies) == nil && p.Last.Index > beyond {
			found, beyond = append(found, p), p.Last.Index-1
		}
	}
	for _, p := range slices.Backward(found) {
		saved, err := p.save(ctx, s.newMender(now, s.part.Shard.Id, copies, p.source))
		if err == nil {
			_, err = verify(s.dir, saved, p.report)
		}
		if err == nil {
			saved.Unread = slices.Compact(slices.Sorted(slices.Values(append(saved.Unread, s.unopened(now, now.Map.Shard(saved.Shard.Id), copies)...))))
			for _, o := range copies {
				saved.Reached = max(saved.Reached, o.LastIndex, o.Unkept.GetLastIndex())
			}
			return saved, true
		}
	}
	return nil, len(found) > 0
}

func (p *prefix) report() {
	p.Progress(fmt.Sprintf("shard %d: taking what %s has before a damaged record", p.part.Shard.Id, p.source))
}

// survey reads the values, and the records as far as they go. It fails unless those end at damage, and a part can be made of them.
func (p *prefix) survey(ctx context.Context, copies []offer) error {
	shard, values := p.part.Shard, map[string][]byte{}
	rows, err := (&remaking{Admin: p.Admin, source: p.source, shard: shard}).readValues(ctx, store.FirstValueKey)
	if err != nil {
		return err
	}
	for _, row := range rows {
		store.NoteValue(values, row)
	}
	// A later store may have dropped records, and no head would show that they are missing.
	p.others = slices.DeleteFunc(slices.Clone(copies), func(o offer) bool { return o == p.source || o.StoreIndex > p.source.StoreIndex })
	p.keptTo = store.LastKept(values, nil)
	defer p.endReading()
	for frame := new(pb.Transfer); !frame.Damaged; {
		if frame, err = p.read(ctx, math.MaxUint64); err == nil {
			err = p.Survey(frame.Rows)
		}
		if err != nil {
			return err
		} else if frame.End || store.ToBorrow(p.reading.reached, p.source.StoreIndex) == nil {
			return errors.New("no record is damaged")
		}
	}
	// The new epoch notes where the state's epoch ended, by this shard's log.
	s := ledger.StateIn(values)
	if s == nil || p.Last.Shard != shard.Id || p.Last.Epoch != s.Epoch || s.First != shard.First || s.Last != shard.Last || s.Heir != 0 {
		return errors.New("the values are of another shard or epoch than the records")
	}
	p.values, err = p.Values(rows)
	return err
}

// read returns the next frame. A new reading leaves out the contents before a position.
func (p *prefix) read(ctx context.Context, contents uint64) (*pb.Transfer, error) {
	if p.report(); p.reading == nil {
		request := &pb.TransferRequest{Promise: committedTo(p.part.Shard.Id, 0), Aside: p.source.Aside, PastDamage: true, Progress: &pb.Progress{Contents: contents}}
		first, log, err := p.ask(ctx, p.source.node, request)
		if err != nil {
			return nil, err
		}
		p.reading = &stream{Admin: p.Admin, peer: first, source: p.source, request: request, log: log, lenders: p.others, lentTo: &p.keptTo}
		if log.StoreIndex != p.source.StoreIndex {
			return nil, errors.New("its store has changed")
		}
	}
	frame := new(pb.Transfer)
	err := p.reading.read(ctx, frame)
	p.swept = max(p.swept, frame.Progress.GetSwept())
	return frame, err
}

func (p *prefix) endReading() {
	if p.reading != nil {
		p.reading.close()
		p.reading = nil
	}
}

// save writes the contents from one reading, the records from another, and then the heads and the values.
func (p *prefix) save(ctx context.Context, others *mender) (*pb.Part, error) {
	defer p.endReading()
	// The entry's own term is not known. The new epoch needs only one that its replicas agree on.
	part, index, term := p.part.CloneVT(), p.Last.Index, p.source.StoreTerm
	part.Log = &pb.Offer{Commit: index, LastIndex: index, LastTerm: term, StoreIndex: index, StoreTerm: term}
	part.RemadeHeads, part.Current, part.Halted, part.Inferred = true, false, false, 0
	heads, cut, skipped, swept := store.NewRemaker(), p.Contents, uint64(0), p.swept
	var rest []*pb.Transfer_Row
	ended := false
	saved, err := backup.SavePart(p.dir, p.name, part, func(out *pb.Transfer) error {
		if len(rest) == 0 {
			frame, err := p.read(ctx, skipped)
			if err != nil {
				return err
			}
			rows, done := cut(frame.Rows, p.reading.reached)
			others.mend(ctx, rows)
			p.reading.alive()
			switch rest, err = rows, heads.Note(rows); {
			case err != nil:
				return err
			case done && skipped == 0:
				cut, skipped = p.Records, math.MaxUint64
				p.endReading()
			case done:
				rest, ended = slices.Concat(rest, heads.Heads(nil, p.keptTo), p.values), true
			case frame.Damaged || frame.End:
				return errors.New("its store is damaged")
			}
		}
		out.Rows, rest = fillFrame(rest)
		out.Progress, out.End = &pb.Progress{Swept: swept}, ended && len(rest) == 0
		return nil
	})
	if err != nil {
		return nil, err
	}
	p.lacks = others.lacks
	saved.Unread = append(others.unread(), fmt.Sprintf("%s: a record after entry %d is damaged, and all that follows it is left out", p.source, index))
	return saved, nil
}

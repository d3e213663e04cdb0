package archive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Segments are created one at a time, so a store that is slow to answer would limit the rate. Most pages of a busy round therefore go into
// annexes, which are created side by side, before their segment. An annex that no segment names means nothing, and goes with its base.

const (
	// A body is full at about annexPages pages. With the last it still goes to a bucket in one request.
	annexPages = 4
	// A round ends after maxAnnexes, of which annexesAtOnce are in memory.
	maxAnnexes, annexesAtOnce = 128, 14
)

// annex is one that is being created. The digest and the error are set once wait has returned.
type annex struct {
	name   string
	done   host.Signal
	digest *pb.BodyDigest
	err    error
}

func (a *annex) wait() error {
	a.done.Wait(context.Background(), host.Forever) // The upload ends with the stint.
	a.done.Notify()                                 // This is for the next call.
	return a.err
}

// uploads are those of one stint.
type uploads struct {
	writerID, lastAnnex uint64
	annexes             []*annex // These belong to the round's segment.
	// underWay has a signal for each of the latest, which is notified once that has ended.
	underWay []host.Signal
}

// upload makes an annex, which starts with a pile. It waits while too many are under way, which bounds the memory when the store is away.
func (s *stint) upload(from *pile) {
	if len(s.underWay) == annexesAtOnce {
		s.underWay[0].Wait(context.Background(), host.Forever) // The upload ends with the stint.
		s.underWay = slices.Delete(s.underWay, 0, 1)
	}
	s.lastAnnex++
	a := &annex{name: annexName(s.tip.Load().base().segment(s.state.segment), s.writerID, s.lastAnnex), done: s.Runtime.NewSignal()}
	body, held := s.piles.take(from, s.annexSize())
	ended := s.Runtime.NewSignal()
	s.annexes, s.underWay = append(s.annexes, a), append(s.underWay, ended)
	s.calls.Go(func() {
		var data []byte
		data, a.digest = storeBody(body)
		a.digest.Spans = held
		a.err = s.persist(s.ctx, a.name, len(data), func(ctx context.Context) error {
			if err := blob.Put(ctx, s.Store, a.name, data); !errors.Is(err, fs.ErrExist) { // Only an earlier try can have used its name.
				return err
			}
			return nil
		})
		a.done.Notify()
		ended.Notify()
	})
}

func (s *stint) annexSize() int { return annexPages * s.PageBytes }

// uploadDownTo makes annexes until the piles have less than so many.
func (s *stint) uploadDownTo(annexes int) {
	for s.piles.size >= annexes*s.annexSize() {
		s.upload(s.piles.largest())
	}
}

// discard deletes the annexes of a segment that will never be written. One that it fails to delete only takes room.
func (w *writer) discard(ctx context.Context, annexes []*annex) {
	for _, a := range annexes {
		if a.wait() == nil && w.within(ctx, storeLimit, func(ctx context.Context) error { return w.Store.Delete(ctx, a.name) }) != nil {
			return
		}
	}
}

// readAnnex fails with a DamagedError, or with an error of the store.
func (s source) readAnnex(ctx context.Context, of *segment, i int) (pages []page, _ error) {
	name := annexName(of.name(), of.Writer, of.BaseAnnexes-uint64(len(of.Annexes)-1-i))
	damage, err := s.readObject(ctx, name, func(in *bufio.Reader) (err error) {
		pages, err = s.readBody(in, of.Annexes[i])
		return err
	})
	if damage != nil {
		err = of.damaged(fmt.Errorf("its annex %s: %w", name, damage))
	}
	return pages, err
}

// findPage visits a segment's pages in order, and reports whether one is wanted. It reads only the annexes that may concern some spans.
func (s source) findPage(ctx context.Context, base baseID, number uint64, within spans, wanted func(page) bool) (bool, error) {
	holder, err := s.read(ctx, base, number, whole)
	if err != nil {
		return false, err
	}
	for i, annex := range holder.Annexes {
		if !within.needAnnex(annex) {
			continue
		}
		if pages, err := s.readAnnex(ctx, holder, i); err != nil || slices.ContainsFunc(pages, wanted) {
			return err == nil, err
		}
	}
	return slices.ContainsFunc(holder.pages, wanted), nil
}

package ledgerlock

import (
	"context"
	"fmt"
	"iter"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// MissedSince yields the versions after the last one that the application has applied, up to the session's Head.
// They include its own, if it was killed between a receipt and acting on it. Head{} stands for none applied.
//
// The application keeps that head with what it has applied, in the same file or transaction. Nothing here depends
// on the state directory, so no crash, restore or other user of that can make it skip or repeat a version.
//
// A [DroppedError] stands for versions that a history retention has dropped. It fails with ErrNotFound if the
// applied head is not in the chain, as after an accepted loss, and with ErrFenced if a loss has overtaken the session.
func (s *Session) MissedSince(ctx context.Context, applied Head) iter.Seq2[Verdict, error] {
	return func(yield func(Verdict, error) bool) {
		if err := s.missedSince(ctx, applied, yield); err != nil {
			yield(Verdict{}, err)
		}
	}
}

func (s *Session) missedSince(ctx context.Context, applied Head, yield func(Verdict, error) bool) error {
	k, err := s.client.begin(ctx, s.object)
	if err != nil {
		return err
	}
	notInChain := fmt.Errorf("%w: the chain of %q lacks the version %d that was applied", ErrNotFound, s.object, applied.Version)
	contradicts := func(h Head) bool { return h.Version == applied.Version && !applied.Hash.IsZero() && h != applied }
	end := s.Head()
	if end.Version < applied.Version { // The session hears only of its own commits, and not of a Submit's or another writer's.
		p, err := s.inItsEpoch(&k)(ctx, &pb.Read{From: uint64(applied.Version), Limit: 1})
		switch {
		case err != nil:
			return err
		case p.head.Version < applied.Version, p.horizon != nil && contradicts(p.horizon.Head), contradicts(p.receipts[0].Head):
			return notInChain
		}
		return nil
	}
	if contradicts(end) {
		return notInChain
	}
	if end.Version == applied.Version {
		return s.checkEpoch(ctx, &k)
	}
	_, err = k.walk(ctx, Head{Version: applied.Version}, &end, s.inItsEpoch(&k), func(v Verdict, err error) bool {
		if err == nil && contradicts(Head{Version: v.Receipt.Version - 1, Hash: v.Receipt.Previous}) {
			yield(Verdict{}, notInChain)
			return false
		}
		return yield(v, err)
	})
	return err
}

// inItsEpoch reads only from the history that the session opened on.
func (s *Session) inItsEpoch(k *call) reader {
	return func(ctx context.Context, read *pb.Read) (page, error) {
		p, err := k.read(ctx, read)
		if err == nil && p.state.Epoch != s.writer.Epoch {
			return page{}, s.overtaken()
		}
		return p, err
	}
}

// checkEpoch is for a walk that has nothing to read, and so would not notice a loss.
func (s *Session) checkEpoch(ctx context.Context, k *call) error {
	_, err := s.inItsEpoch(k)(ctx, &pb.Read{})
	return err
}

func (s *Session) overtaken() error {
	return fmt.Errorf("%w: an admin has accepted a loss since it opened %q", ErrFenced, s.object)
}

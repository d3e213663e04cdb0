package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const (
	// glanceEvery is how often a follower makes sure that its base is still there. It could go on adding to one that has been deleted.
	glanceEvery = 10 * time.Second
	// auditEvery is how often it lists the whole base.
	auditEvery    = time.Hour
	deletesAtOnce = 16
)

var errLaterBase = errors.New("another follower has made a later base")

// tend looks after the archive beside the writers. It ends with the context, or if the follower's base is of no use to a restore:
// it is damaged, or a restore would find a later one.
func (f *Follower) tend(ctx context.Context) error {
	var base baseID
	var scrubbed uint64
	var nextAudit time.Duration
	for host.Sleep(ctx, f.Runtime, glanceEvery) {
		t, _ := f.newestReady()
		if t == nil {
			if now := f.Runtime.Elapsed(); now >= nextAudit { // The base that is being made may need the room.
				nextAudit = now + f.auditPeriod()
				f.complain(ctx, f.dropOld(ctx, nil))
			}
			continue
		} else if t.base() != base {
			base, scrubbed, nextAudit = t.base(), 0, 0
		}
		_, err := f.read(ctx, base, 1, headerOnly)
		if err == nil {
			err = f.checkNewest(ctx, t.base())
		}
		if now := f.Runtime.Elapsed(); err == nil && now >= nextAudit {
			if err = f.audit(ctx, emptyTip(base), t); err == nil {
				nextAudit = now + f.auditPeriod()
				f.complain(ctx, f.dropOld(ctx, t))
			}
		}
		if err == nil {
			scrubbed, err = f.scrub(ctx, t, scrubbed)
		}
		if (isDamage(err) || errors.Is(err, errLaterBase)) && f.isNewest(t) {
			return err
		}
		f.complain(ctx, err)
	}
	return nil
}

func (f *Follower) auditPeriod() time.Duration { return min(auditEvery, max(f.Keep/4, refreshEvery)) }

// checkNewest makes sure that Open would get past every later base. A follower that has given a base up makes the next without closing it.
// One that this follower has given up does not count, since it is making a successor for that.
func (f *Follower) checkNewest(ctx context.Context, base baseID) error {
	for {
		later, number, err := firstAfter(ctx, f.Store, epochPrefix, base.end())
		if number == 0 || err != nil {
			return err
		}
		if base = later; slices.Contains(f.damaged, base) {
			continue
		}
		if t, err := f.lastTip(ctx, base); isDamage(err) || err == nil && t.ready() {
			return errLaterBase
		} else if err != nil {
			return err
		}
	}
}

// dropOld deletes the bases before the newest that has been ready for the retention. Only times that nodes have signed count.
// The time in the archive would not do, since it stands still while the store is full. Current is nil while the follower has no base that is ready.
func (f *Follower) dropOld(ctx context.Context, current *tip) error {
	_, now, err := f.askEpoch(ctx)
	if err != nil {
		return err
	}
	bases, err := listBases(ctx, f.Store)
	last := len(bases) - 1
	if current != nil {
		last = slices.Index(bases, current.base())
	}
	for i := last; i > 0 && err == nil; i-- {
		var kept *tip
		if kept, err = f.lastTip(ctx, bases[i]); isDamage(err) {
			err = nil
		} else if err == nil && kept.ready() && now.GetAskedMs()-kept.ReadyMs >= f.Keep.Milliseconds() {
			return f.dropBefore(ctx, kept, bases[:i])
		}
	}
	return err
}

// dropBefore deletes the bases that one replaces, except those that have a version which it lacks through damage.
func (f *Follower) dropBefore(ctx context.Context, kept *tip, old []baseID) error {
	if f.sparedFor != kept.base() {
		f.sparedFor, f.spared = kept.base(), nil
	}
	if old = slices.DeleteFunc(old, func(base baseID) bool { return slices.Contains(f.spared, base) }); len(old) == 0 {
		return nil
	}
	lacking := damagedVersions{}
	if err := f.checkRestorable(ctx, kept, Sink{page: lacking.note}); err != nil {
		return fmt.Errorf("the bases before %s stay, since that one fails its check: %w", kept.base(), err)
	}
	var errs []error
	for _, base := range old {
		switch reason, err := f.findLastCopy(ctx, base, lacking); {
		case err != nil:
			errs = append(errs, err)
		case reason == "":
			errs = append(errs, f.drop(ctx, base))
		default:
			f.spared = append(f.spared, base)
			f.Logger.Warn("an old base stays, since the cluster has damaged versions", "base", base, "reason", reason)
		}
	}
	return errors.Join(errs...)
}

// checkRestorable reads a base up to where it became ready. That much replaces all before it.
func (f *Follower) checkRestorable(ctx context.Context, t *tip, sink Sink) error {
	first, err := f.tipAt(ctx, t.base(), t.ReadyIn)
	if err != nil {
		return err
	}
	base, err := f.open(ctx, f.Runtime, first)
	if err != nil {
		return err
	}
	return base.Read(ctx, sink)
}

// drop deletes a base from its start, where a follower that has missed its end will look. It leaves another cluster's alone.
func (f *Follower) drop(ctx context.Context, base baseID) error {
	if _, err := f.lastTip(ctx, base); errors.Is(err, errForeign) || err != nil && !isDamage(err) {
		return err
	}
	var names []string
	flush := func() error {
		deleters, errs := host.NewGroup(f.Runtime), make([]error, len(names))
		for i, name := range names {
			deleters.Go(func() { errs[i] = f.Store.Delete(ctx, name) })
		}
		deleters.Wait()
		names = nil
		return errors.Join(errs...)
	}
	for object, err := range f.Store.List(ctx, base.prefix(), "") {
		_, _, isSegment := parseName(object.Name)
		if _, _, isAnnex := parseAnnex(object.Name); isSegment || isAnnex {
			names = append(names, object.Name)
		}
		if err == nil && len(names) == deletesAtOnce {
			err = flush()
		}
		if err != nil {
			return fmt.Errorf("dropping %s: %w", base, err)
		}
	}
	if err := flush(); err != nil {
		return fmt.Errorf("dropping %s: %w", base, err)
	}
	f.Logger.Info("dropped an old base", "base", base)
	return nil
}

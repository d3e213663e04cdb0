package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// origin is what has committed under an ID.
type origin struct {
	// rollout is set if that is a rollout or a revert, as far as the profile can tell.
	rollout bool
	// reverts is the rollout that it undoes. It is not known if the revert is unplanned, which means that it could store no plan.
	reverts   proof.ID
	unplanned bool
	// hidden is set if the profile can't read its plan, and so can't tell whether it is a revert.
	hidden bool
	// unfinished is set if it has begun to go in waves, and no run has passed them all.
	unfinished bool
}

// origins finds out which of the IDs in objects' histories are rollouts'. It remembers those, since each is on many objects.
type origins struct {
	Fleet
	mu    sync.Mutex
	known map[proof.ID]origin
}

// maxOrigins bounds how many IDs of single commits are remembered too.
const maxOrigins = 1 << 16

func (f Fleet) newOrigins() *origins { return &origins{Fleet: f, known: map[proof.ID]origin{}} }

func (o *origins) of(ctx context.Context, id proof.ID) (origin, error) {
	o.mu.Lock()
	found, known := o.known[id]
	o.mu.Unlock()
	if known {
		return found, nil
	}
	found, err := o.ask(ctx, id)
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil && (found.rollout || len(o.known) < maxOrigins) {
		o.known[id] = found
	}
	return found, err
}

func (o *origins) ask(ctx context.Context, id proof.ID) (origin, error) {
	switch p, err := o.readHeader(ctx, id); {
	case err == nil:
		unfinished, err := o.isUnfinished(ctx, p)
		return origin{rollout: true, reverts: p.Change.Reverts, unfinished: unfinished}, err
	case errors.Is(err, ErrNotFound):
		marked, err := o.hasMark(ctx, proof.PlanRoot(id)+proof.UnplannedMark, id)
		return origin{rollout: marked, unplanned: marked}, err
	case errors.Is(err, link.ErrDenied), errors.As(err, new(*brokenPlan)): // The ID has a root. Whoever may read a rollout's plan may read that of its revert.
		return origin{rollout: true, hidden: true}, nil
	case errors.Is(err, link.ErrTooOld): // The ID is from before there were plans.
		return origin{}, nil
	default:
		return origin{}, err
	}
}

func (o *origins) isUnfinished(ctx context.Context, p *plan) (bool, error) {
	first, err := o.Fleet.ask(ctx, o.Client.Lookup, o.newWaveLog(p).nextName(), p.id)
	if first.Head == 0 {
		return false, fatal(err)
	}
	finished, err := o.hasMark(ctx, p.name+string(PhaseFinished), p.id)
	return !finished, err
}

// findHotfix reports whether a version is a hotfix, and whose: another name has made it outside any rollout, and no run has found it in its file.
// A revert's version is judged by the one that it brought back. If a retention has dropped that, it is a hotfix of nobody known.
func (o *origins) findHotfix(ctx context.Context, object string, version Receipt, s *sweep) (author string, isHotfix bool, _ error) {
	for !version.Deletes() {
		found, err := o.of(ctx, version.ID)
		if err != nil || !found.rollout && version.Author == o.Identity.Name {
			return "", false, err
		}
		if found.rollout {
			if restores, err := o.restores(ctx, object, version, found, s); err != nil || !restores {
				return "", false, err
			}
		}
		if copied, err := o.isCopied(ctx, object, version.Head); err != nil || copied {
			return "", false, err
		}
		if !found.rollout {
			return version.Author, true, nil
		}
		version, err = o.Client.Receipt(ctx, object, version.Head.Version-2)
		if err != nil {
			return "", true, unlessGone(err)
		}
	}
	return "", false, nil
}

// copyRecord names the hidden object which says that a hotfix has been copied to its file. It is empty if the object's name leaves no room.
// A commit to the object itself would say the same, but would run the hook, and take a canary's place without trying anything.
func copyRecord(object string, hotfix proof.Head) string {
	name := fmt.Sprintf("%s%scopied/%x", object, proof.RolloutRecordMark, hotfix.Hash[:keyBytes])
	if len(name) > proof.MaxObjectName {
		return ""
	}
	return name
}

func (o *origins) isCopied(ctx context.Context, object string, hotfix proof.Head) (bool, error) {
	name := copyRecord(object, hotfix)
	if name == "" {
		return false, nil
	}
	_, err := o.Client.Receipt(ctx, name, 0)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, fatal(err)
}

// recordCopies stores that for the run's objects, so that the next change of their files may replace those hotfixes.
func (r *run) recordCopies(ctx context.Context) error {
	if r.counts.Unchanged == 0 || r.DryRun || r.PlanOnly || r.plan.aborted {
		return nil
	}
	for _, batch := range batches(filter(r.ownUnchanged(), func(e entry) bool { return e.Copied }), batchSize) {
		err := r.sweep(maxCalls, nil).run(ctx, len(batch), func(ctx context.Context, i int) error {
			hotfix, err := r.Client.Receipt(ctx, batch[i].Object, batch[i].Start)
			if name := copyRecord(batch[i].Object, hotfix.Head); err == nil && name != "" {
				_, err = r.createOnce(ctx, name, r.ID, []byte("copied"))
			}
			return fatal(unlessGone(err))
		})
		if err != nil {
			return fmt.Errorf("recording the hotfixes that have been copied: %w", err)
		}
	}
	return nil
}

// restores reports whether a rollout's version has brought back the one before the last. Only its contents show that of a hidden rollout.
func (o *origins) restores(ctx context.Context, object string, version Receipt, found origin, s *sweep) (bool, error) {
	switch {
	case version.Head.Version <= 2:
		return false, nil
	case !found.hidden:
		return found.isRevert(), nil
	}
	earlier, err := o.readIfKept(ctx, object, version.Head.Version-2, s)
	return earlier.Head.Version > 0 && version.Matches(earlier.Contents), unlessGone(err)
}

func (o origin) isRevert() bool { return o.reverts != proof.ID{} || o.unplanned }

// countIfReverted counts an object if a revert has made the version after the rollout's.
// A rollout keeps its receipts after a revert, so this is how a later run knows that the object no longer has the change.
func (r *run) countIfReverted(ctx context.Context, object string, version proof.Version) error {
	next, err := r.Client.Receipt(ctx, object, version+1)
	if err != nil {
		return unlessGone(err)
	}
	found, err := r.origins.of(ctx, next.ID)
	r.mu.Lock()
	defer r.mu.Unlock()
	if found.reverts == r.ID || found.unplanned {
		r.counts.Reverted++
	}
	return err
}

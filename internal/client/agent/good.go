package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

const (
	// askTimeout bounds each short question that comes before a trial, and fetchTimeout each that may bring megabytes over a slow link.
	askTimeout   = 30 * time.Second
	fetchTimeout = 5 * time.Minute
	// maxLater bounds the versions that are fetched to learn whether the file holds one of them.
	maxLater = 16
)

// chooseGood returns what a trial is to go back to if it fails, or nil. That is never a version that the cluster has lost.
func (a *agent) chooseGood(ctx context.Context, next entry) (*entry, []byte, error) {
	good, contents, err := a.lastGood(ctx, next)
	if err != nil || good == nil || good.Version.Version > 0 && (good.Epoch == next.Epoch || good.Hash == next.Previous) && !a.doubtsGood() {
		return good, contents, err
	}
	var lost bool
	if err := a.await(ctx, askTimeout, func(ctx context.Context) (err error) {
		lost, err = mayBeLost(ctx, a.source, *good, next.Epoch)
		return err
	}); err != nil && !errors.Is(err, errCannotTell) {
		return nil, nil, fmt.Errorf("cannot learn whether the cluster still has %s: %w", good.name(), err)
	}
	if lost {
		a.noteLost(good)
		if good, contents = nil, nil; a.ConfirmWithin > 0 {
			succeeded := a.record.Succeeded
			err := a.await(ctx, fetchTimeout, func(ctx context.Context) error {
				good, contents = lastSurvivor(ctx, a.source, succeeded)
				return ctx.Err()
			})
			return good, contents, err
		}
	}
	return good, contents, nil
}

// lastSurvivor fetches the newest of some versions that the cluster still has. It returns nil if there is none.
func lastSurvivor(ctx context.Context, s source, versions []ledgerlock.Head) (*entry, []byte) {
	for _, head := range slices.Backward(versions) {
		if o, err := s.fetch(ctx, head.Version); err == nil && o.Head == head {
			return &entry{o.Version, sha256.Sum256(o.contents)}, o.contents
		}
	}
	return nil, nil
}

// lastGood returns the last version that has succeeded here, or else what the file holds.
// If the link is tested, anything with which it works is better than nothing, even no file or a version whose hook fails.
func (a *agent) lastGood(ctx context.Context, next entry) (*entry, []byte, error) {
	r, anything := a.record, a.ConfirmWithin > 0
	if r.State == keeping { // Its version has succeeded, even if it awaits its last test of the link.
		r.Good = nil
	}
	switch {
	case r.Good != nil && a.contents != nil:
		return r.Good, a.good, nil
	case r.Good == nil && !anything && (a.Hook == "" || r.onTrial()):
		return nil, nil, nil
	case a.contents != nil && (r.Version.Version > 0 || !a.placed):
		return &r.entry, a.contents, nil
	}
	if held, err := a.findHeld(ctx, next.Version); err != nil {
		return nil, nil, err
	} else if held != nil {
		return &entry{held.Version, sha256.Sum256(held.contents)}, held.contents, nil
	}
	found, sum, err := a.target.contents()
	if err != nil {
		return nil, nil, a.failed(next.Version, "write", err)
	}
	inFile := sum
	if len(found) == 0 || sum == next.Contents || r.Good != nil && sum == r.Replaces {
		inFile = ledgerlock.Hash{}
	}
	if r.Good != nil {
		if later, err := a.laterInFile(ctx, inFile, next.Version.Version-1); err != nil || later == 0 {
			return a.record.Good, a.good, err // A loss may have taken it during the wait.
		}
	} else if r.Version.Version > 0 {
		if contents, _, err := a.recall(ctx, inFile, next.Version.Version-1); err != nil || contents != nil {
			return &r.entry, contents, err
		}
	}
	// A trial with no good version may have begun on a file that holds a lost one.
	if sum == next.Contents || len(found) > ledgerlock.MaxContents || len(found) == 0 && !anything || len(found) > 0 && r.onTrial() && r.Good == nil {
		return nil, nil, nil
	}
	return &entry{Version{Object: a.Object, File: a.File, Epoch: r.Epoch}, sum}, found, nil
}

// recallKept gets the contents of the record's version, if the file lacks them while the head can't take their place.
func (a *agent) recallKept(ctx context.Context) error {
	head, r := a.head, &a.record
	if a.contents != nil || head == nil || head == a.recalledFor || a.admissions.pause == 0 && !r.rejects(head.Version) {
		return nil
	}
	if err := a.recallHeld(ctx, head.Version); err != nil || a.contents != nil {
		return err
	} else if r.Version.Version == 0 {
		a.recalledFor = head
		return nil
	}
	_, inFile, err := a.target.contents()
	if err != nil {
		return err
	}
	contents, why, err := a.recall(ctx, inFile, head.Version.Version)
	if err != nil {
		return err
	}
	if a.contents, a.recalledFor = contents, head; contents == nil {
		a.Note("%s stays as it is until a new version is installed, since %s", a.File, why)
	}
	return nil
}

// recallHeld keeps the version that the file had at its hold, if the record has been lost since, or restored to an earlier one.
func (a *agent) recallHeld(ctx context.Context, head Version) error {
	held, err := a.findHeld(ctx, head)
	if held != nil {
		r := a.record.try(entry{held.Version, sha256.Sum256(held.contents)}, nil, 0)
		a.keep(kept{record: r, contents: held.contents, inChain: a.source.withdrawn()})
	}
	return err
}

// findHeld returns the version between the record's and the head that a hold has left a copy of, or nil.
func (a *agent) findHeld(ctx context.Context, head Version) (held *offer, _ error) {
	if a.mirrored || a.record.rejects(head) || !exists(a.target.heldCopy()) {
		return nil, nil
	}
	own, t := a.record.Version.Version, a.target
	if err := a.await(ctx, fetchTimeout, func(ctx context.Context) error {
		for v := head.Version - 1; v > own && v+maxLater >= head.Version && held == nil; v-- {
			if o, err := a.source.fetch(ctx, v); err == nil && !o.deleted && t.readCopy(t.heldCopy(), sha256.Sum256(o.contents)) != nil {
				held = &o
			}
		}
		return ctx.Err()
	}); err != nil {
		return nil, fmt.Errorf("cannot fetch the versions before %s: %w", head.name(), err)
	}
	if held == nil || a.record.rejects(held.Version) {
		return nil, nil
	}
	return held, nil
}

// recall gets the contents of the record's version. It says why not if they are gone, or if the file may hold a later version.
func (a *agent) recall(ctx context.Context, inFile ledgerlock.Hash, last ledgerlock.Version) (contents []byte, why string, _ error) {
	if later, err := a.laterInFile(ctx, inFile, last); err != nil || later > 0 {
		return nil, fmt.Sprintf("it may hold version %d", later), err
	}
	v := a.record.Version
	if err := a.await(ctx, fetchTimeout, func(ctx context.Context) error {
		if o, err := a.source.fetch(ctx, v.Version); err == nil && o.Head == v.Head {
			contents = o.contents
		}
		return ctx.Err()
	}); err != nil {
		return nil, "", fmt.Errorf("cannot fetch %s: %w", v.name(), err)
	}
	return contents, "the cluster no longer has " + v.name(), nil
}

// laterInFile returns a version after the record's, up to last, that the file may hold, as it does when the record is from a snapshot.
// It returns 0 if there is none. inFile is the file's SHA-256, or zero if that does not matter.
func (a *agent) laterInFile(ctx context.Context, inFile ledgerlock.Hash, last ledgerlock.Version) (found ledgerlock.Version, _ error) {
	own := a.record.Version
	if a.mirrored {
		return 0, nil
	}
	if err := a.await(ctx, fetchTimeout, func(ctx context.Context) error {
		for later := own.Version + 1; later <= last && !inFile.IsZero() && found == 0; later++ {
			if o, err := a.source.fetch(ctx, later); err != nil || later > own.Version+maxLater || !o.deleted && sha256.Sum256(o.contents) == inFile {
				found = later
			}
		}
		return ctx.Err()
	}); err != nil {
		return 0, fmt.Errorf("cannot fetch the versions after %s: %w", own.name(), err)
	}
	return found, nil
}

// mayBeLost reports whether a loss may have taken the good version of a trial, whose own version is from an epoch.
// That is also so with errCannotTell. What the agent found in the file may be any version, so any loss may have taken it.
func mayBeLost(ctx context.Context, s source, good entry, epoch uint32) (bool, error) {
	if good.Version.Version == 0 {
		return !good.isBlank() && (s.lastLoss() > good.Epoch || good.Epoch != 0 && good.Epoch != epoch), nil
	}
	has, err := s.has(ctx, good.Head)
	return !has, err
}

func (a *agent) noteLost(good *entry) {
	a.record.Earlier = nil
	a.Note("the cluster may have lost %s, so the agent will not go back to that", good.name())
}

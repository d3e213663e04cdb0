package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock"
)

// mirror is a copy of every object's chain, which is kept as docs/watching.md tells a follower to.
type mirror struct {
	cursor ledgerlock.Cursor
	chains map[string][]ledgerlock.Change
	// toldOfLoss is set once a gap has said that versions were lost.
	toldOfLoss bool
}

// mirrorAcrossRestore follows every object until the run ends. The function that it returns is for when the load has ended.
// It requires that the follower was told of the restore, and has exactly the restored cluster's heads.
func (r *run) mirrorAcrossRestore() (check func() error) {
	client, err := ledgerlock.New(r.cluster.AdminProfile(), ledgerlock.WithStateDir(filepath.Join(r.Dir, "mirror")))
	if err != nil {
		return func() error { return err }
	}
	context.AfterFunc(r.ctx, func() { _ = client.Close() }) // It fails only to write hints.
	m := &mirror{chains: map[string][]ledgerlock.Change{}}
	live, stop := context.WithCancel(r.ctx)
	var following sync.WaitGroup
	following.Go(func() {
		if err := m.follow(live, client, false); live.Err() == nil {
			r.must(err)
		}
	})
	return func() error {
		stop()
		following.Wait()
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		defer cancel()
		heads := map[string]ledgerlock.Head{}
		for entry, err := range client.ListWithDeleted(ctx, "", "") {
			if err != nil {
				return err
			}
			heads[entry.Object] = entry.Head
		}
		return errors.Join(m.follow(ctx, client, true), m.require(heads), client.Close())
	}
}

func (m *mirror) follow(ctx context.Context, client *ledgerlock.Client, once bool) error {
	for batch, err := range client.Follow(ctx, ledgerlock.FollowQuery{After: m.cursor, Once: once}) {
		if err != nil {
			return fmt.Errorf("following every object: %w", err)
		}
		if err := m.add(batch); err != nil {
			return err
		}
	}
	return nil
}

// add fails unless each version follows the last one that the mirror has kept of its object.
func (m *mirror) add(batch ledgerlock.Batch) error {
	for _, gap := range batch.Gaps {
		switch gap.Cause {
		case ledgerlock.GapLoss:
			m.toldOfLoss = true
		case ledgerlock.GapRewind:
			m.rewind(gap)
		default:
			return fmt.Errorf("a follower has a gap that no restore explains: %v", gap)
		}
	}
	for _, change := range batch.Changes {
		if head := m.head(change.Object); change.Version != head.Version+1 || change.Previous != head.Hash {
			return fmt.Errorf("a follower's versions skip, repeat or fork: %+v follows %v", change, head)
		}
		m.chains[change.Object] = append(m.chains[change.Object], change)
	}
	m.cursor = batch.Cursor
	return nil
}

func (m *mirror) rewind(gap ledgerlock.Gap) {
	for object, chain := range m.chains {
		if gap.Covers(object) {
			m.chains[object] = slices.DeleteFunc(chain, func(c ledgerlock.Change) bool { return c.Index >= gap.First })
		}
	}
}

func (m *mirror) head(object string) ledgerlock.Head {
	if chain := m.chains[object]; len(chain) > 0 {
		return chain[len(chain)-1].Head()
	}
	return ledgerlock.Head{}
}

func (m *mirror) require(heads map[string]ledgerlock.Head) error {
	if !m.toldOfLoss {
		return errors.New("a follower was not told of the restore")
	}
	for _, object := range slices.AppendSeq(slices.Collect(maps.Keys(heads)), maps.Keys(m.chains)) {
		if m.head(object) != heads[object] {
			return fmt.Errorf("a follower has %v of %q, and the cluster %v", m.head(object), object, heads[object])
		}
	}
	return nil
}

package ledger

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// rowUnderOldRoot changes the root key, and names a row that still has a key under the old one.
func (s *shard) rowUnderOldRoot() (found error) {
	old, all := s.state.Load().Keyring.Secret, seal.RootKeys{roots[0], {2}}
	s.roots = all
	s.keyring = must.Get(control.RootChange(s.keyring, all, all[1].ID())).Rewrapped
	s.keyring.Revision++
	must.Do(s.apply(install(s.keyring)))
	must.Equal(s.t, len(s.Roots()), 1)
	s.checkpoint()
	cut := must.Get(s.store.Cut(0, nil))
	defer cut.Close()
	for !cut.Done() {
		for _, row := range must.Get(cut.Next(1 << 10)) {
			if bytes.Contains(row.Value, old) {
				found = fmt.Errorf("the row %q has a key under the old root key", row.Key)
			}
		}
	}
	return found
}

func TestASplitThatALossEndedKeepsNoKeyUnderAnOldRoot(t *testing.T) {
	finished := newShard(t)
	finished.splitOff(false)
	finished.splitOff(true)
	must.Do(finished.rowUnderOldRoot())

	s := newShard(t)
	s.splitOff(false)
	s.succeed(s.index)
	s.releaseAt(1)
	known.Issue(t, "interrupted-split-keeps-old-wraps", s.rowUnderOldRoot())
}

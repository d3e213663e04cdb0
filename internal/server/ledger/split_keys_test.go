package ledger

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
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

func (s *shard) startLevel2() {
	s.keyring = s.keyring.CloneVT()
	s.keyring.Revision++
	s.keyring.Level = pb.Level
	must.Do(s.apply(install(s.keyring)))
}

func TestASplitThatALossEndedKeepsNoKeyUnderAnOldRoot(t *testing.T) {
	for _, levelComesFirst := range []bool{true, false} {
		script(t, func(s *shard) {
			if levelComesFirst {
				s.startLevel2()
			}
			s.splitOff(false)
			s.succeed(s.index)
			if s.releaseAt(1); !levelComesFirst {
				s.startLevel2()
			}
			must.Do(s.rowUnderOldRoot())
		})
	}
}

func TestALevelLeavesASplitThatIsUnderWay(t *testing.T) {
	s := newShard(t)
	s.splitOff(false)
	s.startLevel2()
	must.Equal(t, s.child(s.emptyStore()).Generation(), s.Generation())
	s.splitOff(true)
	must.Do(s.rowUnderOldRoot())
}

// The previous release keeps the row, and may run beside this one.
func TestBelowLevel2ALossLeavesASplitsRowAlone(t *testing.T) {
	s := newShard(t)
	s.splitOff(false)
	s.succeed(s.index)
	s.releaseAt(1)
	must.Fail(t, s.rowUnderOldRoot(), "heir/")
}

package ledger

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAChangeOfRootKeyEndsThoughEveryEntryBringsARotation(t *testing.T) {
	s := newShard(t)
	s.startLevel2()
	s.live(3, 1)
	rotate := func() {
		revision := s.keyring.Revision
		s.keyring = control.Rotation(s.keyring, threeRoots, false).Rotate.To
		s.keyring.Revision = revision
	}
	rotate()
	s.beginRootChange(threeRoots[1])
	for range 100 {
		rotate()
		must.Do(s.apply(install(s.keyring)))
	}
	must.Equal(t, s.Installed() != nil, true)
}

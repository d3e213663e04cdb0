package ledger

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestALevelStartsWithAKeyringAndNeverFalls(t *testing.T) {
	s := newShard(t)
	must.Equal(t, s.Level(), pb.Level1)
	for _, level := range []uint32{pb.Level, 0} { // A control group that has lost its state may know of no level.
		s.keyring = s.keyring.CloneVT()
		s.keyring.Revision++
		s.keyring.Level = level
		must.Do(s.apply(install(s.keyring)))
		must.Equal(t, s.Level(), pb.Level)
	}
}

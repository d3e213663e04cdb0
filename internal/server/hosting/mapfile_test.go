package hosting

import (
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

type unreadableDir struct{ host.Dir }

func (unreadableDir) Open(string) (host.File, error) { return nil, syscall.EIO }

func TestABadSectorUnderTheSavedMapStopsNoStart(t *testing.T) {
	must.Equal(t, must.Get(LoadMap(unreadableDir{})), nil)
}

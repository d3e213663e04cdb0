package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASocketIsWhereItsPathLeadsThroughALink(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "gw")) // One under t.TempDir may be too long for a socket.
	t.Cleanup(func() { must.Do(os.RemoveAll(dir)) })
	must.Do(os.MkdirAll(filepath.Join(dir, "releases", "5"), 0o700))
	must.Do(os.Symlink("releases/5", filepath.Join(dir, "current")))
	l := must.Get(Listen(Config{Address: dir + "/current/../g.sock", State: intent.New(host.Real, pki.ClusterID{}, nil)}))
	defer l.listener.Close()
	must.Get(os.Stat(filepath.Join(dir, "releases", "g.sock")))
}

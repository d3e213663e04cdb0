package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyAManifestThatEarlierReleasesWouldMisreadHasANewFormat(t *testing.T) {
	for want, part := range map[string]*pb.Part{"ledgerlock backup 1": {}, "ledgerlock backup 2": {Source: &pb.ShardInfo{Id: 1}}} {
		path := t.TempDir()
		must.Do(SaveManifest(InDir(host.DirAt(path)), &pb.Backup{Parts: []*pb.Part{part}}))
		got, _, _ := strings.Cut(string(must.Get(os.ReadFile(filepath.Join(path, Manifest)))), "\n")
		must.Equal(t, got, want)
		must.Do(must.Get(Open(InDir(host.DirAt(path)), Manifest)).Close())
	}
}

package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestThePreviousReleaseIsKeptFromABackupThatItWouldRestoreWrongly(t *testing.T) {
	for level, format := range map[uint32]int{pb.PreviousLevel: 5, pb.Level: 6} {
		path := t.TempDir()
		must.Do(SaveManifest(InDir(host.DirAt(path)), &pb.Backup{Map: &pb.ClusterMap{Values: pb.LevelValues(level)}}, nil))
		first, _, _ := strings.Cut(string(must.Get(os.ReadFile(filepath.Join(path, Manifest)))), "\n")
		must.Equal(t, first, fmt.Sprint("ledgerlock backup ", format))
	}
}

func TestEveryFormatUpToTheNewestIsRead(t *testing.T) {
	path := t.TempDir()
	place, file := InDir(host.DirAt(path)), filepath.Join(path, Manifest)
	must.Do(SaveManifest(place, &pb.Backup{TakenMs: 7}, nil))
	first, rest, _ := strings.Cut(string(must.Get(os.ReadFile(file))), "\n")
	must.Equal(t, first, "ledgerlock backup 5")
	for format := 1; format <= 7; format++ {
		must.Do(os.WriteFile(file, []byte(fmt.Sprintf(heading, format)+rest), 0o600))
		r, err := Open(place, Manifest)
		if must.Equal(t, err == nil, format <= 6); err == nil {
			b := new(pb.Backup)
			must.Do(errors.Join(r.Read(b), r.Close()))
			must.Equal(t, b.TakenMs, 7)
		}
	}
}

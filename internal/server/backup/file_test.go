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
	at := func(level uint32) *pb.ClusterMap { return &pb.ClusterMap{Values: pb.LevelValues(level)} }
	holes := []*pb.Hole{{From: 1, To: 2}}
	for _, c := range []struct {
		backup *pb.Backup
		format int
	}{
		{&pb.Backup{Map: at(pb.Level3), Parts: []*pb.Part{{Holes: holes}, {RemadeHeads: true}}}, 4},
		{&pb.Backup{Map: at(pb.Level3), Parts: []*pb.Part{{}, {RemadeHeads: true, Holes: holes}}}, 5},
		{&pb.Backup{Map: at(pb.Level4)}, 5},
	} {
		path := t.TempDir()
		must.Do(SaveManifest(InDir(host.DirAt(path)), c.backup, nil))
		first, _, _ := strings.Cut(string(must.Get(os.ReadFile(filepath.Join(path, Manifest)))), "\n")
		must.Equal(t, first, fmt.Sprint("ledgerlock backup ", c.format))
	}
}

func TestEveryFormatUpToTheNewestIsRead(t *testing.T) {
	path := t.TempDir()
	place, file := InDir(host.DirAt(path)), filepath.Join(path, Manifest)
	must.Do(SaveManifest(place, &pb.Backup{TakenMs: 7}, nil))
	first, rest, _ := strings.Cut(string(must.Get(os.ReadFile(file))), "\n")
	must.Equal(t, first, "ledgerlock backup 4")
	for format := 1; format <= 6; format++ {
		must.Do(os.WriteFile(file, []byte(fmt.Sprintf(heading, format)+rest), 0o600))
		r, err := Open(place, Manifest)
		if must.Equal(t, err == nil, format <= 5); err == nil {
			b := new(pb.Backup)
			must.Do(errors.Join(r.Read(b), r.Close()))
			must.Equal(t, b.TakenMs, 7)
		}
	}
}

package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnInterruptedBackupDoesNotBlameTheCluster(t *testing.T) {
	t.Parallel()
	admin, dest, contents := start(t, local.Options{Nodes: 1}).admin(), t.TempDir(), make([]byte, 1<<20)
	rand.Read(contents)
	for i := range 16 {
		admin.put(fmt.Sprint("large/", i), string(contents))
	}
	create := admin.spawn("backup", "create", dest, "--max-rate", "2", "--json")
	eventually(t, "a copy is under way", func() bool { return len(must(filepath.Glob(filepath.Join(dest, "shard-*")))) > 0 })
	check(t, create.cmd.Process.Signal(os.Interrupt))
	if create.exits(failed).says(`"code":"interrupted"`).said("--salvage") {
		t.Error(create)
	}
	admin.run(ok, "backup", "create", dest)
}

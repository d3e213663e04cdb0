package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

func TestABackupOutlastsAConflictThatEndsAnUploadInParts(t *testing.T) {
	if local.Race {
		t.Skip("its large uploads take minutes under the race detector")
	}
	t.Parallel()
	s3, c := objects.S3For(t), start(t, local.Options{Shards: 1})
	admin, client, contents := c.admin(), c.client(), make([]byte, 900<<10)
	admin.env = s3.Env()
	for i := range 10 {
		must(rand.Read(contents))
		must(client.Put(patient(t), fmt.Sprint("large/", i), contents))
	}
	var firstUploads sync.Map
	s3.Inject(func(r *http.Request) objects.Fault {
		if id := r.URL.Query().Get("uploadId"); id != "" && r.Method == http.MethodPost && !strings.Contains(r.URL.Path, "/.") {
			if first, _ := firstUploads.LoadOrStore(strings.Split(r.URL.Path, "/")[2], id); first == id {
				return objects.Conflict
			}
		}
		return objects.None
	})
	const monday, both = objects.Bucket + "/monday", objects.Bucket + "/both"
	admin.run(ok, "backup", "create", monday).says("is intact")
	admin.run(ok, "backup", "combine", both, monday, monday)
	for _, name := range []string{"monday", "both"} {
		if _, met := firstUploads.Load(name); !met {
			t.Errorf("%s has met no conflict", name)
		}
	}
}

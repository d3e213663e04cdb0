package cli

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

func TestANewBackupWaitsForABucketThatIsSlowToTakeAnUpload(t *testing.T) {
	const timeout = 2 * time.Second
	server := objects.S3For(t)
	for _, setting := range server.Env() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	var uploads atomic.Int32
	server.Inject(func(r *http.Request) objects.Fault {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/slow") && uploads.Add(1) == 1 {
			time.Sleep(timeout)
		}
		return objects.None
	})
	must.Do(must.Get(NewBackupAt(t.Context(), objects.Bucket, timeout)).Write("slow", func(w io.Writer) error {
		_, err := io.WriteString(w, "contents")
		return err
	}))
	must.Equal(t, uploads.Load(), 1)
}

package place_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

// once gives each request a fault the first time that it is sent.
func once(fault objects.Fault) func(*http.Request) objects.Fault {
	var seen sync.Map
	return func(r *http.Request) objects.Fault {
		if _, repeated := seen.LoadOrStore(r.Method+r.URL.String(), true); repeated {
			return objects.None
		}
		return fault
	}
}

func TestEveryRequestMayFailOnce(t *testing.T) {
	t.Parallel()
	for _, fault := range []objects.Fault{objects.Busy, objects.LostRequest, objects.LostReply, objects.CutReply} {
		t.Run(fmt.Sprint(fault), func(t *testing.T) {
			t.Parallel()
			server := objects.S3For(t)
			s := must.Get(server.Open("p"))
			server.Inject(once(fault))
			for name, size := range map[string]int{"small": 100, "large": severalParts} {
				data := random(size)
				must.Do(backup.Put(t.Context(), s, name, data))
				wantError(t, backup.Put(t.Context(), s, name, data), fs.ErrExist)
				must.Equal(t, bytes.Equal(read(t, s, name), data), true)
			}
			must.Do(s.Delete(t.Context(), "large"))
			must.Equal(t, listed(t, s, "", ""), "small")
		})
	}
}

func TestADownloadGoesOnFromWhereItBroke(t *testing.T) {
	t.Parallel()
	server, data := objects.S3For(t), random(1<<20)
	s := must.Get(server.Open(""))
	must.Do(backup.Put(t.Context(), s, "x", data))
	server.Inject(once(objects.CutReply))
	must.Equal(t, bytes.Equal(read(t, s, "x"), data), true)
	must.Equal(t, server.Struck(), 1)

	server.Inject(func(*http.Request) objects.Fault { return objects.CutReply })
	file := must.Get(s.Open(t.Context(), "x"))
	defer file.Close()
	_, err := io.ReadAll(file)
	must.Fail(t, err, "broke off")
	must.Equal(t, errors.Is(err, io.ErrUnexpectedEOF), false) // That would be reported as damage.
}

func TestACancelledListFails(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var last error
	for _, err := range must.Get(objects.S3For(t).Open("")).List(ctx, "", "") {
		last = err
	}
	wantError(t, last, context.Canceled)
}

func TestAServerThatIgnoresTheConditionIsRefused(t *testing.T) {
	t.Parallel()
	server := objects.S3For(t)
	for _, method := range []string{http.MethodPut, http.MethodPost} {
		server.Inject(func(r *http.Request) objects.Fault {
			if r.Method == method {
				return objects.Unconditional
			}
			return objects.None
		})
		s := must.Get(server.Open(method))
		wantError(t, backup.Put(t.Context(), s, "x", nil), place.ErrUnconditional)
		must.Equal(t, listed(t, s, "", ""), "")
	}
}

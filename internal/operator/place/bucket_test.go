package place_test

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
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

// A command's time-out goes by this while its writer waits for a slow link.
func TestAnUploadReportsProgressWithinEachPart(t *testing.T) {
	t.Parallel()
	var reports atomic.Int64
	ctx := place.WithUploadProgress(t.Context(), func() { reports.Add(1) })
	must.Do(blob.Put(ctx, must.Get(objects.S3For(t).Open("p")), "large", random(severalParts)))
	must.Equal(t, reports.Load() >= severalParts>>20, true)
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
				must.Do(blob.Put(t.Context(), s, name, data))
				wantError(t, blob.Put(t.Context(), s, name, data), fs.ErrExist)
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
	must.Do(blob.Put(t.Context(), s, "x", data))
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

// A call may fail, but what it returns is true.
func TestOnlyTheBucketsOwnAnswersCount(t *testing.T) {
	t.Parallel()
	for _, fault := range []objects.Fault{objects.NoRoute, objects.ErrorAsSuccess, objects.Page} {
		t.Run(fmt.Sprint(fault), func(t *testing.T) {
			t.Parallel()
			server := objects.S3For(t)
			s := must.Get(server.Open("p"))
			must.Do(blob.Put(t.Context(), s, "x", []byte("contents")))
			server.Inject(once(fault))
			must.Equal(t, listed(t, s, "", ""), "x")
			must.Do(blob.Put(t.Context(), s, "y", nil))
			must.Do(s.Delete(t.Context(), "x"))
			must.Equal(t, listed(t, s, "", ""), "y")

			server.Inject(func(*http.Request) objects.Fault { return fault })
			_, err := s.Open(t.Context(), "y")
			must.Equal(t, err != nil && !errors.Is(err, fs.ErrNotExist), true)
		})
	}
}

func TestADownloadTakesNoOtherRangeThanItAskedFor(t *testing.T) {
	t.Parallel()
	server, data := objects.S3For(t), random(1<<20)
	s := must.Get(server.Open(""))
	must.Do(blob.Put(t.Context(), s, "x", data))
	dropRange := once(objects.NoRange)
	server.Inject(func(r *http.Request) objects.Fault {
		if r.Header.Get("Range") == "" {
			return objects.CutReply
		}
		return dropRange(r)
	})
	must.Equal(t, bytes.Equal(read(t, s, "x"), data), true)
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
		wantError(t, blob.Put(t.Context(), s, "x", nil), place.ErrUnconditional)
		must.Equal(t, listed(t, s, "", ""), "")
	}
}

func TestOnlyItsCABundleMakesAServerTrusted(t *testing.T) {
	server := objects.S3For(t)
	for _, setting := range server.Env() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	front := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(must.Get(url.Parse(os.Getenv("AWS_ENDPOINT_URL_S3")))))
	defer front.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", front.URL)
	must.Fail(t, blob.Put(t.Context(), must.Get(place.Open(objects.Bucket)), "x", nil), "certificate")

	bundle := filepath.Join(t.TempDir(), "bundle.pem")
	t.Setenv("AWS_CA_BUNDLE", bundle)
	must.Do(os.WriteFile(bundle, front.Certificate().Raw, 0o600))
	_, err := place.Open(objects.Bucket)
	must.Fail(t, err, "no PEM certificate")

	must.Do(os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}), 0o600))
	s := must.Get(place.Open(objects.Bucket))
	for name, size := range map[string]int{"small": 100, "large": severalParts} {
		data := random(size)
		must.Do(blob.Put(t.Context(), s, name, data))
		must.Equal(t, bytes.Equal(read(t, s, name), data), true)
	}
}

func TestATimeoutBoundsEachWaitAndOutlastsOneSilentConnection(t *testing.T) {
	server, data := objects.S3For(t), random(1<<20)
	for _, setting := range server.Env() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	must.Do(blob.Put(t.Context(), must.Get(server.Open("")), "x", data))
	stallThen := func(fault objects.Fault) {
		server.Inject(func(r *http.Request) objects.Fault {
			if r.Header.Get("Range") == "" {
				return objects.StalledReply
			}
			return fault
		})
	}
	stallThen(objects.None)
	must.Equal(t, bytes.Equal(read(t, must.Get(place.OpenWithTimeout(objects.Bucket, 8*time.Second)), "x"), data), true)

	stallThen(objects.NoReply)
	s := must.Get(place.OpenWithTimeout(objects.Bucket, 500*time.Millisecond))
	file, err := s.Open(t.Context(), "x")
	if err == nil {
		defer file.Close()
		_, err = io.ReadAll(file)
	}
	must.Fail(t, err, "has not answered in 500ms")
	var last error
	for _, err := range s.List(t.Context(), "", "") {
		last = err
	}
	must.Fail(t, last, "has not answered in 500ms")
}

func TestAListStartsWhereItShouldThoughTheServerIgnoresThat(t *testing.T) {
	t.Parallel()
	server := objects.S3For(t)
	s := must.Get(server.Open("p"))
	for _, name := range []string{"a", "b", "c"} {
		must.Do(blob.Put(t.Context(), s, name, nil))
	}
	server.Inject(func(*http.Request) objects.Fault { return objects.NoStartAfter })
	must.Equal(t, listed(t, s, "", "b"), "c")
}

func TestAWrongClockIsNoRefusalOfTheCredentials(t *testing.T) {
	t.Parallel()
	server := objects.S3For(t)
	s := must.Get(server.Open("p"))
	server.Inject(func(*http.Request) objects.Fault { return objects.Skewed })
	err := blob.Put(t.Context(), s, "x", nil)
	must.Equal(t, err != nil && !errors.Is(err, fs.ErrPermission), true)
}

func TestAWriteThatMeetsAConflictIsRepeated(t *testing.T) {
	t.Parallel()
	server := objects.S3For(t)
	s, conflict := must.Get(server.Open("p")), once(objects.Conflict)
	server.Inject(func(r *http.Request) objects.Fault {
		if r.Header.Get("If-None-Match") == "" {
			return objects.None
		}
		return conflict(r)
	})
	for name, size := range map[string]int{"small": 100, "large": severalParts} {
		data := random(size)
		must.Do(blob.Put(t.Context(), s, name, data))
		must.Equal(t, bytes.Equal(read(t, s, name), data), true)
	}
}

// After such an answer, S3 completes only a new upload.
func TestAnUploadInPartsThatAConflictHasEndedIsBegunAgain(t *testing.T) {
	t.Parallel()
	server := objects.S3For(t)
	s := must.Get(server.Open("p"))
	var firstUploads sync.Map
	server.Inject(func(r *http.Request) objects.Fault {
		if id := r.URL.Query().Get("uploadId"); id != "" && r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/large") {
			if first, _ := firstUploads.LoadOrStore(r.URL.Path, id); first == id {
				return objects.Conflict
			}
		}
		return objects.None
	})
	data := random(severalParts)
	must.Do(blob.Put(t.Context(), s, "large", data))
	must.Equal(t, bytes.Equal(read(t, s, "large"), data), true)
}

func TestNoBackupIsWrittenWhereADeletionMayStillArrive(t *testing.T) {
	t.Parallel()
	server := objects.S3For(t)
	open := func() backup.Place { return backup.InStore(t.Context(), must.Get(server.Open("p")), "") }
	p, nothing := open(), func(io.Writer) error { return nil }
	lock := must.Get(p.Lock())
	must.Do(errors.Join(p.Write("x", nothing), p.Remove("x"), p.Write("x", nothing)))
	server.Inject(once(objects.LostRequest))
	must.Do(p.Remove("x"))
	server.Inject(nil)
	must.Fail(t, p.Write("x", nothing), "use another place")
	must.Do(lock.Close())
	_, err := open().Lock()
	wantError(t, err, host.ErrLocked)
}

package place_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/memstore"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

// eachStore runs a test on an empty store of each kind.
func eachStore(t *testing.T, test func(*testing.T, blob.Store)) {
	t.Parallel()
	t.Run("memory", func(t *testing.T) { test(t, memstore.New()) })
	t.Run("directory", func(t *testing.T) { test(t, must.Get(place.Open(t.TempDir()+"/new"))) })
	t.Run("timed directory", func(t *testing.T) { test(t, must.Get(place.OpenShared(t.TempDir()+"/new", time.Minute))) })
	t.Run("bucket", func(t *testing.T) { test(t, must.Get(objects.S3For(t).Open("some/prefix/"))) })
}

func read(t *testing.T, s blob.Store, name string) []byte {
	file := must.Get(s.Open(t.Context(), name))
	defer file.Close()
	return must.Get(io.ReadAll(file))
}

func listed(t *testing.T, s blob.Store, prefix, after string) string {
	var names []string
	for object, err := range s.List(t.Context(), prefix, after) {
		must.Do(err)
		names = append(names, object.Name)
	}
	return strings.Join(names, " ")
}

func random(size int) []byte {
	data := make([]byte, size)
	must.Get(rand.Read(data))
	return data
}

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("the error is %v, and should be %v", got, want)
	}
}

// severalParts is a size that a bucket takes in more than one request.
const severalParts = 17 << 20

func TestOneOfManyWritersCreatesAnObject(t *testing.T) {
	eachStore(t, func(t *testing.T, s blob.Store) {
		for _, size := range []int{0, 100, severalParts} {
			name := fmt.Sprint("a/b/", size)
			var writers sync.WaitGroup
			data, errs := make([][]byte, 3), make([]error, 3)
			for i := range data {
				data[i] = random(size)
				writers.Go(func() { errs[i] = blob.Put(t.Context(), s, name, data[i]) })
			}
			writers.Wait()
			winners := 0
			for i, err := range errs {
				if err != nil {
					wantError(t, err, fs.ErrExist)
				} else if winners++; !bytes.Equal(read(t, s, name), data[i]) {
					t.Errorf("%s is not its winner's", name)
				}
			}
			must.Equal(t, winners, 1)
		}
	})
}

func TestAFailedFillCreatesNothing(t *testing.T) {
	eachStore(t, func(t *testing.T, s blob.Store) {
		for _, size := range []int{100, severalParts} {
			wantError(t, s.Create(t.Context(), "a/b", func(w io.Writer) error {
				must.Get(w.Write(make([]byte, size)))
				must.Equal(t, listed(t, s, "", ""), "")
				return io.ErrNoProgress
			}), io.ErrNoProgress)
			_, err := s.Open(t.Context(), "a/b")
			wantError(t, err, fs.ErrNotExist)
		}
	})
}

func TestObjectsAreListedInTheOrderOfTheirBytes(t *testing.T) {
	eachStore(t, func(t *testing.T, s blob.Store) {
		must.Equal(t, listed(t, s, "", ""), "")
		for _, name := range []string{"b", "a/2", "a0", "a/1/x", "a-1", "a/3"} {
			must.Do(blob.Put(t.Context(), s, name, []byte(name)))
		}
		must.Equal(t, listed(t, s, "", ""), "a-1 a/1/x a/2 a/3 a0 b")
		must.Equal(t, listed(t, s, "a", "a/2"), "a/3 a0")
		must.Equal(t, listed(t, s, "a/", "a/1/w"), "a/1/x a/2 a/3")
		must.Equal(t, listed(t, s, "c/", ""), "")
		for object, err := range s.List(t.Context(), "a/", "") {
			must.Do(err)
			must.Equal(t, object, blob.Object{Name: "a/1/x", Size: 5})
			break
		}
		must.Do(s.Delete(t.Context(), "a/1/x"))
		must.Do(s.Delete(t.Context(), "a/1/x"))
		must.Equal(t, listed(t, s, "a/", ""), "a/2 a/3")
	})
}

func TestANameCannotLeadOutOfADirectory(t *testing.T) {
	s := must.Get(place.Open(t.TempDir() + "/inner"))
	for _, name := range []string{"../x", "a/../../x", "/x", "", ".hidden"} {
		if blob.Put(t.Context(), s, name, nil) == nil {
			t.Errorf("%q was created", name)
		}
	}
}

func TestAPlaceInAStoreReplacesOnlyItsOwnFiles(t *testing.T) {
	eachStore(t, func(t *testing.T, s blob.Store) {
		first, second := backup.InStore(t.Context(), s, "p/"), backup.InStore(t.Context(), s, "p/")
		text := func(text string, failure error) func(io.Writer) error {
			return func(w io.Writer) error { must.Get(io.WriteString(w, text)); return failure }
		}
		lock := must.Get(first.Lock())
		_, err := second.Lock()
		wantError(t, err, host.ErrLocked)
		must.Do(first.Write("f", text("one", nil)))
		wantError(t, second.Write("f", text("other", nil)), fs.ErrExist)
		wantError(t, first.Write("f", text("failed", io.ErrNoProgress)), io.ErrNoProgress)
		must.Equal(t, string(read(t, s, "p/f")), "one")
		must.Do(first.Write("f", text("two", nil)))
		must.Equal(t, string(read(t, s, "p/f")), "two")
		must.Equal(t, strings.Join(must.Get(first.List()), " "), "f")
		must.Do(lock.Close())
		must.Equal(t, listed(t, s, "", ""), "p/f")
	})
}

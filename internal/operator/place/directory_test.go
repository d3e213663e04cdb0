package place_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func listError(t *testing.T, s blob.Store, prefix string) (last error) {
	for _, err := range s.List(t.Context(), prefix, "") {
		last = err
	}
	return last
}

func TestAListFollowsLinksAndFailsAtOneThatLeadsNowhere(t *testing.T) {
	dir, elsewhere := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	s := must.Get(place.Open(dir))
	for _, name := range []string{"a/1", "b/1", "b/2"} {
		must.Do(blob.Put(t.Context(), s, name, nil))
	}
	must.Do(os.Rename(filepath.Join(dir, "b"), elsewhere))
	must.Do(os.Symlink(elsewhere, filepath.Join(dir, "b")))
	must.Equal(t, listed(t, s, "", ""), "a/1 b/1 b/2")
	must.Equal(t, listed(t, s, "b/", "b/1"), "b/2")

	must.Do(errors.Join(s.Delete(t.Context(), "b/1"), s.Delete(t.Context(), "b/2"), os.Remove(elsewhere)))
	must.Fail(t, listError(t, s, "b/"), "is a link that leads nowhere")
	must.Equal(t, listed(t, s, "a", ""), "a/1")
}

func TestAnArchiveIsNotStartedAgainBeneathItsMountPoint(t *testing.T) {
	dir, stateDir := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	state := func() (string, error) { return stateDir, nil }
	running := must.Get(place.OpenArchive(dir, state, false))
	must.Do(blob.Put(t.Context(), running, "1", nil))
	must.Do(os.Rename(dir, dir+"-unmounted"))
	for _, s := range []blob.Store{running, must.Get(place.OpenArchive(dir+"/", state, false))} {
		must.Fail(t, blob.Put(t.Context(), s, "2", nil), "mount its disk")
		must.Fail(t, listError(t, s, ""), "mount its disk")
		_, err := s.Open(t.Context(), "1")
		must.Equal(t, err != nil && !errors.Is(err, fs.ErrNotExist), true)
	}
	must.Do(os.Rename(dir+"-unmounted", dir))
	must.Do(blob.Put(t.Context(), running, "2", nil))
	must.Equal(t, listed(t, running, "", ""), "1 2")

	must.Do(os.RemoveAll(dir))
	must.Do(blob.Put(t.Context(), must.Get(place.OpenArchive(dir, state, true)), "1", nil))
}

func TestAnArchiveDoesNotGoOnWhereItWasCopiedFrom(t *testing.T) {
	dir, stateDir := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	runAndPut := func(name string) error {
		return blob.Put(t.Context(), must.Get(place.OpenArchive(dir, func() (string, error) { return stateDir, nil }, false)), name, nil)
	}
	must.Do(runAndPut("1"))
	must.Do(os.Rename(dir, dir+"-beneath"))
	must.Do(os.CopyFS(dir, os.DirFS(dir+"-beneath")))
	must.Do(runAndPut("2"))
	must.Do(os.Rename(dir, dir+"-unmounted"))
	must.Do(os.Rename(dir+"-beneath", dir))
	must.Fail(t, runAndPut("3"), "mount its disk")
}

func TestAnArchiveThatIsCopiedWhileItRunsDoesNotGoOnInTheOriginal(t *testing.T) {
	dir, stateDir := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	state := func() (string, error) { return stateDir, nil }
	running := must.Get(place.OpenArchive(dir, state, false))
	must.Do(blob.Put(t.Context(), running, "1", nil))
	must.Do(os.Rename(dir, dir+"-beneath"))
	must.Do(os.CopyFS(dir, os.DirFS(dir+"-beneath")))
	must.Do(blob.Put(t.Context(), running, "2", nil))
	must.Do(os.Rename(dir, dir+"-unmounted"))
	must.Do(os.Rename(dir+"-beneath", dir))
	must.Fail(t, blob.Put(t.Context(), must.Get(place.OpenArchive(dir, state, false)), "3", nil), "mount its disk")
}

package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func mintSlowly(context.Context) (ledgerlock.ID, error) {
	time.Sleep(10 * time.Millisecond)
	return proof.NewID(time.Now()), nil
}

func TestRunsThatShareAnIDFileGetOneID(t *testing.T) {
	path := filepath.Join(t.TempDir(), "id")
	var ids [16]ledgerlock.ID
	var minted [len(ids)]bool
	var runs sync.WaitGroup
	for i := range ids {
		runs.Go(func() {
			var err error
			if ids[i], minted[i], err = keepID(t.Context(), path, mintSlowly); err != nil {
				t.Error(err)
			}
		})
	}
	runs.Wait()
	mints := 0
	for i, id := range ids {
		must.Equal(t, string(must.Get(os.ReadFile(path))), id.String()+"\n")
		if minted[i] {
			mints++
		}
	}
	must.Equal(t, mints, 1)
}

func TestAnIDFileGetsANewIDOnlyIfItIsBlank(t *testing.T) {
	const id = "01932c07-a6c0-7abc-8def-0123456789ab"
	utf16 := "\xff\xfe"
	for _, c := range id + "\r\n" {
		utf16 += string(c) + "\x00"
	}
	for contents, want := range map[string]string{
		"": "minted", " \r\n": "minted", "\ufeff": "minted",
		id: "kept", "\ufeff" + id + "\r\n": "kept", utf16: "kept",
		id[:20]: "refused", id + "\n" + id: "refused", "\x00\x00\x00": "refused", "mtu = 9000\n": "refused",
	} {
		path := filepath.Join(t.TempDir(), "id")
		must.Equal(t, os.WriteFile(path, []byte(contents), 0o600), nil)
		got, minted, err := keepID(t.Context(), path, mintSlowly)
		after := string(must.Get(os.ReadFile(path)))
		if !map[string]bool{
			"minted":  err == nil && minted && after == got.String()+"\n",
			"kept":    err == nil && !minted && after == contents && got.String() == id,
			"refused": err != nil && after == contents,
		}[want] {
			t.Errorf("%q should be %s: got %s, %v, %v, and the file has %q", contents, want, got, minted, err, after)
		}
	}
}

func TestAnIDFileMustBeAbleToKeepItsID(t *testing.T) {
	for _, path := range []string{os.DevNull, t.TempDir(), filepath.Join(t.TempDir(), "missing", "id")} {
		if _, _, err := keepID(t.Context(), path, mintSlowly); err == nil {
			t.Errorf("%s was taken for an ID file", path)
		}
	}
	path, offline := filepath.Join(t.TempDir(), "id"), errors.New("offline")
	_, _, err := keepID(t.Context(), path, func(context.Context) (ledgerlock.ID, error) { return ledgerlock.ID{}, offline })
	must.Equal(t, err, offline)
	must.Equal(t, len(must.Get(os.ReadFile(path))), 0)
}

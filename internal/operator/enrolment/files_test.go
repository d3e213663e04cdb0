package enrolment

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A renewal may run as root, in a directory that a service can write to.
func TestWritingAFileLeavesAloneWhatItsTemporaryNameLeadsTo(t *testing.T) {
	for name, link := range map[string]func(string, string) error{"symbolic link": os.Symlink, "hard link": os.Link} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			path, other := filepath.Join(dir, "profile.toml"), filepath.Join(dir, "other")
			must.Do(os.WriteFile(path, []byte("old"), 0o600))
			must.Do(os.Chmod(path, 0o640))
			must.Do(os.WriteFile(other, []byte("other"), 0o600))
			must.Do(link(other, path+".tmp"))

			must.Do((&newFile{path, []byte("new"), must.Get(os.Stat(path))}).write())
			must.Equal(t, string(must.Get(os.ReadFile(path))), "new")
			must.Equal(t, must.Get(os.Lstat(path)).Mode(), 0o640)
			must.Equal(t, string(must.Get(os.ReadFile(other))), "other")
			must.Equal(t, must.Get(os.Stat(other)).Mode(), 0o600)
		})
	}
}

package host

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// taggedAsElsewhere is a directory whose tags are those of the other systems.
type taggedAsElsewhere struct{ osDir }

func (d taggedAsElsewhere) TagPath(tag uint32) io.Closer { return d.tagInCache(tag) }
func (d taggedAsElsewhere) PathTags() []uint32           { return d.tagsInCache() }

// withEachKindOfTags runs a test with a replacement for DirAt.
func withEachKindOfTags(t *testing.T, test func(t *testing.T, dirAt func(string) Dir)) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Run("root", func(t *testing.T) { test(t, DirAt) })
	t.Run("cache", func(t *testing.T) { test(t, func(path string) Dir { return taggedAsElsewhere{osDir(path)} }) })
}

func TestAPathHasEachTagUntilItsLastHolderLetsGo(t *testing.T) {
	withEachKindOfTags(t, func(t *testing.T, dirAt func(string) Dir) {
		dir, other := dirAt(t.TempDir()), dirAt(t.TempDir())
		tags := func() string { return fmt.Sprint(slices.Sorted(slices.Values(dir.PathTags()))) }
		held := []io.Closer{dir.TagPath(0), dir.TagPath(0), dir.TagPath(1), dir.TagPath(1<<24 - 1), other.TagPath(5)}
		must.Equal(t, tags(), "[0 1 16777215]")
		for i, left := range []string{"[0 1 16777215]", "[1 16777215]", "[16777215]", "[]", "[]"} {
			must.Do(held[i].Close())
			must.Equal(t, tags(), left)
		}
	})
}

func BenchmarkTagPath(b *testing.B) {
	dir := DirAt(b.TempDir())
	for b.Loop() {
		must.Do(dir.TagPath(1).Close())
	}
}

func TestATagIsFoundHoweverItsPathIsSpelled(t *testing.T) {
	withEachKindOfTags(t, func(t *testing.T, dirAt func(string) Dir) {
		for _, moved := range []string{"real/state", "real"} {
			for _, spellings := range [][2]string{{"link/state", "real/state"}, {"real/state", "link/state"}, {"direct", "link/state"}} {
				t.Chdir(t.TempDir())
				must.Do(errors.Join(os.MkdirAll("real/state", 0o700), os.Symlink("real", "link"), os.Symlink("real/state", "direct")))
				held := dirAt(spellings[0]).TagPath(7)
				must.Do(errors.Join(os.Rename(moved, "aside"), os.MkdirAll("real/state", 0o700)))
				must.Equal(t, fmt.Sprint(moved, spellings, dirAt(spellings[1]).PathTags()), fmt.Sprint(moved, spellings, []int{7}))
				must.Do(held.Close())
			}
		}
	})
}

func TestATagStaysWithALinkThatIsTurnedToAnotherDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	must.Do(errors.Join(os.Mkdir("first", 0o700), os.Mkdir("second", 0o700), os.Symlink("first", "state"), os.Symlink(".", "here")))
	defer DirAt("here/state").TagPath(7).Close()
	must.Do(errors.Join(os.Remove("state"), os.Symlink("second", "state")))
	must.Equal(t, fmt.Sprint(DirAt("state").PathTags()), "[7]")
}

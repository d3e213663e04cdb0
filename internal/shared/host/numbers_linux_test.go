package host

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAPathHasEachTagUntilItsLastHolderLetsGo(t *testing.T) {
	dir, other := DirAt(t.TempDir()), DirAt(t.TempDir())
	tags := func() string { return fmt.Sprint(slices.Sorted(slices.Values(dir.PathTags()))) }
	held := []io.Closer{dir.TagPath(0), dir.TagPath(0), dir.TagPath(1), dir.TagPath(1<<24 - 1), other.TagPath(5)}
	must.Equal(t, tags(), "[0 1 16777215]")
	for i, left := range []string{"[0 1 16777215]", "[1 16777215]", "[16777215]", "[]", "[]"} {
		must.Do(held[i].Close())
		must.Equal(t, tags(), left)
	}
}

func BenchmarkTagPath(b *testing.B) {
	dir := DirAt(b.TempDir())
	for b.Loop() {
		must.Do(dir.TagPath(1).Close())
	}
}

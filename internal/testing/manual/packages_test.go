package manual

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// tabledPackages returns the directories that the first columns of the architecture's tables of packages name.
// A name is relative to the directory in its table's heading, to internal, or to the root.
func tabledPackages(t *testing.T, tree fs.FS) (dirs []string) {
	_, text, _ := strings.Cut(string(must.Get(fs.ReadFile(tree, "docs/internals/architecture.md"))), "\n## Packages\n")
	text, _, _ = strings.Cut(text, "\n#")
	for table := range strings.SplitSeq(text, "\n\n") {
		if !strings.HasPrefix(table, "|") {
			continue
		}
		rows := strings.Split(strings.TrimSpace(table), "\n")
		firstCell := func(row string) string { return strings.Split(row, "|")[1] }
		parents := []string{strings.Trim(firstCell(rows[0]), " `"), "internal", "."}
		for _, row := range rows[1:] {
			for _, name := range span.FindAllStringSubmatch(firstCell(row), -1) {
				if i := slices.IndexFunc(parents, func(dir string) bool { return resolves(tree, path.Join(dir, name[1])) }); i < 0 {
					t.Errorf("architecture.md names the package %s, which does not exist", name[1])
				} else {
					dirs = append(dirs, path.Join(parents[i], name[1]))
				}
			}
		}
	}
	return dirs
}

func TestTheArchitectureSaysWhatEachPackageIsFor(t *testing.T) {
	t.Parallel()
	tree := os.DirFS(root)
	tabled := tabledPackages(t, tree)
	for _, top := range []string{"cmd", "internal"} {
		must.Do(fs.WalkDir(tree, top, func(file string, _ fs.DirEntry, err error) error {
			if dir := path.Dir(file); path.Ext(file) == ".go" && !strings.Contains(dir, "testdata") && !slices.Contains(tabled, dir) {
				t.Errorf("docs/internals/architecture.md has no row for the package %s", dir)
				tabled = append(tabled, dir)
			}
			return err
		}))
	}
}

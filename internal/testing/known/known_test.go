package known

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const root = "../../.."

func text(path string) string { return string(must.Get(os.ReadFile(filepath.Join(root, path)))) }

func matches(pattern, text string) (names []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	return names
}

func sorted(names []string) string {
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), "\n")
}

func TestEachOpenBugHasATestAndALineAmongTheKnownIssues(t *testing.T) {
	var all, open, marked []string
	for _, entry := range must.Get(os.ReadDir(filepath.Join(root, "journal/bugs"))) {
		name := strings.TrimSuffix(entry.Name(), ".md")
		if all = append(all, name); strings.Contains(text("journal/bugs/"+entry.Name()), "\nStatus: open") {
			open = append(open, name)
		}
	}
	must.Do(fs.WalkDir(os.DirFS(root), ".", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(path) == "node_modules" {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") {
			marked = append(marked, matches(`known\w*\.Issue\([^,]+, "([\w-]+)"`, text(path))...)
		}
		return err
	}))
	issues := text("docs/known-issues.md")
	must.Equal(t, sorted(marked), sorted(open))
	must.Equal(t, sorted(matches(`journal/bugs/([\w-]+)\.md`, issues)), sorted(open))
	must.Equal(t, sorted(matches(`\(bugs/([\w-]+)\.md\)`, text("journal/bugs.md"))), sorted(all))
}

package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const root = "../../.."

var (
	link        = regexp.MustCompile(`\]\(([^)\s:]+)\)`) // An address with a colon leads out of the repository.
	mention     = regexp.MustCompile(`\bdocs/[\w/-]+\.(?:md|json)(?:#[\w-]+)?`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	sourceFile  = regexp.MustCompile(`^[a-z][\w/-]*\.(go|proto)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

// resolves reports whether a path exists, with the heading that it may name after a #.
func resolves(tree fs.FS, target string) bool {
	file, anchor, _ := strings.Cut(target, "#")
	if _, err := fs.Stat(tree, file); err != nil || anchor == "" {
		return err == nil
	}
	headings := heading.FindAllStringSubmatch(Prose(string(must.Get(fs.ReadFile(tree, file)))), -1)
	return slices.ContainsFunc(headings, func(m []string) bool {
		return anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-")
	})
}

// targets returns the paths that a page links to, or the pages that a comment, a message or an alert names.
func targets(tree fs.FS, file string) (found []string) {
	switch path.Ext(file) {
	case ".md":
		for _, m := range link.FindAllStringSubmatch(span.ReplaceAllString(Prose(string(must.Get(fs.ReadFile(tree, file)))), ""), -1) {
			if strings.HasPrefix(m[1], "#") {
				m[1] = path.Base(file) + m[1]
			}
			found = append(found, path.Join(path.Dir(file), m[1]))
		}
	case ".go", ".proto", ".py", ".service", ".sh", ".ts", ".js", ".html", ".yml":
		found = mention.FindAllString(string(must.Get(fs.ReadFile(tree, file))), -1)
	}
	return found
}

func walkFiles(tree fs.FS, visit func(file string)) error {
	return fs.WalkDir(tree, ".", func(file string, entry fs.DirEntry, err error) error {
		if name := path.Base(file); err == nil && entry.IsDir() && (name == "node_modules" || name == ".git") {
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() {
			visit(file)
		}
		return err
	})
}

func brokenLinks(tree fs.FS) (broken []string) {
	must.Do(walkFiles(tree, func(file string) {
		for _, target := range targets(tree, file) {
			if !resolves(tree, target) {
				broken = append(broken, file+": "+target)
			}
		}
	}))
	return broken
}

func TestEveryLinkResolves(t *testing.T) {
	for _, broken := range brokenLinks(os.DirFS(root)) {
		t.Errorf("%s leads nowhere", broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	const dir = "docs" // Whole paths would count as this file's own links.
	broken := brokenLinks(fstest.MapFS{
		dir + "/a.md": {Data: []byte("# An anchor's `data`\n[a](#an-anchors-data) [b](#comment) [c](b.md) [d](../x.go)\n```sh\n# comment\nf[T](x)\n```\n")},
		"x.go":        {Data: []byte("// See " + dir + "/a.md, and " + dir + "/a.md#gone.")},
	})
	must.Equal(t, strings.ReplaceAll(strings.Join(broken, ", "), dir+"/", ""), "a.md: a.md#comment, a.md: b.md, x.go: a.md#gone")
}

func TestTheREADMEIndexesEveryPage(t *testing.T) {
	indexed := targets(os.DirFS(root), "README.md")
	for page := range must.Get(Pages(root)) {
		if page != "README.md" && !slices.Contains(indexed, page) {
			t.Errorf("the README has no link to %s", page)
		}
	}
}

// TestEverySourceFileThatAPageNamesExists accepts any tail of a path, since pages leave out the directories that are obvious.
func TestEverySourceFileThatAPageNamesExists(t *testing.T) {
	var files []string
	must.Do(walkFiles(os.DirFS(root), func(file string) { files = append(files, "/"+file) }))
	for page, text := range must.Get(Pages(root)) {
		for _, name := range Spans(text) {
			if sourceFile.MatchString(name) && !slices.ContainsFunc(files, func(f string) bool { return strings.HasSuffix(f, "/"+name) }) {
				t.Errorf("%s names %s, which does not exist", page, name)
			}
		}
	}
}

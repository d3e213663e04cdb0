package main

import (
	"cmp"
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
)

// In these files each line is a keyword and its text. A rule starts with "break", which says what goes wrong,
// and ends with "test", a package and the test that should catch it. Between them, "from" and "to" are a
// substitution in the file or package that the last "in" named. If that named nothing, or there was none, it is
// in the whole repository. A "from" must match once there, outside tests; any white space matches any other.
//
//go:embed rules/*.txt
var ruleFiles embed.FS

type rule struct {
	name  string
	edits []edit
	test  test
}

type edit struct{ in, from, to string }

func loadRules() (rules []rule, err error) {
	names, err := fs.Glob(ruleFiles, "rules/*.txt")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		text, err := ruleFiles.ReadFile(name)
		if err != nil {
			return nil, err
		}
		parsed, err := parseRules(strings.TrimSuffix(path.Base(name), ".txt"), string(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		rules = append(rules, parsed...)
	}
	return rules, nil
}

func parseRules(topic, text string) (rules []rule, err error) {
	var r rule
	var in string
	for n, line := range strings.Split(text, "\n") {
		keyword, rest, _ := strings.Cut(line, " ")
		switch rest = strings.TrimSpace(rest); {
		case keyword == "" || keyword == "#":
		case keyword == "in":
			in = rest
		case keyword == "break" && r.name == "":
			r.name = topic + ": " + rest
		case keyword == "from" && r.name != "":
			r.edits = append(r.edits, edit{in: in, from: rest})
		case keyword == "to" && len(r.edits) > 0:
			r.edits[len(r.edits)-1].to = rest
		case keyword == "test" && len(r.edits) > 0:
			r.test.pkg, r.test.name, _ = strings.Cut(rest, " ")
			rules, r = append(rules, r), rule{}
		default:
			return nil, fmt.Errorf("line %d: %q is out of place", n+1, keyword)
		}
	}
	if r.name != "" {
		return nil, fmt.Errorf("%q names no test", r.name)
	}
	return rules, nil
}

// broken returns the files that the rule changes, by their paths below root.
func (r rule) broken(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range r.edits {
		names, err := sources(os.DirFS(root), e.in)
		if err != nil {
			return nil, err
		}
		from, matches := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(e.from)), `\s+`)), 0
		for _, name := range names {
			source, changed := files[name]
			if !changed {
				source, err = read(root, name)
				if err != nil {
					return nil, err
				}
			}
			if n := len(from.FindAllStringIndex(source, -1)); n > 0 {
				files[name], matches = from.ReplaceAllLiteralString(source, e.to), matches+n
			}
		}
		if matches != 1 {
			return nil, fmt.Errorf("%s has %d matches of: %s", cmp.Or(e.in, "the repository"), matches, e.from)
		}
	}
	return files, nil
}

// sources lists the files that an "in" stands for: one file, a package without those below it, or all packages.
func sources(root fs.FS, in string) (names []string, err error) {
	top := cmp.Or(in, ".")
	err = fs.WalkDir(root, top, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case !entry.IsDir():
			if name == in || strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
				names = append(names, name)
			}
		case name != top && (in != "" || strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules" || entry.Name() == "testdata"):
			return fs.SkipDir
		}
		return nil
	})
	return names, err
}

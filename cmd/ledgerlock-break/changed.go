package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// changedSince returns the rules whose code, test or own file differs from that commit's. The latest changes come first.
func changedSince(root, commit string, rules []rule) ([]rule, error) {
	var changed []string
	for _, args := range [][]string{
		{"ls-files", "--others", "--exclude-standard", "-z"},
		{"diff", "--name-only", "-z", "HEAD"},
		{"log", "--name-only", "--format=", "-z", commit + "..HEAD"},
	} {
		cmd := exec.Command("git", args...)
		cmd.Dir, cmd.Stderr = root, os.Stderr
		out, err := cmd.Output()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", cmd, err)
		}
		changed = append(changed, strings.Split(string(out), "\x00")...)
	}
	var picked []rule
	age := map[string]int{}
	for _, r := range rules {
		broken, err := r.broken(root)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", r.name, err)
		}
		files := slices.AppendSeq([]string{r.file}, maps.Keys(broken))
		if file, found := testFile(root, r.pkg, r.test); found {
			files = append(files, file)
		}
		if at := slices.IndexFunc(changed, func(name string) bool { return slices.Contains(files, name) }); at >= 0 {
			picked, age[r.name] = append(picked, r), at
		}
	}
	slices.SortStableFunc(picked, func(a, b rule) int { return cmp.Compare(age[a.name], age[b.name]) })
	return picked, nil
}

// testFile returns the path below root of the file that has a test. The package may be a pattern for filepath.Glob.
func testFile(root, pkg, test string) (name string, found bool) {
	files, _ := filepath.Glob(filepath.Join(root, pkg, "*_test.go"))
	for _, file := range files {
		if source, err := os.ReadFile(file); err == nil && strings.Contains(string(source), "\nfunc "+test+"(") {
			return path.Join(pkg, filepath.Base(file)), true
		}
	}
	return "", false
}

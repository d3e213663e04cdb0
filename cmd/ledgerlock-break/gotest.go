package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// try breaks the rule, and returns the test that fails.
func (r rule) try(root string, with []string) (string, error) {
	files, err := r.broken(root)
	if err != nil {
		return "", err
	}
	if len(with) == 0 {
		with = testsOf(r)
	}
	failed, err := goTest(root, files, with)
	if err == nil && failed == "" {
		err = fmt.Errorf("it survives go test %s", strings.Join(with, " "))
	}
	return failed, err
}

// testsOf returns the arguments with which go test runs the rules' own tests.
func testsOf(rules ...rule) (args []string) {
	var tests []string
	for _, r := range rules {
		if tests = append(tests, r.test); !slices.Contains(args, r.pkg) {
			args = append(args, r.pkg)
		}
	}
	return append(args, "-run", "^("+strings.Join(tests, "|")+")$")
}

// goTest runs go test with some files replaced. It returns the first test that fails or panics, or "" if all pass.
// Code that doesn't build, or a run that times out, is an error: it shows nothing about any test.
func goTest(root string, files map[string]string, args []string) (failed string, err error) {
	dir, err := os.MkdirTemp("", "ledgerlock-break-")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	overlay, err := writeOverlay(dir, root, files)
	if err != nil {
		return "", err
	}
	goCache, err := exec.Command("go", "env", "GOCACHE").Output()
	if err != nil {
		return "", err
	}
	// Tests may run the binary as another user.
	if err := os.Chmod(dir, 0o755); err != nil {
		return "", err
	}
	cmd := exec.Command("go", append([]string{"test", "-json", "-vet=off", "-count=1", "-failfast", "-timeout=5m"}, args...)...)
	// The overlay is in the environment, so that tests which build the binary build the broken one. They keep it in dir.
	// Compilers get a low priority, since a starved test could fail, and that would count as a catch.
	cmd.Dir, cmd.Env = root, append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -toolexec=nice -overlay="+overlay,
		"GOCACHE="+strings.TrimSpace(string(goCache)), "XDG_CACHE_HOME="+dir)
	out, err := cmd.CombinedOutput()
	if err == nil {
		return "", nil
	}
	var printed strings.Builder
	running := map[string]string{} // the last test to start, by package
	for line := range bytes.Lines(out) {
		var event struct{ Action, Package, Test, Output string }
		if json.Unmarshal(line, &event) != nil {
			printed.Write(line)
		}
		switch {
		case event.Action == "build-output":
			printed.WriteString(event.Output)
		case strings.HasPrefix(event.Output, "panic: test timed out"):
			return "", fmt.Errorf("%s never ends", event.Test)
		case event.Action == "run":
			running[event.Package] = event.Test
		case event.Action == "fail" && event.Test != "":
			return path.Base(event.Package) + "." + event.Test, nil
		case event.Action == "fail" && running[event.Package] != "":
			return path.Base(event.Package) + "." + running[event.Package] + " (its process died)", nil
		}
	}
	return "", fmt.Errorf("it does not build: %s", strings.TrimSpace(printed.String()))
}

// writeOverlay returns the path of a file for go's -overlay flag.
func writeOverlay(dir, root string, files map[string]string) (string, error) {
	replace := map[string]string{}
	for name, source := range files {
		original, err := filepath.Abs(filepath.Join(root, name))
		broken := filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := errors.Join(err, os.WriteFile(broken, []byte(source), 0o600)); err != nil {
			return "", err
		}
		replace[original] = broken
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, errors.Join(err, os.WriteFile(overlay, encoded, 0o600))
}

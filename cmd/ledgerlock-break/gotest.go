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
	"regexp"
	"slices"
	"strings"
)

// try breaks the rule, and returns the test that fails.
func (r rule) try(root, warmCache string, with []string) (string, error) {
	files, err := r.broken(root)
	if err != nil {
		return "", err
	}
	if len(with) == 0 {
		with = testsOf(r)
	}
	failed, err := goTest(root, warmCache, files, with)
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

// buildFlags give the compilers a low priority, since a starved test could fail, and that would count as a catch.
// The rest halves the cost of a rule, which is nearly all compiling. Only the two largest packages of tests go unoptimized.
const buildFlags = `'-toolexec=nice env GOMAXPROCS=1 GOGC=400' '-gcflags=.../testing/scenario=-N -l' '-gcflags=.../ledgerlock/e2e=-N -l'`

var (
	logLine = regexp.MustCompile(`^\s*(\w+\.go:\d+|panic|fatal error): \S`)
	// A test that has failed prints its servers' logs last, under such a heading.
	serverLog = regexp.MustCompile(`: --- |machines' logs:`)
)

// goTest runs go test with some files replaced. It returns the first test that fails or panics, or "" if all pass.
// The test's last words follow its name, so that a reader can tell a catch from a test that a busy machine starved.
// Code that doesn't build, or a run that times out, is an error: it shows nothing about any test.
func goTest(root, warmCache string, files map[string]string, args []string) (failed string, err error) {
	dir, err := os.MkdirTemp("", "ledgerlock-break-")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	overlay, err := writeOverlay(dir, root, files)
	if err != nil {
		return "", err
	}
	goCache, err := buildCache(warmCache)
	if warmCache != "" {
		defer func() { err = errors.Join(err, os.RemoveAll(goCache)) }()
	}
	if err != nil {
		return "", err
	}
	// Tests may run the binary as another user.
	if err := os.Chmod(dir, 0o755); err != nil {
		return "", err
	}
	goCommand := func(args ...string) ([]byte, error) {
		cmd := exec.Command("go", args...)
		// The overlay is in the environment, so that tests which build the binary build the broken one. They keep it in dir.
		cmd.Dir, cmd.Env = root, append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" "+buildFlags+" -overlay="+overlay,
			"GOCACHE="+goCache, "XDG_CACHE_HOME="+dir)
		return cmd.CombinedOutput()
	}
	// A test that builds the command fails if that does not compile, which must not pass for a catch.
	for name := range files {
		if out, err := goCommand("list", "-export", "./"+path.Dir(name)); err != nil {
			return "", fmt.Errorf("it does not build: %s", bytes.TrimSpace(out))
		}
	}
	out, err := goCommand(append([]string{"test", "-json", "-vet=off", "-count=1", "-failfast", "-timeout=15m"}, args...)...)
	if err == nil {
		return "", nil
	}
	return firstFailure(out)
}

// firstFailure reads the output of a go test -json that has failed.
func firstFailure(out []byte) (string, error) {
	var printed strings.Builder
	running := map[string]string{} // the last test to start, by package
	said := map[string]string{}    // the last line that each test logged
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
		case logLine.MatchString(event.Output) && !serverLog.MatchString(event.Output):
			said[event.Test] = strings.TrimSpace(event.Output)
		case event.Action == "run":
			running[event.Package] = event.Test
		case event.Action == "fail" && event.Test != "":
			return fmt.Sprintf("%s.%s: %.200s", path.Base(event.Package), event.Test, said[event.Test]), nil
		case event.Action == "fail" && running[event.Package] != "":
			test := running[event.Package]
			return fmt.Sprintf("%s.%s (its process died): %.200s", path.Base(event.Package), test, said[test]), nil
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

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
	"sync"
	"time"
)

// buildFlags give the compilers a low priority, so that they starve no test. The two largest packages of tests go unoptimized.
const buildFlags = `-toolexec=nice '-gcflags=.../testing/scenario=-N -l' '-gcflags=.../ledgerlock/e2e=-N -l'`

// A build is the repository with some files replaced, through Go's overlay.
type build struct {
	root, dir string
	env       []string
	binaries  sync.Map // By package, it holds a func() (string, error) that links the package's tests once.
}

// newBuild compiles the packages of these files, in a new directory below parent.
// A test that builds the command fails if that does not compile, which must not pass for a catch.
func newBuild(root, parent string, files map[string]string) (*build, error) {
	dir, err := os.MkdirTemp(parent, "")
	if err != nil {
		return nil, err
	}
	overlay, err := writeOverlay(dir, root, files)
	if err != nil {
		return nil, err
	}
	goCache, err := exec.Command("go", "env", "GOCACHE").Output()
	if err != nil {
		return nil, err
	}
	// The overlay is in the environment, so that tests which build the command build the broken one. They keep it in dir.
	b := &build{root: root, dir: dir, env: append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" "+buildFlags+" -overlay="+overlay,
		"GOCACHE="+strings.TrimSpace(string(goCache)), "XDG_CACHE_HOME="+dir)}
	args := []string{"list", "-export"}
	for name := range files {
		args = append(args, "./"+path.Dir(name))
	}
	if err := b.compile(args...); err != nil {
		return nil, err
	}
	return b, os.Chmod(dir, 0o755) // Tests may run the command as another user.
}

// writeOverlay returns the path of a file for go's -overlay flag.
func writeOverlay(dir, root string, files map[string]string) (string, error) {
	replace := map[string]string{}
	for name, source := range files {
		original, err := filepath.Abs(filepath.Join(root, name))
		broken := filepath.Join(dir, fmt.Sprint(len(replace), "-", path.Base(name)))
		if err := errors.Join(err, os.WriteFile(broken, []byte(source), 0o600)); err != nil {
			return "", err
		}
		replace[original] = broken
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, errors.Join(err, os.WriteFile(overlay, encoded, 0o600))
}

func (b *build) compile(args ...string) error {
	var printed bytes.Buffer
	cmd := exec.Command("go", args...)
	cmd.Dir, cmd.Env, cmd.Stderr = b.root, b.env, &printed
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("it does not build: %s (%w)", bytes.TrimSpace(printed.Bytes()), err)
	}
	return nil
}

// compileTests compiles these packages' tests in one go, so that linking them side by side compiles nothing twice.
func (b *build) compileTests(packages []string) error {
	return b.compile(append([]string{"list", "-export", "-test"}, packages...)...)
}

// binary returns the program that runs a package's tests.
func (b *build) binary(pkg string) (string, error) {
	link, _ := b.binaries.LoadOrStore(pkg, sync.OnceValues(func() (string, error) {
		binary := filepath.Join(b.dir, strings.ReplaceAll(pkg, "/", "_")+".test")
		return binary, b.compile("test", "-c", "-vet=off", "-ldflags=-w", "-o", binary, pkg)
	}))
	return link.(func() (string, error))()
}

// linkCommand builds the command that tests of real processes start. Each would otherwise wait its turn to check that build.
func (b *build) linkCommand(pkg string) error {
	binary := filepath.Join(b.dir, "bin", "ledgerlock")
	b.env = append(b.env, "LEDGERLOCK_TEST_BINARY="+binary) // Package local reads it.
	return b.compile("build", "-buildvcs=false", "-ldflags=-w", "-o", binary, pkg)
}

// A test is named by its package's directory and its function.
type test struct{ pkg, name string }

// simulated is true if the test reads no real clock, so that starving it cannot make it fail.
func (t test) simulated() bool {
	return slices.Contains([]string{"./internal/testing/sim", "./internal/testing/scenario"}, t.pkg)
}

// An outcome is the end of one run of a test.
type outcome struct {
	failure   string // It is the test's name and its last words, or empty if the test passed.
	wall, cpu time.Duration
}

var (
	logLine = regexp.MustCompile(`^\s*(\w+\.go:\d+|panic|fatal error): \S`)
	// A test that has failed prints its servers' logs last, under such a heading.
	serverLog = regexp.MustCompile(`: --- |machines' logs:`)
)

// run runs a test with the switch set to a rule's id, or to nothing. The words of wrapper go before the command.
// A test that is skipped, is killed or never ends is an error, since that shows nothing about the rule.
func (b *build) run(t test, id string, wrapper ...string) (o outcome, err error) {
	binary, err := b.binary(t.pkg)
	if err != nil {
		return o, err
	}
	words := append(slices.Clone(wrapper), binary, "-test.v", "-test.failfast", "-test.timeout=15m", "-test.run=^"+t.name+"$")
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir = filepath.Join(b.root, t.pkg)
	cmd.Env = append(slices.Clone(b.env), switchVariable+"="+id)
	cmd.WaitDelay = time.Second // A process that the test has left behind may hold its output open.
	started := time.Now()
	out, err := cmd.CombinedOutput()
	ended := cmd.ProcessState
	if ended == nil {
		return o, err
	}
	o.wall, o.cpu = time.Since(started), ended.UserTime()+ended.SystemTime()
	switch {
	case !ended.Exited():
		return o, fmt.Errorf("%s was ended from outside: %w", t.name, err)
	case bytes.Contains(out, []byte("panic: test timed out")):
		return o, fmt.Errorf("%s never ends", t.name)
	case ended.Success() && bytes.Contains(out, []byte("--- PASS: "+t.name+" ")):
		return o, nil
	case ended.Success() || !bytes.Contains(out, []byte("=== RUN   "+t.name+"\n")) && !bytes.Contains(out, []byte("panic: ")):
		return o, fmt.Errorf("%s did not run: %.300s", t.name, out)
	}
	o.failure = fmt.Sprintf("%s %s: %.200s", t.pkg, t.name, bytes.ToValidUTF8(lastWords(out), []byte("?")))
	return o, nil
}

func lastWords(out []byte) (said []byte) {
	for line := range bytes.Lines(out) {
		if logLine.Match(line) && !serverLog.Match(line) {
			said = bytes.TrimSpace(line)
		}
	}
	return said
}

// Package spread runs a package's tests side by side, each in a process of its own. It is for tests only.
//
// A simulated test can't call t.Parallel, because it seeds crypto/rand for its whole process. Tests in bubbles can, but under the
// race detector they would share one processor.
package spread

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// childVariable is set in the environment of a process that runs its tests itself.
const childVariable = "LEDGERLOCK_TEST_CHILD"

// early has the tests that StartEarly has named.
var early []string

// StartEarly comes before Main. These tests then start right after the longest, so that no run ends with one of them alone. Unlike those, they run with -short.
func StartEarly(names ...string) { early = names }

// Main is the body of a TestMain. The flags of go test keep their meanings, and -parallel limits the processes.
// The tests that are named as the longest start before the others, and -short skips them.
func Main(m *testing.M, longest ...string) {
	flag.Parse()
	if os.Getenv(childVariable) != "" || needsOneProcess() {
		os.Exit(m.Run())
	}
	listed, err := child(context.Background(), "-test.list="+cmp.Or(value[string]("test.run"), ".")).CombinedOutput()
	if err != nil {
		fmt.Printf("%slisting the tests: %v\n", listed, err)
		os.Exit(1)
	}
	names := slices.DeleteFunc(strings.Fields(string(listed)), func(name string) bool { return strings.HasPrefix(name, "Benchmark") })
	if len(names) < 2 {
		os.Exit(m.Run())
	}
	order := slices.Concat(longest, early)
	rank := func(name string) uint { return uint(slices.Index(order, name)) } // The others, at -1, come last.
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(rank(a), rank(b)) })
	for testing.Short() && len(names) > 0 && slices.Contains(longest, names[0]) {
		if testing.Verbose() {
			fmt.Printf("%s--- SKIP: %s (0.00s)\n", marker(), names[0])
		}
		names = names[1:]
	}
	if !runAll(names) {
		fmt.Println(marker() + "FAIL")
		os.Exit(1)
	}
	fmt.Println(marker() + "PASS")
}

// subtestFailed lets -failfast stop the parallel subtests that still wait for their turn.
var subtestFailed atomic.Bool

// Run is t.Run for a parallel subtest, which gets a process of its own. Its name must be the same in every process.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		if os.Getenv(childVariable) != "" || needsOneProcess() {
			test(t)
			return
		}
		if value[bool]("test.failfast") && subtestFailed.Load() {
			t.Skip("an earlier subtest has failed")
		}
		pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
		out, err := child(t.Context(), "-test.run="+pattern, "-test.count=1", "-test.v=true").CombinedOutput()
		switch {
		case err == nil && bytes.Contains(out, []byte("--- PASS: "+t.Name()+" ")):
			t.Logf("%s", out)
		case err == nil && bytes.Contains(out, []byte("--- SKIP: "+t.Name()+" ")):
			t.Skipf("%s", out)
		default:
			subtestFailed.Store(true)
			t.Fatalf("its process did not pass it (%v):\n%s", err, out)
		}
	})
}

// Width is how many processes a test may keep busy: the value of -parallel, which defaults to the number of cores.
func Width() int { return max(value[int]("test.parallel"), 1) }

func value[T any](name string) T { return flag.Lookup(name).Value.(flag.Getter).Get().(T) }

// needsOneProcess is true if the flags pick subtests, or ask for something that only one process can report.
func needsOneProcess() bool {
	needs := strings.Contains(value[string]("test.run"), "/") || testing.CoverMode() != ""
	flag.Visit(func(f *flag.Flag) {
		needs = needs || strings.HasSuffix(f.Name, "profile") || slices.Contains([]string{"test.list", "test.bench", "test.fuzz", "test.trace"}, f.Name)
	})
	return needs
}

// marker starts the lines that go test -json turns into events.
func marker() string {
	if flag.Lookup("test.v").Value.String() == "test2json" {
		return "\x16"
	}
	return ""
}

// child returns a command that runs this program with its flags, and then args, which override them.
func child(ctx context.Context, args ...string) *exec.Cmd {
	// Nobody writes the log of the files that the tests read, so go test does not cache the result.
	own := []string{"-test.testlogfile=", fmt.Sprint("-test.parallel=", Width())}
	return Command(ctx, slices.Concat(os.Args[1:len(os.Args)-flag.NArg()], own, args)...)
}

// Command returns a command that runs this program's tests in one process, on one core.
// Its priority is low, so that it does not starve other packages' tests of real processes.
func Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "nice", append([]string{os.Args[0]}, args...)...)
	// A world runs one task at a time, so more threads would only spin. The race detector would wait a second at each exit.
	cmd.Env = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1", "GOGC="+cmp.Or(os.Getenv("GOGC"), "400"),
		"GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	return cmd
}

// runAll prints each test's output as a whole, once it has ended.
func runAll(names []string) (passed bool) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	timeout, started := value[time.Duration]("test.timeout"), time.Now()
	var mu sync.Mutex
	var running sync.WaitGroup
	slots := make(chan struct{}, Width())
	passed = true
	for _, name := range names {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			args := []string{"-test.run=^" + name + "$"}
			if timeout > 0 {
				args = append(args, fmt.Sprint("-test.timeout=", max(timeout-time.Since(started), 1)))
			}
			out, err := child(ctx, args...).CombinedOutput()
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() != nil {
				return
			}
			report(name, out, err)
			passed = passed && err == nil
			if err != nil && (value[bool]("test.failfast") || timeout > 0 && time.Since(started) > timeout) {
				stop()
			}
		})
	}
	running.Wait()
	return passed
}

// report prints a child's output without its summary, and names the test if the child died before it could.
func report(name string, out []byte, err error) {
	for line := range bytes.Lines(out) {
		switch strings.TrimPrefix(string(line), marker()) {
		case "PASS\n", "FAIL\n", "testing: warning: no tests to run\n":
		default:
			fmt.Printf("%s", line)
		}
	}
	if err != nil && !bytes.Contains(out, []byte("--- FAIL: "+name+" ")) {
		fmt.Printf("%s--- FAIL: %s (0.00s)\n    its process ended with: %v\n", marker(), name, err)
	}
}

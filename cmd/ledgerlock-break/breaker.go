package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A trial is one rule on its way to a result.
type trial struct {
	rule
	files  map[string]string // These are the files that the rule changes.
	copies []brokenCopy      // There are none if the rule needs a build of its own.

	caughtBy  string
	err       error // It says why the rule does not count as caught.
	wall, cpu time.Duration
}

// A breaker tries many rules side by side.
type breaker struct {
	root      string
	baseline  bool          // If set, each test must pass with no rule broken.
	busy      chan struct{} // It has a slot for each simulated test or compilation that may run.
	real      chan struct{} // It has a slot for each test on the real clock that may run.
	realCores string        // If set, taskset keeps the tests on the real clock to these.

	dir       string
	shared    *build
	baselines sync.Map // By test, it holds a func() error that runs the test once with no rule broken.
}

// try calls report with each rule's result, one at a time.
func (b *breaker) try(rules []rule, report func(*trial)) (err error) {
	b.dir, err = os.MkdirTemp("", "break-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(b.dir)) }()
	trials := b.prepare(rules)
	if err := errors.Join(os.Chmod(b.dir, 0o755), b.buildShared(trials)); err != nil {
		return err
	}
	var mu sync.Mutex
	var running sync.WaitGroup
	for _, t := range trials {
		running.Go(func() {
			if t.err == nil {
				t.err = b.catch(t)
			}
			mu.Lock()
			defer mu.Unlock()
			report(t)
		})
	}
	running.Wait()
	return nil
}

func (b *breaker) prepare(rules []rule) (trials []*trial) {
	var preparing errgroup.Group
	preparing.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range rules {
		t := &trial{rule: r}
		trials = append(trials, t)
		preparing.Go(func() error {
			t.files, t.err = r.broken(b.root)
			if t.err == nil {
				t.copies, t.err = copies(b.root, r.id(), t.files)
			}
			return nil
		})
	}
	_ = preparing.Wait() // Each trial keeps its own error.
	return trials
}

// buildShared compiles the switched build. It leaves out the rules that the compiler refuses, and gives each of those its error.
func (b *breaker) buildShared(trials []*trial) error {
	var all []brokenCopy
	var packages []string
	for _, t := range trials {
		if t.err == nil {
			all = append(all, t.copies...)
			packages = append(packages, t.test.pkg)
		}
	}
	if len(packages) == 0 {
		return nil
	}
	files, err := switched(b.root, all)
	if err != nil {
		return err
	}
	b.shared, err = newBuild(b.root, b.dir, files)
	if err == nil {
		return b.shared.compileTests(slices.Compact(slices.Sorted(slices.Values(packages))))
	}
	refused := false
	for line := range strings.Lines(err.Error()) {
		for _, t := range trials {
			if t.err == nil && strings.Contains(line, marker(t.id())) {
				t.err = fmt.Errorf("it does not build: %s", strings.TrimSpace(line))
				refused = true
			}
		}
	}
	if !refused {
		return err
	}
	return b.buildShared(trials)
}

// catch returns nil if the rule's test fails because of the rule.
//
// A test on the real clock can also fail by being starved. So it must fail, then pass with no rule broken, and then fail again.
// It gets two runs for that second failure, since it may depend on how real processes interleave.
func (b *breaker) catch(t *trial) (err error) {
	broken := b.shared
	if len(t.copies) == 0 {
		broken, err = b.buildOwn(t)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(broken.dir)) }()
	}
	fails := func() (bool, error) {
		o, err := b.run(broken, t.test, t.id())
		t.caughtBy, t.wall, t.cpu = o.failure, t.wall+o.wall, t.cpu+o.cpu
		return o.failure != "", err
	}
	failed, err := fails()
	if err != nil {
		return err
	}
	if !failed {
		return fmt.Errorf("it survives %s %s", t.test.pkg, t.test.name)
	}
	if err := b.passesUnbroken(t.test); err != nil || t.test.simulated() {
		return err
	}
	first := t.caughtBy
	for range 2 {
		if failed, err := fails(); failed || err != nil {
			return err
		}
	}
	return fmt.Errorf("its test failed once and then passed twice, so it may only have been starved: %s", first)
}

func (b *breaker) buildOwn(t *trial) (*build, error) {
	b.busy <- struct{}{}
	defer func() { <-b.busy }()
	own, err := newBuild(b.root, b.dir, t.files)
	if err != nil {
		return nil, err
	}
	_, err = own.binary(t.test.pkg)
	return own, err
}

func (b *breaker) passesUnbroken(t test) error {
	if !b.baseline {
		return nil
	}
	once, _ := b.baselines.LoadOrStore(t, sync.OnceValue(func() error {
		o, err := b.run(b.shared, t, "")
		if o.failure != "" {
			return fmt.Errorf("its test fails with no rule broken: %s", o.failure)
		}
		return err
	}))
	return once.(func() error)()
}

func (b *breaker) run(in *build, t test, id string) (outcome, error) {
	slots, wrapper := b.real, []string(nil)
	switch {
	case t.simulated(): // A world runs one task at a time, so more threads would only spin.
		slots, wrapper = b.busy, []string{"nice", "env", "GOMAXPROCS=1", "GOGC=400"}
	case b.realCores != "":
		wrapper = []string{"taskset", "-c", b.realCores}
	}
	slots <- struct{}{}
	defer func() { <-slots }()
	return in.run(t, id, wrapper...)
}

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
	command   string // This is the package of the command that tests start.
	baseline  bool   // If set, a simulated test must pass with no rule broken, as any other must.
	jobs      int    // So many rules with simulated tests are tried at once.
	realJobs  int    // So many with tests on the real clock are.
	realCores string // If set, taskset keeps the tests on the real clock to these.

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
	// Those that take longest start first: the rules with builds of their own, and then those that start whole clusters.
	rank := func(t *trial) int { return slices.Index([]bool{len(t.copies) == 0, t.test.pkg == "./e2e", true}, true) }
	slices.SortStableFunc(trials, func(a, b *trial) int { return rank(a) - rank(b) })
	var mu sync.Mutex
	tryAll := func(simulated bool, jobs int) {
		var running errgroup.Group
		running.SetLimit(max(jobs, 1))
		for _, t := range trials {
			if t.test.simulated() != simulated {
				continue
			}
			running.Go(func() error {
				if t.err == nil {
					t.err = b.catch(t)
				}
				mu.Lock()
				defer mu.Unlock()
				report(t)
				return nil
			})
		}
		_ = running.Wait() // Each trial keeps its own error.
	}
	var both sync.WaitGroup
	both.Go(func() { tryAll(true, b.jobs) })
	both.Go(func() { tryAll(false, b.realJobs) })
	both.Wait()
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
	realClock := false
	for _, t := range trials {
		if t.err == nil {
			all = append(all, t.copies...)
			packages = append(packages, t.test.pkg)
			realClock = realClock || !t.test.simulated()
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
		err = b.shared.compileTests(slices.Compact(slices.Sorted(slices.Values(packages))))
		if err != nil || !realClock {
			return err
		}
		return b.shared.linkCommand(b.command)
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
// A test on the real clock can also fail by being starved. So it must fail in two runs, while it passes with no rule broken.
// If only one of the two fails, a third decides, since the failure may depend on how real processes interleave.
func (b *breaker) catch(t *trial) (err error) {
	broken := b.shared
	if len(t.copies) == 0 {
		broken, err = newBuild(b.root, b.dir, t.files)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(broken.dir)) }()
	}
	var mu sync.Mutex
	failures, needed := 0, 2
	attempt := func() error {
		o, err := b.run(broken, t.test, t.id())
		mu.Lock()
		defer mu.Unlock()
		t.wall, t.cpu = max(t.wall, o.wall), t.cpu+o.cpu
		if o.failure != "" {
			t.caughtBy = o.failure
			failures++
		}
		return err
	}
	var runs errgroup.Group
	if t.test.simulated() {
		needed = 1
		runs.SetLimit(1)
	}
	for range needed {
		runs.Go(attempt)
	}
	runs.Go(func() error { return b.passesUnbroken(t.test) })
	err = runs.Wait()
	if err == nil && failures > 0 && failures < needed {
		err = attempt()
	}
	switch {
	case err != nil, failures == needed:
		return err
	case failures == 0:
		return fmt.Errorf("it survives %s %s", t.test.pkg, t.test.name)
	}
	return fmt.Errorf("its test failed in only one run of three, so it may have been starved: %s", t.caughtBy)
}

func (b *breaker) passesUnbroken(t test) error {
	if !b.baseline && t.simulated() {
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
	switch {
	case t.simulated(): // A world runs one task at a time, so more threads would only spin.
		return in.run(t, id, "nice", "-n", "19", "env", "GOMAXPROCS=1", "GOGC=400")
	case b.realCores != "":
		return in.run(t, id, "taskset", "-c", b.realCores)
	}
	return in.run(t, id)
}

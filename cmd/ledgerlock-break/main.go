// Command ledgerlock-break shows that the tests can fail. It breaks each rule of the design in turn, and names
// the test that catches it. Run it from the repository's root; the breaks are in the files under rules/.
//
// No file is changed, and the shipped code has no switch for this: each break is a substitution in
// the source, which go test compiles through an overlay.
package main

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

var (
	only     = flag.String("run", "", "break only the rules whose names match this regular expression")
	since    = flag.String("since", "", "break only the rules whose code, test or own file has changed since this `commit`, the latest changes first")
	shares   = flag.Int("shares", 1, "deal the rules into this many shares, and break only one")
	share    = flag.Int("share", 0, "the number of that share, counted round and round")
	most     = flag.Int("most", 0, "start no more than this many rules, and list those that are left")
	with     = flag.String("with", "", "try only these arguments of go test, in place of each rule's own test, such as './internal/testing/sim -run Seeds'")
	baseline = flag.Bool("baseline", true, "first check that the tests pass with no rule broken")
	cache    = flag.String("cache", "", "fill Go's build cache in this temporary `directory` with the baseline, and keep nothing that a broken rule compiles")
	jobs     = flag.Int("j", (runtime.GOMAXPROCS(0)+1)/2, "how many rules to break at once")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "ledgerlock-break:", err)
		os.Exit(1)
	}
}

// pick returns the rules that the flags ask for.
func pick() ([]rule, error) {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return nil, err
	}
	rules, err := loadRules()
	if err != nil {
		return nil, err
	}
	if rules = slices.DeleteFunc(rules, func(r rule) bool { return !wanted.MatchString(r.name) }); len(rules) == 0 {
		return nil, fmt.Errorf("no rule matches %q", *only)
	}
	if *shares < 1 || *share < 0 {
		return nil, errors.New("-shares must be positive, and -share must not be negative")
	}
	if rules = shareOf(rules, *share, *shares); *since == "" {
		return rules, nil
	}
	return changedSince(".", *since, rules)
}

func shareOf(rules []rule, share, shares int) (taken []rule) {
	for i := share % shares; i < len(rules); i += shares {
		taken = append(taken, rules[i])
	}
	return taken
}

func run() error {
	rules, err := pick()
	if err != nil {
		return err
	}
	if *cache != "" {
		if err := os.Setenv("GOCACHE", *cache); err != nil {
			return err
		}
	}
	started, with := time.Now(), strings.Fields(*with)
	var baselineErr error // The run goes on after it, since a rule that survives is worth knowing either way.
	if *baseline && len(rules) > 0 {
		tests := with
		if len(with) == 0 {
			tests = testsOf(rules...)
		}
		if failed, err := goTest(".", "", nil, append([]string{"-timeout=0"}, tests...)); err != nil {
			return err
		} else if failed != "" {
			baselineErr = fmt.Errorf("a catch may be false, since a test fails with no rule broken: %s", failed)
			fmt.Println(baselineErr)
		}
	}

	var mu sync.Mutex
	var workers sync.WaitGroup
	var left []rule
	slots, caught := make(chan struct{}, max(*jobs, 1)), 0
	for i, r := range rules {
		slots <- struct{}{}
		if *most > 0 && i == *most {
			rules, left = rules[:i], rules[i:]
			break
		}
		workers.Go(func() {
			defer func() { <-slots }()
			test, err := r.try(".", *cache, with)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				fmt.Printf("FAILED  %s\n        %v\n", r.name, err)
				return
			}
			caught++
			fmt.Printf("caught  %s\n        %s\n", r.name, test)
		})
	}
	workers.Wait()
	fmt.Printf("%d of %d broken rules were caught, in %s\n", caught, len(rules), time.Since(started).Round(time.Second))
	if len(left) > 0 {
		fmt.Printf("%d more were not tried, and are left to .ci/long: %s\n", len(left), countByTopic(left))
	}
	if caught < len(rules) {
		return errors.Join(baselineErr, errors.New("each rule that FAILED needs a test, or its substitution mended"))
	}
	return baselineErr
}

func countByTopic(rules []rule) string {
	counts := map[string]int{}
	for _, r := range rules {
		topic, _, _ := strings.Cut(r.name, ":")
		counts[topic]++
	}
	var parts []string
	for _, topic := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(topic, " ", counts[topic]))
	}
	return strings.Join(parts, ", ")
}

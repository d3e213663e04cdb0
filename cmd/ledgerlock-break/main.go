// Command ledgerlock-break shows that the tests can fail. It breaks each rule of the design in turn, and names
// the test that catches it. Run it from the repository's root; the breaks are in the files under rules/.
//
// No file is changed, and the shipped code has no switch for this: each break is a substitution in
// the source, which Go compiles through an overlay. Nearly all share one build, which switch.go describes.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"
)

var (
	only      = flag.String("run", "", "break only the rules whose names match this regular expression")
	with      = flag.String("with", "", "try this package and test in place of each rule's own, such as './internal/testing/sim TestSeeds'")
	baseline  = flag.Bool("baseline", true, "check that each simulated test passes with no rule broken, as is always done for the others")
	jobs      = flag.Int("j", (runtime.GOMAXPROCS(0)+1)/2, "how many simulated tests to run at once")
	realJobs  = flag.Int("real", 0, "how many tests on the real clock to run at once (default: as for -j)")
	realCores = flag.String("real-cores", "", "run the tests on the real clock on this `list` of cores, as taskset writes it")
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
	rules = slices.DeleteFunc(rules, func(r rule) bool { return !wanted.MatchString(r.name) })
	if len(rules) == 0 {
		return nil, fmt.Errorf("no rule matches %q", *only)
	}
	if *with == "" {
		return rules, nil
	}
	words := strings.Fields(*with)
	if len(words) != 2 {
		return nil, errors.New("-with takes a package and a test")
	}
	for i := range rules {
		rules[i].test = test{pkg: words[0], name: words[1]}
	}
	return rules, nil
}

func run() error {
	rules, err := pick()
	if err != nil {
		return err
	}
	b := &breaker{
		root: ".", command: "./cmd/ledgerlock", baseline: *baseline, realCores: *realCores,
		jobs: *jobs, realJobs: cmp.Or(*realJobs, *jobs),
	}
	started, caught := time.Now(), 0
	err = b.try(rules, func(t *trial) {
		if t.err != nil {
			fmt.Printf("FAILED  %s\n        %v\n", t.name, t.err)
			return
		}
		caught++
		fmt.Printf("caught  %s (%.1f s, %.1f s of processor time)\n        %s\n", t.name, t.wall.Seconds(), t.cpu.Seconds(), t.caughtBy)
	})
	if err != nil {
		return err
	}
	fmt.Printf("%d of %d broken rules were caught, in %s\n", caught, len(rules), time.Since(started).Round(time.Second))
	if caught < len(rules) {
		return errors.New("each rule that FAILED needs a test, or its substitution mended")
	}
	return nil
}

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
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"time"
)

func main() {
	only := flag.String("run", "", "break only the rules whose names match this regular expression")
	with := flag.String("with", "", "try only these arguments of go test, in place of each rule's own test, such as './internal/testing/sim -run Seeds'")
	jobs := flag.Int("j", runtime.GOMAXPROCS(0), "how many rules to break at once")
	shares := flag.Uint("shares", 1, "deal the rules into this many shares, and break only one of them")
	share := flag.Uint("share", 0, "which share to break, counted modulo -shares, so that any rising number takes them in turn")
	flag.Parse()
	inShare := func(position int) bool { return uint(position)%max(*shares, 1) == *share%max(*shares, 1) }
	if err := run(*only, inShare, strings.Fields(*with), max(*jobs, 1)); err != nil {
		fmt.Fprintln(os.Stderr, "ledgerlock-break:", err)
		os.Exit(1)
	}
}

func run(only string, inShare func(position int) bool, with []string, jobs int) error {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	all, err := loadRules()
	if err != nil {
		return err
	}
	var rules []rule
	for position, r := range all {
		if inShare(position) && wanted.MatchString(r.name) {
			rules = append(rules, r)
		}
	}
	if len(rules) == 0 {
		return fmt.Errorf("no rule matches %q", only)
	}
	started, baseline := time.Now(), with
	if len(with) == 0 {
		baseline = testsOf(rules...)
	}
	if failed, err := goTest(".", nil, baseline); err != nil {
		return err
	} else if failed != "" {
		return fmt.Errorf("%s fails with no rule broken", failed)
	}

	var mu sync.Mutex
	var workers sync.WaitGroup
	slots, caught := make(chan struct{}, jobs), 0
	for _, r := range rules {
		slots <- struct{}{}
		workers.Go(func() {
			defer func() { <-slots }()
			test, err := r.try(".", with)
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
	if caught < len(rules) {
		return errors.New("each rule that FAILED needs a test, or its substitution mended")
	}
	return nil
}

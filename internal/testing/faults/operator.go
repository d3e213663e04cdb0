package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// command runs the ledgerlock command as the cluster's admin, and returns its output.
func (r *run) command(ctx context.Context, args ...string) ([]byte, error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, r.Binary, args...)
	cmd.Env = append(os.Environ(), "LEDGERLOCK_PROFILE="+r.cluster.Path("admin.toml"), "LEDGERLOCK_STATE="+filepath.Join(r.Dir, "operator"))
	cmd.Env, cmd.Stderr = append(cmd.Env, r.env...), &complaints
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("ledgerlock %s: %w\n%s", strings.Join(args, " "), err, &complaints)
	}
	return out, err
}

// operator goes through the steps of a scenario, each amid rounds of faults.
type operator struct {
	*run
	chaos  chaos
	random *rand.Rand    // the run's belongs to the rounds
	share  time.Duration // of the run, for each step's faults
}

func (r *run) newOperator(steps int) *operator {
	return &operator{r, r.newChaos(), rand.New(rand.NewPCG(r.random.Uint64(), 0)), r.Duration / time.Duration(steps)}
}

// step does something while faults strike. They stop after the step's share of the run, so that it must end.
func (o *operator) step(name string, do func()) {
	var striking sync.WaitGroup
	defer striking.Wait()
	striking.Go(func() { o.chaos.rounds(o.share) })
	if o.wait(between(o.random, 300*time.Millisecond, 1500*time.Millisecond)); o.ctx.Err() == nil {
		o.inject(name, "begins")
		do()
		o.say("%s: done", name)
	}
}

// repeat does a short thing again and again for most of a step, so that some of the faults hit it.
func (o *operator) repeat(do func()) {
	end := time.Now().Add(o.share * 3 / 4)
	for do(); sleep(o.ctx, between(o.random, 0, time.Second)) && time.Now().Before(end); {
		do()
	}
}

// limit is how long anything may take that a step's faults hold up.
func (o *operator) limit() time.Duration { return o.share + o.Bound }

// do runs a command that needs no cluster.
func (o *operator) do(args ...string) []byte {
	out, err := o.command(o.ctx, args...)
	o.must(err)
	return out
}

// ask runs a command that must ride out the faults.
func (o *operator) ask(args ...string) {
	o.do(append(args, "--timeout", o.limit().String())...)
}

// interrupt kills a command within a time, unless it ends first.
func (o *operator) interrupt(within time.Duration, args ...string) {
	ctx, cancel := context.WithTimeout(o.ctx, between(o.random, 0, within))
	defer cancel()
	if _, err := o.command(ctx, args...); err != nil && ctx.Err() != nil {
		o.inject("command killed", args[0])
	}
}

// until repeats something that a fault may rightly refuse.
func (o *operator) until(try func() error) {
	ctx, cancel := context.WithTimeout(o.ctx, o.limit())
	defer cancel()
	for err := try(); err != nil; err = try() {
		if !sleep(ctx, 100*time.Millisecond) {
			o.fail(fmt.Errorf("for %v: %w", o.limit(), err))
			return
		}
	}
}

// insist runs a command that a fault may make refuse, until it succeeds.
func (o *operator) insist(args ...string) (out []byte) {
	o.until(func() (err error) {
		out, err = o.command(o.ctx, append(args, "--timeout", o.limit().String())...)
		return err
	})
	return out
}

// finish ends the faults.
func (o *operator) finish() {
	o.admin.calm(now())
	o.chaos.awaitRepair(nil)
}

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// Each round makes one change to a new object while a rival writes to it. Its runs are killed, or lose their request
// or their reply, and between them the state directory is restored, truncated, damaged or deleted.
func TestRandomRepeatsNeverTakeOneChangeForAnother(t *testing.T) {
	t.Parallel()
	clusters, rounds := 8, 75
	if testing.Short() {
		clusters, rounds = 2, 30
	}
	for i := range clusters {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			r := newRepeater(t)
			for n := range rounds {
				r.play(fmt.Sprint("round/", n), n%2 == 0)
			}
			t.Log(r.counts)
		})
	}
}

type repeater struct {
	shell
	random *rand.Rand
	trap   *local.Trap
	rival  *ledgerlock.Client // It goes around the trap.
	usual  time.Duration      // The last run without a fault took so long.
	counts map[string]int
	saved  []byte // This is an earlier copy of the state directory's log.

	// These are about the present round.
	object, contents string
	line             []string
	held             []*local.Catch
	runs             []*command
}

func newRepeater(t *testing.T) *repeater {
	seed := rand.Uint64()
	t.Log("seed", seed)
	r := &repeater{random: rand.New(rand.NewPCG(seed, 0)), trap: new(local.Trap), usual: 50 * time.Millisecond, counts: map[string]int{}}
	var direct string
	c := start(t, local.Options{Nodes: 1, Advertise: func(name, listen string) (string, error) {
		if name != "node-1" {
			return listen, nil
		}
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		go r.trap.Serve(listener, listen)
		direct = listen
		return listener.Addr().String(), nil
	}})
	r.shell = c.admin()
	r.rival = c.client(ledgerlock.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", direct)
	}))
	return r
}

func (r *repeater) require(holds bool, what string) {
	r.t.Helper()
	if !holds {
		r.t.Fatalf("%s: %s, after the runs:\n%v", r.object, what, r.runs)
	}
}

func (r *repeater) play(object string, withID bool) {
	r.object, r.contents, r.held, r.runs = object, string(bait()), nil, nil
	r.write()
	r.line = [][]string{
		{"commit", object, "-"}, {"commit", object, "-"}, {"commit", object, "-", "--expect", "1"}, {"delete", object},
	}[r.random.IntN(4)]
	r.line = append(r.line, "--json", "--timeout", patience.String())
	if withID {
		r.playWithID()
	} else {
		r.playWithoutID()
	}
}

// playWithID requires at most one version, which every verdict agrees with.
func (r *repeater) playWithID() {
	naming := []string{"--id-file", filepath.Join(r.t.TempDir(), "id")}
	if r.random.IntN(3) == 0 {
		naming = []string{"--id", strings.TrimSpace(r.run(ok, "id", "--from", r.object, "--at", fmt.Sprint(time.Now().Unix())).stdout.String())}
	}
	for range 1 + r.random.IntN(4) {
		r.try(true, naming...)
		r.spoilState()
	}
	last := r.try(false, naming...)
	r.require(last.code() == ok || last.code() == closed, "a run without a fault has no verdict")
	made := r.versions()
	r.require(len(made) <= 1, "the change has committed twice")
	for _, run := range r.runs {
		v := printed(run)
		r.require(v.Outcome != "committed" || made[v.ID] == v.Receipt.Version, "a receipt is not the change's")
		r.require(v.Outcome != "closed" || len(made) == 0, "a closure hides the commit")
		r.require(v.Outcome != "reused" && v.Outcome != "unknown" || v.Outcome == "unknown" && v.ID == printed(last).ID, "the ID has changed")
	}
}

// playWithoutID requires each verdict to be about its own run, and a blind repeat to send nothing while its intent is there.
func (r *repeater) playWithoutID() {
	var verdicts []verdict
	var doubt string // The state directory must have an intent with this ID.
	sent, blind := 0, true
	for tries := 2 + r.random.IntN(4); tries > 0; tries-- {
		before := must(r.rival.Head(patient(r.t), r.object))
		run := r.try(tries > 1)
		v, refused := printed(run), run.unsettled()
		r.require(doubt == "" || run.stdout.String() == "" || slices.Contains(refused, doubt), "it has passed over an unsettled intent")
		r.require(v.ID == "" || !slices.ContainsFunc(verdicts, func(old verdict) bool { return old.ID == v.ID }), "two runs have one ID")
		r.require(v.Outcome != "committed" || v.Receipt.Version > uint64(before.Version), "the receipt is older than its run")
		if verdicts = append(verdicts, v); len(refused) == 0 {
			sent++
		}
		if v.Outcome == "unknown" && v.ID != "" {
			doubt = v.ID
		}
		if blind = blind && (tries == 1 || v.Outcome == "" || v.Outcome == "unknown"); len(refused) > 0 && r.random.IntN(2) == 0 {
			for _, id := range refused {
				r.spawn("resolve", r.object, id).code()
			}
			doubt, blind = "", false
		}
		if r.random.IntN(2) == 0 && r.spoilState() {
			doubt, blind = "", false
		}
	}
	made := r.versions()
	r.require(len(made) <= sent, "a run that refused has committed")
	r.require(len(made) <= 1 || !blind, "a blind loop has committed twice")
	for _, v := range verdicts {
		r.require(v.Outcome != "committed" || made[v.ID] == v.Receipt.Version, "a receipt is not the run's")
		r.require(v.Outcome != "closed" || made[v.ID] == 0, "a closure hides the commit")
	}
}

// printed returns a run's verdict, which is empty if it has printed none.
func printed(run *command) (v verdict) {
	_ = json.Unmarshal([]byte(run.stdout.String()), &v)
	return v
}

func (r *repeater) write() {
	if v, err := r.rival.Put(patient(r.t), r.object, []byte("a rival's")); err != nil || v.Err() != nil {
		r.t.Errorf("the rival's write: %v, %v", v, err)
	}
}

// try runs the round's command once.
func (r *repeater) try(faulty bool, flags ...string) *command {
	defer r.trap.Heal()
	var rivals sync.WaitGroup
	defer rivals.Wait()
	if pause := r.random.Int64N(int64(3 * r.usual)); pause < int64(r.usual) {
		rivals.Go(func() { time.Sleep(time.Duration(pause)); r.write() })
	}
	var caught <-chan struct{}
	var timer <-chan time.Time
	switch fault := r.random.IntN(3); {
	case !faulty:
	case fault == 0 || r.line[0] == "delete": // A deletion is too small for the trap.
		timer = time.After(time.Duration(r.random.Int64N(int64(r.usual))))
	case fault == 1:
		caught = r.trap.LoseReply().Answered
	default:
		catch := r.trap.Hold()
		// A run that has only asked for a verdict, or has refused, never springs it.
		caught, r.held = catch.Sprung, append(r.held, catch)
	}
	began, run, ended := time.Now(), r.with(r.contents).spawn(slices.Concat(r.line, flags)...), make(chan struct{})
	go func() { run.code(); close(ended) }()
	select {
	case <-caught:
		_ = run.Signal([]os.Signal{os.Interrupt, os.Kill}[r.random.IntN(2)])
	case <-timer:
		_ = run.Signal(os.Kill)
	case <-ended:
		if printed(run).Outcome == "committed" {
			r.usual = time.Since(began)
		}
	}
	<-ended
	r.runs = append(r.runs, run)
	r.counts[fmt.Sprint("exit ", run.code())]++
	if len(run.unsettled()) > 0 {
		r.counts["refusals"]++
	}
	want := map[int]string{ok: "committed", closed: "closed", unknown: "unknown"}[run.code()]
	r.require(want == "" || printed(run).Outcome == want, "the exit code is not the verdict's")
	r.require(want != "" || run.code() < 0 || run.code() == failed && r.line[0] == "delete" && run.said("not_found"), "a run has failed")
	return run
}

// spoilState reports whether it has changed the state directory.
func (r *repeater) spoilState() (spoiled bool) {
	path := filepath.Join(r.state, "intents.log")
	log, _ := os.ReadFile(path)
	if len(log) == 0 {
		return false
	}
	at := len(log) - 1 - r.random.IntN(min(len(log), 2*local.BaitSize))
	if r.random.IntN(2) == 0 { // This reaches the header, and the small records, more often.
		at = []int{r.random.IntN(min(len(log), 64)), max(len(log)-1-r.random.IntN(600), 0)}[r.random.IntN(2)]
	}
	harm := []string{"copied", "restored", "truncated", "flipped", "zeroed", "deleted"}[r.random.IntN(6)]
	switch r.counts[harm]++; harm {
	case "copied":
		r.saved = log
		return false
	case "restored":
		log, r.saved = r.saved, log
	case "truncated":
		log = log[:at]
	case "flipped":
		log[at] ^= 1 << r.random.IntN(8)
	case "zeroed":
		clear(log[at&^4095 : min(at&^4095+4096, len(log))])
	case "deleted":
		check(r.t, os.RemoveAll(r.state))
		return true
	}
	check(r.t, os.WriteFile(path, log, 0o600))
	return true
}

// versions lets the requests that are held arrive, and returns the version that each of the round's IDs has made.
func (r *repeater) versions() map[string]uint64 {
	for _, catch := range r.held {
		select {
		case <-catch.Sprung: // Its command may have been killed before it had sent all of it, and it then gets no answer.
			brief, cancel := context.WithTimeout(r.t.Context(), 4*r.usual)
			_ = catch.Release(brief)
			cancel()
		default:
		}
	}
	made := map[string]uint64{}
	for v, err := range r.rival.History(patient(r.t), r.object, 0) {
		if check(r.t, err); v.Receipt.Deleted || v.Matches([]byte(r.contents)) {
			made[v.ID.String()] = uint64(v.Receipt.Version)
			r.counts["versions"]++
		}
	}
	return made
}

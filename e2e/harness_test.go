package e2e

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// patience bounds every wait for something that must happen. It is no claim about speed.
const patience = 90 * time.Second

// bulkPatience is the same for work that takes minutes under the race detector on a busy machine.
const bulkPatience = 10 * patience

// The exit codes.
const (
	ok = iota
	failed
	usage
	closed
	unknown
	reused
)

// long marks a test that takes over about 15 s, which -short leaves out.
func long(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it takes too long for -short")
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// must is for calls whose failure is not what a test is about.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	// Many conditions start a command, so a long wait looks less often.
	for began := time.Now(); !happened(); time.Sleep(max(20*time.Millisecond, time.Since(began)/50)) {
		if time.Since(began) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func await(t *testing.T, what string, done <-chan struct{}) {
	t.Helper()
	select {
	case <-done:
	case <-time.After(patience):
		t.Fatalf("gave up waiting until %s", what)
	}
}

func file(t *testing.T, contents []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, contents, 0o600))
	return path
}

// bait is contents that a trap catches.
func bait() []byte {
	b := make([]byte, local.BaitSize)
	rand.Read(b)
	return b
}

type cluster struct {
	*local.Cluster
	t           *testing.T
	rotateEvery time.Duration // 0 for the default, which no test lasts
}

func start(t *testing.T, o local.Options) cluster {
	t.Helper()
	if o.Shards == 0 {
		o.Shards = 2
	}
	return cluster{local.StartTest(t, o), t, o.RotateEvery}
}

// startBehind starts a single node that clients reach only through the trap. With more nodes,
// a client would learn of another way in.
func startBehind(t *testing.T, trap *local.Trap) cluster {
	t.Helper()
	return start(t, local.Options{Nodes: 1, Advertise: func(name, listen string) (string, error) {
		if name != "node-1" {
			return listen, nil
		}
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		go trap.Serve(listener, listen)
		return listener.Addr().String(), nil
	}})
}

func (c cluster) each(names []string, action func(name string) error) {
	c.t.Helper()
	for _, name := range names {
		check(c.t, action(name))
	}
}

func (c cluster) restart(name string) error { return c.Restart(name) }

// client returns an admin's client with an empty state directory, unless an option names another.
func (c cluster) client(options ...ledgerlock.Option) *ledgerlock.Client {
	return newClient(c.t, c.AdminProfile(), options...)
}

func newClient(t *testing.T, p *ledgerlock.Profile, options ...ledgerlock.Option) *ledgerlock.Client {
	client := must(ledgerlock.New(p, append([]ledgerlock.Option{ledgerlock.WithStateDir(t.TempDir())}, options...)...))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// admin returns an admin's shell with an empty state directory.
func (c cluster) admin() shell { return newShell(c.t, c.Path("admin.toml")) }

// shell runs the ledgerlock command.
type shell struct {
	t              *testing.T
	profile, state string
	stdin          io.Reader
	wrapper, env   []string
	binary         string        // empty for this build's
	limit          time.Duration // for each command, if it is not the usual one
}

func newShell(t *testing.T, profile string) shell {
	return shell{t: t, profile: profile, state: t.TempDir()}
}

func (s shell) with(stdin string) shell {
	s.stdin = strings.NewReader(stdin)
	return s
}

// using returns the same shell with another build's command.
func (s shell) using(binary string) shell {
	s.binary = binary
	return s
}

// run requires a command to end with the exit code.
func (s shell) run(code int, args ...string) *command {
	s.t.Helper()
	return s.spawn(args...).exits(code)
}

func (s shell) newID() string {
	s.t.Helper()
	return strings.TrimSpace(s.run(ok, "id").stdout.String())
}

func (s shell) spawn(args ...string) *command {
	words := append(append(s.wrapper, cmp.Or(s.binary, must(local.Binary()))), args...)
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Env = append(os.Environ(), "LEDGERLOCK_PROFILE="+s.profile, "LEDGERLOCK_STATE="+s.state,
		"GORACE=atexit_sleep_ms=0 halt_on_error=1")
	cmd.Env = append(cmd.Env, s.env...)
	c := &command{t: s.t, cmd: cmd, limit: s.limit}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = s.stdin, &c.stdout, &c.stderr
	c.Process = must(local.Spawn(cmd))
	s.t.Cleanup(func() { _ = c.Kill() })
	return c
}

type command struct {
	*local.Process
	t              *testing.T
	cmd            *exec.Cmd
	stdout, stderr output
	limit          time.Duration
}

func (c *command) String() string {
	return fmt.Sprintf("%q\nstdout: %.2000s\nstderr: %s", c.cmd.Args[1:], &c.stdout, &c.stderr)
}

func (c *command) code() int {
	defer time.AfterFunc(cmp.Or(c.limit, 2*patience), func() { _ = c.Kill() }).Stop()
	_ = c.Wait() // the code says it all
	return c.cmd.ProcessState.ExitCode()
}

func (c *command) exits(code int) *command {
	c.t.Helper()
	if got := c.code(); got != code {
		c.t.Fatalf("exit code %d, want %d: %s", got, code, c)
	}
	return c
}

func (c *command) said(phrase string) bool {
	return strings.Contains(c.stdout.String()+c.stderr.String(), phrase)
}

func (c *command) says(phrases ...string) *command {
	c.t.Helper()
	for _, phrase := range phrases {
		if !c.said(phrase) {
			c.t.Errorf("the output lacks %q: %s", phrase, c)
		}
	}
	return c
}

// verdict is the JSON that scripts rely on, spelled here without the library's types.
type verdict struct {
	Outcome string `json:"outcome"`
	Object  string `json:"object"`
	ID      string `json:"id"`
	Receipt struct {
		Version          uint64 `json:"version"`
		Hash             string `json:"hash"`
		KeyGeneration    uint64 `json:"key_generation"`
		WriterGeneration any    `json:"writer_generation"`
	} `json:"receipt"`
	Closure struct {
		Reason string `json:"reason"`
	} `json:"closure"`
	Proof any `json:"proof"`
}

func (c *command) verdicts() (all []verdict) {
	c.t.Helper()
	for line := range strings.Lines(c.stdout.String()) {
		var v verdict
		if err := json.Unmarshal([]byte(line), &v); err != nil {
			c.t.Fatalf("%v: %s", err, c)
		}
		all = append(all, v)
	}
	return all
}

func (c *command) verdict(outcome string) verdict {
	c.t.Helper()
	all := c.verdicts()
	if len(all) != 1 || all[0].Outcome != outcome || all[0].ID == "" || (all[0].Proof == nil) != (outcome == "unknown") {
		c.t.Fatalf("want one %s verdict: %s", outcome, c)
	}
	return all[0]
}

// output can be read while its command runs.
type output struct {
	mu   sync.Mutex
	text strings.Builder
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

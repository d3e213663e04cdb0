package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestReconcileStopsAGatewayWriteWhoseBodyIsStillOnItsWay(t *testing.T) {
	t.Parallel()
	sh, socket := start(t, local.Options{Nodes: 1}).admin(), socketPath(t)
	g := sh.gateway(socket)
	conn := must(net.Dial("unix", socket))
	defer conn.Close()
	answers := bufio.NewReader(conn)
	status := func() int {
		answer := must(http.ReadResponse(answers, nil))
		defer answer.Body.Close()
		return answer.StatusCode
	}
	must(fmt.Fprintf(conn, "PUT /v1/objects/a HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: %s\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\n", g.newID()))
	if got := status(); got != http.StatusContinue {
		t.Fatalf("the gateway answered the headers with %d", got)
	}
	sh.run(ok, "reconcile", "a").says("at version 0")
	must(fmt.Fprint(conn, "stale"))
	if got := status(); got != http.StatusConflict {
		t.Fatalf("the earlier write got the status %d, want 409", got)
	}
	g.put("a", g.newID(), "later").is(http.StatusOK)
	sh.isAt("a", 1)
}

// That is what nc and socat do at the end of their input.
func TestTheGatewayCommitsForACallerThatHasHalfClosed(t *testing.T) {
	t.Parallel()
	sh, socket := start(t, local.Options{Nodes: 1}).admin(), socketPath(t)
	g := sh.gateway(socket)
	for i := range 10 {
		conn := must(net.Dial("unix", socket))
		must(fmt.Fprintf(conn, "PUT /v1/objects/%d HTTP/1.0\r\nHost: localhost\r\nIdempotency-Key: %s\r\nContent-Length: 1\r\n\r\nx", i, g.newID()))
		check(t, conn.(*net.UnixConn).CloseWrite())
		answer := must(http.ReadResponse(bufio.NewReader(conn), nil))
		if check(t, errors.Join(answer.Body.Close(), conn.Close())); answer.StatusCode != http.StatusOK {
			t.Fatalf("write %d got the status %d", i, answer.StatusCode)
		}
	}
}

func TestReconcileStopsACommitWhoseInputIsStillOnItsWay(t *testing.T) {
	t.Parallel()
	sh := start(t, local.Options{Nodes: 1}).admin()
	input, render, err := os.Pipe()
	check(t, err)
	defer input.Close()
	piped := sh
	piped.stdin = input
	stale := piped.spawn("commit", "a", "-")
	must(render.Write(make([]byte, 512<<10))) // This is more than a pipe holds, so the command has begun to read.
	sh.run(ok, "reconcile", "a").says("at version 0")
	sh.with("later").run(ok, "commit", "a", "-")
	check(t, render.Close())
	if code := stale.code(); code != closed {
		t.Fatalf("the earlier commit has exited %d", code)
	}
	sh.isAt("a", 1)
}

func TestReconcileStopsACommitWhateverBecomesOfItsStateDirectory(t *testing.T) {
	t.Parallel()
	sh, state := start(t, local.Options{Nodes: 1}).admin(), filepath.Join(t.TempDir(), "state")
	sh.with("first").run(ok, "commit", "a", "-", "--state", state)
	waiting := func() (finish func() int) {
		input, render, err := os.Pipe()
		check(t, err)
		t.Cleanup(func() { _ = input.Close() })
		piped := sh
		piped.stdin = input
		commit := piped.spawn("commit", "a", "-", "--state", state)
		must(render.Write(make([]byte, 512<<10))) // This is more than a pipe holds, so the command has begun to read.
		return func() int {
			check(t, render.Close())
			return commit.code()
		}
	}

	finish := waiting()
	check(t, os.Rename(state, state+".kept"))
	check(t, os.CopyFS(state, os.DirFS(state+".kept")))
	sh.run(ok, "reconcile", "a", "--state", state).says("at version 1")
	check(t, errors.Join(os.RemoveAll(state), os.Rename(state+".kept", state)))
	if code := finish(); code != closed {
		t.Fatalf("the commit that began before the reconcile has exited %d", code)
	}

	finish = waiting()
	check(t, os.Chmod(filepath.Join(state, "intents.log.lock"), 0o640))
	check(t, os.Link(filepath.Join(state, "intents.log.lock"), state+".link"))
	if code := finish(); code != ok {
		t.Fatalf("a commit has exited %d after a chmod and a hard link", code)
	}
	sh.isAt("a", 2)
}

func TestVerifyTakesContentsOnlyWhereASignatureProvesTheirOutcome(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, mine, other := c.admin(), file(t, []byte("mine")), file(t, []byte("other"))
	verify := func(code int, verdict string, flags ...string) *command {
		t.Helper()
		return sh.with(verdict).run(code, append([]string{"verify", "-", "--ca", c.Path("ca.pem")}, flags...)...)
	}
	id := sh.newID()
	committed := sh.run(ok, "commit", "a", mine, "--id", id, "--json").stdout.String()
	var shown struct{ Receipt struct{ Digest string } }
	check(t, json.Unmarshal([]byte(committed), &shown))
	for _, digest := range []string{shown.Receipt.Digest, strings.Repeat("22", 32)} {
		edited := strings.Replace(committed, `"committed"`, fmt.Sprintf(`"reused","rejected":{"digest":%q,"change":%q}`, digest, strings.Repeat("11", 32)), 1)
		if refused := verify(failed, edited, "--contents", mine); digest == shown.Receipt.Digest {
			verify(failed, edited).says("rejected")
		} else {
			refused.says("these very contents")
		}
	}
	turnedAway := sh.run(reused, "commit", "a", other, "--id", id, "--json").stdout.String()
	verify(reused, turnedAway).says("no signature shows which were turned away")
	verify(failed, turnedAway, "--contents", other).says("no signature shows which were turned away")

	id = sh.newID()
	sh.run(closed, "resolve", "a", id)
	verify(closed, sh.run(closed, "commit", "a", mine, "--id", id, "--json").stdout.String(), "--contents", mine)
}

func TestALoopWithAnIDFileOutlastsAnOutageBeforeItHasAnID(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, job := c.admin(), filepath.Join(t.TempDir(), "job.id")
	c.each(c.Nodes(), c.Kill)
	sh.with("one").run(unknown, "commit", "a", "-", "--id-file", job, "--timeout", "300ms").says("sent nothing", "--id-file")
	sh.run(unknown, "delete", "a", "--id-file", job, "--timeout", "300ms")
	c.each(c.Nodes(), c.restart)
	sh.with("one").run(ok, "commit", "a", "-", "--id-file", job)
}

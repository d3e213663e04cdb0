package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// gateway is the command, and what it has printed at its start.
type gateway struct {
	*command
	Socket, URL string
	TokenFile   string `json:"token_file"`
	CertFile    string `json:"cert_file"`
}

// socketPath is short enough for a socket, as one under t.TempDir may not be.
func socketPath(t *testing.T) string {
	dir := must(os.MkdirTemp("", "gw"))
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return filepath.Join(dir, "s")
}

func (s shell) gateway(address string, flags ...string) gateway {
	s.t.Helper()
	g := gateway{command: s.spawn(append([]string{"gateway", "--listen", address, "--json"}, flags...)...).willSay("}\n")}
	check(s.t, json.Unmarshal([]byte(g.stdout.String()), &g))
	return g
}

// answer is what curl has received.
type answer struct {
	t      *testing.T
	status int
	etag   string
	body   string
}

// curl sends a request with no credentials but those among the arguments.
func (g gateway) curl(path string, args ...string) answer {
	address := g.URL
	if g.Socket != "" {
		address, args = "http://localhost", append(args, "--unix-socket", g.Socket)
	} else {
		args = append(args, "--cacert", g.CertFile)
	}
	args = append([]string{"-q", "-sS", "--noproxy", "*", "--path-as-is", "-w", "\n%{http_code} %header{etag}", address + path}, args...)
	out, _ := exec.CommandContext(patient(g.t), "curl", args...).Output() // Without an answer, the status is 0.
	last := strings.LastIndexByte(string(out), '\n')
	status, etag, _ := strings.Cut(string(out[last+1:]), " ")
	return answer{g.t, must(strconv.Atoi(status)), etag, string(out[:max(last, 0)])}
}

func (g gateway) put(object, id, data string, args ...string) answer {
	return g.curl("/v1/objects/"+object, append([]string{"-X", "PUT", "-H", "Idempotency-Key: " + id, "--data-binary", data}, args...)...)
}

func (g gateway) newID() string {
	return g.curl("/v1/ids", "-X", "POST").is(http.StatusOK).verdict().ID
}

func (a answer) is(status int, phrases ...string) answer {
	a.t.Helper()
	if a.status != status {
		a.t.Fatalf("status %d, want %d: %.1000s", a.status, status, a.body)
	}
	for _, phrase := range phrases {
		if !strings.Contains(a.body, phrase) {
			a.t.Errorf("the answer lacks %q: %.1000s", phrase, a.body)
		}
	}
	return a
}

func (a answer) verdict() (v verdict) {
	a.t.Helper()
	check(a.t, json.Unmarshal([]byte(a.body), &v))
	return v
}

func TestGatewayGivesEachVerdictThroughCurl(t *testing.T) {
	t.Parallel()
	c, profile := start(t, local.Options{Nodes: 1}), filepath.Join(t.TempDir(), "profile")
	c.admin().run(ok, "enroll", "billing", "--write", "app/", "--out", profile)
	g := newShell(t, profile).gateway(socketPath(t))

	id := g.newID()
	first := g.put("app/a", id, "one", "-H", "If-None-Match: *").is(http.StatusOK, `"outcome":"committed"`)
	c.admin().run(ok, "verify", file(t, []byte(first.body)), "--ca", c.Path("ca.pem"))
	if again := g.put("app/a", `"`+id+`"`, "one", "-H", "If-None-Match: *").is(http.StatusOK); !reflect.DeepEqual(again.verdict().Receipt, first.verdict().Receipt) {
		t.Errorf("the repeat got %s after %s", again.body, first.body)
	}
	g.put("app/a", id, "other").is(http.StatusUnprocessableEntity, `"outcome":"reused"`)
	if got := g.curl("/v1/objects/app/a").is(http.StatusOK); got.body != "one" || got.etag != first.etag {
		t.Errorf("it read %+v after %+v", got, first)
	}
	g.put("app/a", g.newID(), "two", "-H", "If-Match: "+first.etag).is(http.StatusOK, `"version":2`)
	for _, stale := range []string{"If-Match: " + first.etag, "If-Match: 1", `If-Match: "2` + first.etag[2:], "If-None-Match: *"} {
		g.put("app/a", g.newID(), "late", "-H", stale).is(http.StatusPreconditionFailed, `"outcome":"closed"`)
	}
	g.curl("/v1/objects/app/a?version=1").is(http.StatusOK, "one")

	id = g.newID()
	g.curl("/v1/lookup/app/a?id="+id).is(http.StatusServiceUnavailable, `"outcome":"unknown"`, `"code":"no_verdict"`)
	g.curl("/v1/resolve/app/a?id="+id, "-X", "POST").is(http.StatusConflict, `"reason":"resolved"`)
	g.put("app/a", id, "late").is(http.StatusConflict, `"outcome":"closed"`)
	g.put("other/a", g.newID(), "one").is(http.StatusForbidden, `"code":"denied"`)

	g.curl("/v1/objects/app/a", "-X", "DELETE", "-H", "Idempotency-Key: "+g.newID(), "-H", "If-Match: 1").is(http.StatusPreconditionFailed)
	g.curl("/v1/objects/app/a", "-X", "DELETE", "-H", "Idempotency-Key: "+g.newID()).is(http.StatusOK, `"deleted":true`)
	gone := g.curl("/v1/objects/app/a").is(http.StatusNotFound, `"code":"not_found"`)
	g.put("app/a", g.newID(), "four", "-H", "If-Match: "+gone.etag).is(http.StatusOK, `"version":4`)
	g.curl("/v1/history/app/a?from=2&limit=2").is(http.StatusOK, `"author":"billing"`, `"version":3`, `"more":true`)

	// A name is never tidied into another.
	want := map[string]string{"app/a": "four", "app/b/../a": "dots", "app//a": "slashes", "app/ü ?#%+": "escaped"}
	g.put("app/b/../a", g.newID(), "dots").is(http.StatusOK)
	g.put("app//a", g.newID(), "slashes").is(http.StatusOK)
	g.put(url.PathEscape("app/ü ?#%+"), g.newID(), "escaped").is(http.StatusOK)
	c.holds(want)
	g.curl("/v1/objects?prefix=app/&after=app/a&limit=2").is(http.StatusOK, "app/b/../a", "app/ü", `"more":false`)
	g.terminate()
	if _, err := os.Lstat(g.Socket); err == nil {
		t.Error("it left its socket behind")
	}
}

func TestGatewayRefusesBadRequestsAndCommitsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	g := c.admin().gateway(socketPath(t))
	id, large := g.newID(), "@"+file(t, make([]byte, ledgerlock.MaxContents+1))
	g.curl("/v1/objects/a", "-X", "PUT", "-d", "x").is(http.StatusBadRequest, "Idempotency-Key", "/v1/ids")
	g.put("a", "3b241101-e2bb-4255-8caf-4136c566a962", "x").is(http.StatusBadRequest, "/v1/ids")
	g.put("a", id, "").is(http.StatusBadRequest, "allow_empty")
	g.put("a", id, large).is(http.StatusRequestEntityTooLarge)
	g.put("a", id, large, "-H", "Transfer-Encoding: chunked").is(http.StatusRequestEntityTooLarge)
	g.put("a", id, "short", "-H", "Content-Length: 9", "--max-time", "1").is(0)
	// That caller has gone, which may cancel a wrong commit before it shows. This one stays for the answer.
	conn := must(net.DialUnix("unix", nil, &net.UnixAddr{Name: g.Socket}))
	defer conn.Close()
	must(fmt.Fprintf(conn, "PUT /v1/objects/a HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: %s\r\nContent-Length: 9\r\n\r\nshort", id))
	check(t, conn.CloseWrite())
	if answer := string(must(io.ReadAll(conn))); !strings.HasPrefix(answer, "HTTP/1.1 400") || !strings.Contains(answer, "reading the body") {
		t.Errorf("a body that was cut short got: %s", answer)
	}
	for _, header := range []string{
		"If-Match: *", "If-Match;", `If-Match: W/"0"`, `If-Match: "0", "1"`, "If-Match: 1-00", "If-None-Match: 1", "If-Unmodified-Since: now",
		"Content-Encoding: gzip", "Idempotency-Key: " + g.newID(),
	} {
		g.put("a", id, "x", "-H", header).is(http.StatusBadRequest, `"code":"invalid"`)
	}
	for _, object := range []string{"", "a?b", "a?expect=0", "%ff", strings.Repeat("x", 513)} {
		g.put(object, id, "x").is(http.StatusBadRequest, `"code":"invalid"`)
	}
	g.curl("/v1/objects/a", "-d", "x").is(http.StatusMethodNotAllowed)
	g.curl("/v1/objects/a?version=0").is(http.StatusBadRequest)
	g.curl("/objects/a").is(http.StatusNotFound, `"code":"no_route"`)
	c.holds(map[string]string{})

	g.put("a?allow_empty=true", id, "").is(http.StatusOK, `"version":1`)
	g.put("a", g.newID(), "@"+file(t, make([]byte, ledgerlock.MaxContents))).is(http.StatusOK, `"version":2`)
}

func TestGatewayGivesNoVerdictForAWriteOverItsQuota(t *testing.T) {
	t.Parallel()
	c, profile := start(t, local.Options{Nodes: 1, Shards: 1}), filepath.Join(t.TempDir(), "profile")
	c.admin().run(ok, "enroll", "billing", "--write", "app/", "--out", profile)
	c.admin().run(ok, "quota", "billing", "--live", "2MiB")
	g, data := newShell(t, profile).gateway(socketPath(t)), "@"+file(t, incompressible(900<<10))
	var last answer
	var object, id string
	for i := 0; i < 20 && last.status != http.StatusServiceUnavailable; i++ {
		object, id = fmt.Sprint("app/", i), g.newID()
		last = g.put(object, id, data)
	}
	last.is(http.StatusServiceUnavailable, `"code":"over_quota"`, `"outcome":"unknown"`)
	c.admin().run(ok, "quota", "billing", "--live", "unlimited")
	eventually(t, "the same request commits", func() bool { return g.put(object, id, data).status == http.StatusOK })
}

func TestGatewayThroughALostReplyAndARestart(t *testing.T) {
	t.Parallel()
	var trap local.Trap
	c := startBehind(t, &trap)
	sh, socket, data := c.admin(), socketPath(t), "@"+file(t, bait())
	g := sh.gateway(socket)
	id := g.newID()

	catch, answered := trap.LoseReply(), make(chan answer)
	go func() { answered <- g.put("a", id, data, "-H", "If-Match: 0", "--fail-with-body") }()
	await(t, "the node answers", catch.Answered)
	check(t, g.Signal(syscall.SIGTERM))
	(<-answered).is(http.StatusServiceUnavailable, `"outcome":"unknown"`, id)
	g.exits(ok)

	check(t, c.Kill("node-1"))
	trap.Heal()
	g = sh.gateway(socket, "--timeout", "500ms")
	g.put("a", id, data, "-H", "If-Match: 0").is(http.StatusServiceUnavailable, `"outcome":"unknown"`)
	check(t, g.Kill())
	g = c.admin().gateway(socket, "--timeout", "500ms") // This one has no intent, so it sends nothing, and knows no more for that.
	g.put("a", id, data, "-H", "If-Match: 0").is(http.StatusServiceUnavailable, `"outcome":"unknown"`)
	check(t, g.Kill())

	check(t, c.Restart("node-1"))
	for _, sh := range []shell{sh, c.admin()} {
		g = sh.gateway(socket, "--timeout", patience.String())
		g.put("a", id, data, "-H", "If-Match: 0").is(http.StatusOK, `"version":1`)
		g.terminate()
	}
	sh.run(ok, "log", "a", "--json").verdict("committed")
}

func TestGatewayFromPythonThroughALostReplyAndACrash(t *testing.T) {
	t.Parallel()
	var trap local.Trap
	c := startBehind(t, &trap)
	sh, socket, contents := c.admin(), socketPath(t), string(bait())
	g := sh.gateway(socket)

	catch := trap.LoseReply()
	python := c.admin().using("python3").with(contents).spawn("../examples/gateway/client.py", socket, "app/a b")
	await(t, "the node answers", catch.Answered)
	check(t, g.Kill())
	python.willSay("trying again")
	trap.Heal()
	sh.gateway(socket)
	if got, logged := python.exits(ok).verdict("committed"), sh.run(ok, "log", "app/a b", "--json").verdict("committed"); got.ID != logged.ID {
		t.Errorf("Python got %+v, and the log has %+v", got, logged)
	}
	c.holds(map[string]string{"app/a b": contents})
}

func TestGatewayKeepsOutOtherUsersAndWebPages(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh := c.admin()
	sh.wrapper = []string{"sh", "-c", `umask 0; exec "$0" "$@"`}
	bearer := func(g gateway) string { return "Authorization: Bearer " + strings.TrimSpace(textOf(g.TokenFile)) }
	g, onSocket := sh.gateway("127.0.0.1:0"), sh.gateway("unix:"+socketPath(t))
	for _, path := range []string{g.TokenFile, onSocket.Socket} {
		if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %o", path, mode)
		}
	}
	id, token := onSocket.newID(), bearer(g)
	g.put("a", id, "x").is(http.StatusUnauthorized)
	g.curl("/v1/objects").is(http.StatusUnauthorized)
	for _, wrong := range []string{"Authorization: Bearer", token[:len(token)-1], token + "x"} {
		g.put("a", id, "x", "-H", wrong).is(http.StatusUnauthorized)
	}
	for _, page := range []string{"Origin: https://pages.example", "Origin: null", "Sec-Fetch-Site: cross-site", "Host: pages.example", "Host: localhost.example"} {
		g.put("a", id, "x", "-H", token, "-H", page).is(http.StatusForbidden, `"code":"browser"`)
	}
	onSocket.put("a", id, "x", "-H", "Origin: null").is(http.StatusForbidden)
	c.holds(map[string]string{})

	// A second gateway takes neither the address nor the token of the first.
	sh.run(failed, "gateway", "--listen", strings.TrimPrefix(g.URL, "https://")).says("in use")
	sh.run(failed, "gateway", "--listen", onSocket.Socket).says("another program")
	g.put("a", id, "x", "-H", bearer(g)).is(http.StatusOK)
	g.terminate()
	sh.gateway("localhost:0").curl("/v1/objects", "-H", token).is(http.StatusUnauthorized)

	kept := filepath.Join(t.TempDir(), "token")
	token = bearer(sh.gateway("127.0.0.1:0", "--token-file", kept))
	sh.gateway("127.0.0.1:0", "--token-file", kept).curl("/v1/objects/a", "-H", token).is(http.StatusOK)
	check(t, os.Chmod(kept, 0o644))
	sh.run(failed, "gateway", "--listen", "127.0.0.1:0", "--token-file", kept).says("other users can read")
	sh.run(failed, "gateway", "--listen", "127.0.0.1:0", "--token-file", file(t, []byte("\n"))).says("one token")
	sh.run(failed, "gateway", "--listen", kept).says("not a socket")
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		sh.run(failed, "gateway", "--listen", address).says(fmt.Sprintf("%q is not a loopback address", address))
	}
}

package e2e

import (
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestWhoeverTakesAGatewaysPortGetsNoRequest(t *testing.T) {
	t.Parallel()
	c, files := start(t, local.Options{Nodes: 1}), t.TempDir()
	sh, flags := c.admin(), []string{"--token-file", filepath.Join(files, "token"), "--cert-file", filepath.Join(files, "gateway.pem")}
	g := sh.gateway("127.0.0.1:0", flags...)
	address, bearer, pinned := strings.TrimPrefix(g.URL, "https://"), "Authorization: Bearer "+strings.TrimSpace(textOf(g.TokenFile)), textOf(g.CertFile)
	plain := g
	plain.URL = "http://" + address
	plain.curl("/v1/ids", "-X", "POST", "-H", bearer).is(http.StatusBadRequest, "HTTPS")
	g.terminate()

	// The impostor runs a gateway of its own, to have a certificate of the same kind.
	other := c.admin()
	other.gateway("127.0.0.1:0").terminate()
	key := filepath.Join(other.state, "gateway-127.0.0.1.key")
	var requests atomic.Int64
	impostor := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) })}
	port := tls.NewListener(must(net.Listen("tcp", address)), &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(key, key))}})
	go func() { _ = impostor.Serve(port) }()
	g.put("a", sh.newID(), "x", "-H", bearer).is(0)
	python := c.admin().using("python3").with("contents")
	python.wrapper = []string{"env", "GATEWAY_CERT_FILE=" + g.CertFile, "GATEWAY_TOKEN_FILE=" + g.TokenFile}
	client := python.spawn("../examples/gateway/client.py", g.URL, "a").willSay("CERTIFICATE_VERIFY_FAILED")
	if check(t, impostor.Close()); requests.Load() > 0 {
		t.Fatal("the impostor got a request")
	}

	g = sh.gateway(address, flags...)
	client.exits(ok).verdict("committed")
	if textOf(g.CertFile) != pinned || strings.Contains(pinned, "PRIVATE") {
		t.Errorf("the certificate's file had %s, and now has %s", pinned, textOf(g.CertFile))
	}
}

func TestAGatewayRefusesAKeyOrCertificateThatItCannotTrust(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh := c.admin()
	first, second := sh.spawn("gateway", "--listen", "127.0.0.1:0"), sh.gateway("127.0.0.1:0")
	first.willSay(second.CertFile).terminate()
	second.curl("/v1/objects").is(http.StatusUnauthorized)
	second.terminate()

	refuses := func(cause string, flags ...string) {
		t.Helper()
		sh.run(failed, append([]string{"gateway", "--listen", "127.0.0.1:0"}, flags...)...).says(cause)
	}
	key := filepath.Join(sh.state, "gateway-127.0.0.1.key")
	for _, precious := range []string{c.Path("ca.pem"), c.Path("admin.toml"), key} {
		refuses("other than a gateway's certificate", "--cert-file", precious)
	}
	check(t, os.Chmod(second.CertFile, 0o666))
	refuses("other users can change")
	check(t, os.Chmod(key, 0o644))
	refuses("other users can read")
	check(t, os.Remove(key))
	check(t, os.WriteFile(key, []byte("damaged"), 0o600))
	refuses("is damaged")

	check(t, os.Remove(key))
	check(t, os.Chmod(second.CertFile, 0o644))
	const token = "saved-with-a-byte-order-mark"
	g := sh.gateway("127.0.0.1:0", "--token-file", file(t, []byte("\ufeff"+token+"\r\n")))
	g.curl("/v1/objects", "-H", "Authorization: Bearer "+token).is(http.StatusOK)
}

func TestGatewayAnswersConditionalReads(t *testing.T) {
	t.Parallel()
	g := start(t, local.Options{Nodes: 1}).admin().gateway(socketPath(t))
	get := func(path, header string, args ...string) answer {
		return g.curl("/v1/objects/"+path, append(args, "-H", header)...)
	}
	get("a", "If-None-Match: *").is(http.StatusNotFound)
	id := g.newID()
	one, two := g.put("a", id, "one").etag, g.put("a", g.newID(), "two").etag
	for _, has := range []string{two, "W/" + two, one + ", " + two, "*"} {
		if got := get("a", "If-None-Match: "+has).is(http.StatusNotModified); got.etag != two || got.body != "" {
			t.Errorf("for %s it got %+v", has, got)
		}
	}
	for _, has := range []string{one, "2", `"2` + one[2:], "nonsense"} {
		get("a", "If-None-Match: "+has).is(http.StatusOK, "two")
	}
	get("a?version=1", "If-None-Match: "+one).is(http.StatusNotModified)
	get("a?version=1", "If-None-Match: "+two).is(http.StatusOK, "one")
	get("a", "If-Match: "+two).is(http.StatusOK, "two")
	get("a", "If-Match: "+one).is(http.StatusPreconditionFailed, `"code":"head_moved"`)

	get("a", "Accept: */*", "--head").is(http.StatusOK, "Content-Length: 3", "Ledgerlock-Version: 2")
	get("a", "If-None-Match: "+two, "--head").is(http.StatusNotModified)
	g.curl("/v1/history/a", "--head").is(http.StatusOK)
	g.curl("/v1/resolve/a?id="+id, "--head").is(http.StatusMethodNotAllowed)

	gone := g.curl("/v1/objects/a", "-X", "DELETE", "-H", "Idempotency-Key: "+g.newID()).etag
	get("a", "If-None-Match: "+gone).is(http.StatusNotFound)
}

func TestGatewayClosesACreationWhoseIDIsKnownElsewhere(t *testing.T) {
	t.Parallel()
	g := start(t, local.Options{Nodes: 1}).admin().gateway(socketPath(t))
	id := g.put("a", g.newID(), "one").verdict().ID
	g.curl("/v1/resolve/b?id="+id, "-X", "POST").is(http.StatusBadRequest, "creation", `"outcome":"unknown"`)
	g.curl("/v1/resolve/b?creation=true&id="+id, "-X", "POST").is(http.StatusConflict)
}

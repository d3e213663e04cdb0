package e2e

import (
	"encoding/binary"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// hiddenHost stands for loopback. Only the proxies know that, so nothing reaches it without them.
const hiddenHost = "cluster.invalid"

func splice(caller net.Conn, host, port string, established func()) {
	defer caller.Close()
	if host != hiddenHost {
		return
	}
	node, err := net.Dial("tcp", net.JoinHostPort("127.0.0.1", port))
	if err != nil {
		return
	}
	defer node.Close()
	established()
	go func() {
		_, _ = io.Copy(node, caller)
		_ = node.Close()
	}()
	_, _ = io.Copy(caller, node)
}

func serveConnect(w http.ResponseWriter, r *http.Request) {
	r.Header.Set("Authorization", r.Header.Get("Proxy-Authorization"))
	if user, password, _ := r.BasicAuth(); r.Method != http.MethodConnect || user != "site" || password != "s3cret" {
		w.WriteHeader(http.StatusProxyAuthRequired)
		return
	}
	if caller, _, err := http.NewResponseController(w).Hijack(); err == nil {
		splice(caller, r.URL.Hostname(), r.URL.Port(), func() { _, _ = io.WriteString(caller, "HTTP/1.1 200 OK\r\n\r\n") })
	}
}

// serveSOCKS knows only requests for a host name, without a password.
func serveSOCKS(caller net.Conn) {
	read := func(n int) []byte {
		b := make([]byte, n)
		_, _ = io.ReadFull(caller, b)
		return b
	}
	read(int(read(2)[1]))
	_, _ = caller.Write([]byte{5, 0})
	host := string(read(int(read(5)[4])))
	port := strconv.Itoa(int(binary.BigEndian.Uint16(read(2))))
	splice(caller, host, port, func() { _, _ = caller.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}) })
}

func TestCommandsGoThroughTheProxyThatTheEnvironmentNames(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 1})
	direct := c.Path("admin.toml")
	hidden := filepath.Join(filepath.Dir(direct), "hidden.toml")
	check(t, os.WriteFile(hidden, []byte(strings.ReplaceAll(string(must(os.ReadFile(direct))), "127.0.0.1:", hiddenHost+":")), 0o600))

	plain, secure := httptest.NewServer(http.HandlerFunc(serveConnect)), httptest.NewTLSServer(http.HandlerFunc(serveConnect))
	defer plain.Close()
	defer secure.Close()
	roots := file(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}))
	socks := must(net.Listen("tcp", "127.0.0.1:0"))
	defer socks.Close()
	go func() {
		for caller, err := socks.Accept(); err == nil; caller, err = socks.Accept() {
			go serveSOCKS(caller)
		}
	}()
	with := func(profile string, variables ...string) shell {
		sh := newShell(t, profile)
		sh.wrapper = append([]string{"env", "HTTPS_PROXY=", "https_proxy=", "ALL_PROXY=", "all_proxy=", "NO_PROXY=", "no_proxy="}, variables...)
		return sh
	}

	through := "site:s3cret@" + plain.Listener.Addr().String()
	for _, variables := range [][]string{
		{"HTTPS_PROXY=http://" + through},
		{"https_proxy=" + through, "NO_PROXY=other.invalid"},
		{"HTTPS_PROXY=https://site:s3cret@" + secure.Listener.Addr().String(), "SSL_CERT_FILE=" + roots},
		{"ALL_PROXY=socks5://" + socks.Addr().String()},
	} {
		with(hidden, variables...).with("contents").run(ok, "commit", "config", "-")
	}
	admin := with(hidden, "HTTPS_PROXY="+through)
	admin.run(ok, "status")
	admin.run(ok, "enroll", "a1", "--write", "a1/", "--out", filepath.Join(t.TempDir(), "a1.toml"))
	with(direct).run(ok, "clients").says("a1")

	with(direct, "HTTPS_PROXY=http://[").run(ok, "get", "config")
	for proxy, complaint := range map[string]string{
		"http://site:s3cret-no-more@" + plain.Listener.Addr().String(): "407 Proxy Authentication Required",
		"http://site:s3cret@[": "is not a URL",
	} {
		if refused := with(hidden, "HTTPS_PROXY="+proxy).run(failed, "get", "config", "--timeout", "3s").says(complaint); refused.said("s3cret") {
			t.Errorf("the password is in the output: %s", refused)
		}
	}
}

package e2e

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// walled is a cluster whose advertised addresses let in only machines and staff. So an appliance has only its own uplink.
type walled struct {
	cluster
	inside []string // These are the addresses that the nodes listen on.
}

func startWalled(t *testing.T, options local.Options) (w walled) {
	options.Advertise = func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "node-") {
			return listen, nil
		}
		w.inside = append(w.inside, listen)
		return serveEach(t, func(client net.Conn) {
			header := make([]byte, 5)
			_, _ = io.ReadFull(client, header)
			hello := make([]byte, int(header[3])<<8|int(header[4]))
			if _, err := io.ReadFull(client, hello); err == nil && bytes.Contains(hello, []byte("ledgerlock-urgent")) {
				carry(client, append(header, hello...), listen, func() bool { return true })
			}
		}), nil
	}
	w.cluster = start(t, options)
	return w
}

// serveEach listens until the test ends, and returns its address.
func serveEach(t *testing.T, serve func(net.Conn)) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				defer client.Close()
				serve(client)
			}()
		}
	}()
	return listener.Addr().String()
}

// carry relays a connection. Once it finds the link down, it drops all that follows without a word, as a dead route does.
func carry(client net.Conn, first []byte, address string, isUp func() bool) {
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	pump := func(from io.Reader, to net.Conn) {
		defer to.Close()
		buffer := make([]byte, 16<<10)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			if !isUp() {
				_, _ = io.Copy(io.Discard, from)
			} else if _, err := to.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	go pump(node, client)
	pump(io.MultiReader(bytes.NewReader(first), client), node)
}

// uplink returns the address of an appliance's own link to the nth node. That is down while a file holds the word "down".
// With "closed" it lets no new connection through, and spares the old ones, as a firewall does.
func (w walled) uplink(settings string, n int) string {
	return serveEach(w.t, func(client net.Conn) {
		if !strings.Contains(textOf(settings), "closed") {
			carry(client, nil, w.inside[n%len(w.inside)], func() bool { return !strings.Contains(textOf(settings), "down") })
		}
	})
}

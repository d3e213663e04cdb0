package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
)

// TLS hides what a connection carries, so a trap goes by size.
const (
	trigger = 8 << 10 // more than a handshake and a few small requests
	// BaitSize is a size of contents whose commit springs a trap well before its last byte.
	BaitSize = 4 * trigger
	// proofSize is more than any reply without a proof, and less than any with one.
	proofSize = 160
)

// Trap is a client's network, which can catch one large request. From then until Heal, nothing else gets through.
// Its zero value passes everything.
type Trap struct {
	mu    sync.Mutex
	catch *Catch // nil unless the trap is set
}

// Catch is the request that a trap is set for.
type Catch struct {
	// Sprung is closed once the request is caught, and Answered once a node has sent a proof in reply.
	// The client never gets that reply.
	Sprung, Answered chan struct{}

	trap    *Trap
	holding bool
	sent    map[net.Conn]int // to each node, since the trap was set
	node    net.Conn         // nil until it is sprung
	held    bytes.Buffer
	replied int
}

// LoseReply sets the trap to deliver the request, and lose the reply.
func (t *Trap) LoseReply() *Catch { return t.set(false) }

// Hold sets the trap to keep the request in the network until Release, even if its client is gone.
func (t *Trap) Hold() *Catch { return t.set(true) }

func (t *Trap) set(holding bool) *Catch {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.catch = &Catch{Sprung: make(chan struct{}), Answered: make(chan struct{}), trap: t, holding: holding, sent: map[net.Conn]int{}}
	return t.catch
}

// Heal lets new connections through. The caught one stays dead.
func (t *Trap) Heal() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.catch = nil
}

// Release delivers a request that is held, and returns once its node has answered it.
func (c *Catch) Release(ctx context.Context) error {
	c.trap.mu.Lock()
	node, request := c.node, c.held.Bytes()
	c.holding = false
	c.trap.mu.Unlock()
	if node == nil {
		return errors.New("the trap has caught nothing")
	}
	if _, err := node.Write(request); err != nil {
		return err
	}
	select {
	case <-c.Answered:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the released request got no answer: %w", context.Cause(ctx))
	}
}

// Until returns a context that also ends at a moment, such as when a trap is sprung.
func Until(ctx context.Context, moment <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		select {
		case <-moment:
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// Dial connects to a node through the trap.
func (t *Trap) Dial(ctx context.Context, address string) (net.Conn, error) {
	node, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	go t.relay(far, node)
	return near, nil
}

// Serve carries the connections that a listener accepts to a node through the trap, until the listener is closed.
func (t *Trap) Serve(listener net.Listener, address string) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		if node, err := net.Dial("tcp", address); err == nil {
			go t.relay(client, node)
		} else {
			_ = client.Close()
		}
	}
}

func (t *Trap) relay(client, node net.Conn) {
	var caught *Catch // guarded by t.mu
	go func() {
		defer node.Close()
		defer client.Close()
		t.pump(node, client, func(reply []byte) (pass, alive bool) {
			if caught == nil {
				return true, true
			}
			if !caught.holding && caught.replied < proofSize {
				if caught.replied += len(reply); caught.replied >= proofSize {
					close(caught.Answered)
				}
			}
			return false, true
		})
	}()
	t.pump(client, node, func(request []byte) (pass, alive bool) {
		if c := t.catch; c != nil && caught == nil {
			if c.node != nil {
				return false, false
			}
			if c.sent[node] += len(request); c.sent[node] > trigger {
				caught, c.node = c, node
				close(c.Sprung)
			}
		}
		if caught != nil && caught.holding {
			caught.held.Write(request)
			return false, true
		}
		return true, true
	})
	if caught == nil {
		_ = node.Close()
	}
}

// pump copies the bytes that judge passes. It calls judge with t.mu held.
func (t *Trap) pump(from, to net.Conn, judge func([]byte) (pass, alive bool)) {
	buffer := make([]byte, 2*BaitSize) // takes the bait whole, so that a client that gives up has sent all of it
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		t.mu.Lock()
		pass, alive := judge(buffer[:n])
		t.mu.Unlock()
		if pass {
			_, err = to.Write(buffer[:n])
		}
		if err != nil || !alive {
			return
		}
	}
}

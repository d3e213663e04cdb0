package faults

import (
	"context"
	"io"
	"net"
	"sync"
)

// proxy carries the connections that one machine makes to another. TLS hides who is calling,
// so each ordered pair of machines has its own.
type proxy struct {
	link
	from, to string
	listener net.Listener

	routing sync.Mutex
	target  string
	callers map[net.Conn]bool
}

// newProxy listens on loopback until ctx ends.
func newProxy(ctx context.Context, from, to, target string) (*proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &proxy{from: from, to: to, listener: listener, target: target, callers: map[net.Conn]bool{}}
	context.AfterFunc(ctx, func() {
		_ = listener.Close()
		p.heal(true)
	})
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go p.carry(ctx, caller)
		}
	}()
	return p, nil
}

// redirect breaks the connections, and sends new ones to another address.
func (p *proxy) redirect(target string) {
	p.routing.Lock()
	defer p.routing.Unlock()
	if p.target == target {
		return
	}
	p.target = target
	for caller := range p.callers {
		_ = caller.Close()
	}
}

func (p *proxy) carry(ctx context.Context, caller net.Conn) {
	defer caller.Close()
	p.routing.Lock()
	target := p.target
	p.callers[caller] = true
	p.routing.Unlock()
	defer func() {
		p.routing.Lock()
		defer p.routing.Unlock()
		delete(p.callers, caller)
	}()
	// The caller is connected already, so a cut holds its first bytes, not its SYN.
	if _, ok := p.await(ctx.Done(), func(s linkState) bool { return !s.out.Cut && !s.back.Cut }); !ok {
		return
	}
	callee, err := p.dial(ctx, target)
	if err != nil {
		return
	}
	go func() {
		defer callee.Close()
		_, _ = io.Copy(callee, caller)
	}()
	_, _ = io.Copy(caller, callee)
}

package gateway

import (
	"net"
	"net/http"
)

// A request may wait in its socket for any time, as while the gateway is paused. If its caller has left meanwhile,
// it may have died and recovered since. This file finds that out at once, which net/http does only a moment later.

// callerListener lets a handler reach a request's socket, through the local address that net/http puts in its context.
type callerListener struct{ net.Listener }

type callerConn struct{ net.Conn }

type callerAddr struct {
	net.Addr
	conn net.Conn
}

func (l callerListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return callerConn{conn}, nil
}

func (c callerConn) LocalAddr() net.Addr { return callerAddr{c.Conn.LocalAddr(), c.Conn} }

func (r *request) callerHasLeft() bool {
	addr, ok := r.Context().Value(http.LocalAddrContextKey).(callerAddr)
	return r.Context().Err() != nil || ok && isClosedByPeer(addr.conn)
}

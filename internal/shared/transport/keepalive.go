package transport

import (
	"net"
	"time"
)

// keepAlive has the system end a client's connection once the other machine has vanished, even if nothing is being sent.
// A distant link may well be metered, so it is tested less often. A connection that is not plain TCP is left as it is.
func keepAlive(conn net.Conn, isDistant bool) {
	config := net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 3 * time.Second, Count: 3}
	if isDistant {
		config.Idle, config.Interval = 2*time.Minute, 10*time.Second
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(config) // If the system refuses, the client's pings remain.
	}
}

package transport

import "net"

// DiscardOnClose makes the closing of a dialed stream drop what the peer has not received yet. It is for a stream that is given up.
// The kernel would otherwise deliver those requests once a partition heals, long after they were answered elsewhere.
func DiscardOnClose(s Stream) {
	if stream, ok := s.(*tlsStream); ok {
		if conn, ok := stream.raw.Conn.(*net.TCPConn); ok {
			_ = conn.SetLinger(0) // It fails only if the connection has ended.
		}
	}
}

// Abandon is CloseWith for a connection whose peer is silent. The kernel sends nothing again.
func (c *Conn) Abandon(err error) {
	DiscardOnClose(c.stream)
	c.CloseWith(err)
}

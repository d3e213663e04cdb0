package transport

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"sync"
	"time"
)

// A client whose handshake waits in a node's queue can't tell that from a node that hangs. So the node sends it signs of life,
// at growing intervals. They travel on the connection itself, and so pass through any proxy or load balancer.
//
// A sign is the record that TLS 1.3 has every receiver drop during a handshake (RFC 8446, section 5). It is not authenticated,
// so all that it earns is the client's patience, for at most MaxDial. See journal/signs-of-life.md.

// signOfLife is a change_cipher_spec record.
var signOfLife = []byte{20, 3, 3, 0, 1, 1}

// waitingProtocol is offered by a client that wants signs. No listener picks it.
const waitingProtocol = "ledgerlock-waits"

// signGap is the time to the next sign, after so many. A handshake that waits less than the first gap costs no sign.
func signGap(signs int) time.Duration {
	gaps := [...]time.Duration{300 * time.Millisecond, 1500 * time.Millisecond, 4500 * time.Millisecond, 7500 * time.Millisecond}
	return gaps[min(signs, len(gaps)-1)]
}

type queuedKey struct{}

// WhileQueued returns a context for a dial. Fn is called at each sign of life, with the time after which the next is overdue.
func WhileQueued(ctx context.Context, fn func(patience time.Duration)) context.Context {
	return context.WithValue(ctx, queuedKey{}, fn)
}

// ReportQueued is how a Network passes a sign of life to whoever dials with ctx.
func ReportQueued(ctx context.Context, patience time.Duration) {
	if fn, ok := ctx.Value(queuedKey{}).(func(time.Duration)); ok {
		fn(patience)
	}
}

// A handshake that has had no answer after congestionCheck gets congestionPatience, if the network is to blame.
const congestionCheck, congestionPatience = 700 * time.Millisecond, 4 * time.Second

// excuseCongestion keeps a crowd that has filled the network from adding more handshakes to it.
// The system of a node that hangs still acknowledges at once, so that node is left as soon as ever.
func excuseCongestion(ctx context.Context, conn net.Conn) *time.Timer {
	return time.AfterFunc(congestionCheck, func() {
		if isCongested(conn) {
			ReportQueued(ctx, congestionPatience)
		}
	})
}

// sendSigns writes signs whenever one is due and wanted. None is written after stop has returned.
// Packets may be what a crowd is short of. So it writes as many at once as ask for the whole of the expected wait,
// and if that is long it begins at once, which lets the first carry TCP's acknowledgement.
func sendSigns(conn net.Conn, expectedWait func(now time.Time) time.Duration, wanted func() bool) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer // This is nil once it is stopped.
	signs, first := 0, signGap(0)
	if expectedWait(time.Now()) > first {
		first = 0
	}
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(first, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer == nil {
			return
		}
		if wanted() {
			n := 1
			for wait := expectedWait(time.Now()); signGap(signs+n) < min(wait, signGap(signs+n+1)); {
				n++
			}
			_, _ = conn.Write(bytes.Repeat(signOfLife, n)) // The handshake reports a broken connection.
			signs += n
		}
		timer.Reset(signGap(signs))
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

// handshakeConn is the connection under TLS until the handshake has ended.
type handshakeConn struct {
	net.Conn
	turn turn
	// onSign is set while a dialer has received nothing but signs of life, of which signBytes counts the bytes.
	onSign    func(patience time.Duration)
	signBytes int
	// speaksFirst says that this end will write before it waits for the other. The end of its handshake then shares that packet.
	speaksFirst bool
	unsent      []byte
}

func (c *handshakeConn) Read(p []byte) (n int, err error) {
	c.turn.pause()
	defer c.turn.resume()
	for err = c.flush(); n == 0 && err == nil; {
		n, err = c.Conn.Read(p)
		n = copy(p, c.skipSigns(p[:n]))
	}
	return n, err
}

// skipSigns returns what follows the signs. The package crypto/tls would drop only a few by itself.
func (c *handshakeConn) skipSigns(data []byte) []byte {
	for c.onSign != nil && len(data) > 0 {
		rest := signOfLife[c.signBytes%len(signOfLife):]
		n := min(len(rest), len(data))
		if !bytes.Equal(data[:n], rest[:n]) {
			c.onSign = nil
			break
		}
		if data, c.signBytes = data[n:], c.signBytes+n; n == len(rest) {
			c.onSign(signGap(c.signBytes/len(signOfLife)) * 5 / 3)
		}
	}
	return data
}

func (c *handshakeConn) Write(p []byte) (int, error) {
	c.unsent = append(c.unsent, p...)
	return len(p), nil
}

func (c *handshakeConn) flush() (err error) {
	if len(c.unsent) > 0 {
		_, err = c.Conn.Write(c.unsent)
		c.unsent = nil
	}
	return err
}

// shakeHands runs a stream's handshake over c, and leaves the stream on the connection under that.
func (s *tlsStream) shakeHands(ctx context.Context, c *handshakeConn) error {
	s.raw.Conn = c
	err := ctx.Err()
	if err == nil {
		err = s.HandshakeContext(ctx)
	}
	if c.turn.end(); err != nil || !c.speaksFirst {
		err = cmp.Or(err, c.flush())
	}
	if err == nil {
		s.raw.Conn, s.raw.unsent = c.Conn, c.unsent
	}
	return err
}

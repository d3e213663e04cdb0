package faults

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// pair connects through a link, and returns both ends.
func pair(t *testing.T, l *link) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = l.dial(t.Context(), listener.Addr().String()); err == nil {
		far, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(near.Close(), far.Close()) })
	return near, far
}

func send(t *testing.T, c net.Conn, text string) {
	if _, err := io.WriteString(c, text); err != nil {
		t.Fatal(err)
	}
}

func TestCutHoldsOneDirectionPastTheSendersDeath(t *testing.T) {
	var l link
	near, far := pair(t, &l)
	l.set(weather{Cut: true}, weather{})
	send(t, near, "held")
	send(t, far, "!")
	if _, err := near.Read(make([]byte, 1)); err != nil {
		t.Fatalf("the other direction: %v", err)
	}
	_ = errors.Join(near.Close(), far.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if n, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%d bytes crossed the cut: %v", n, err)
	}
	l.heal(false)
	_ = far.SetReadDeadline(time.Time{})
	if got, err := io.ReadAll(far); string(got) != "held" {
		t.Errorf("after the heal: %q, %v", got, err)
	}
}

func TestSeveredConnectionStaysDead(t *testing.T) {
	var l link
	near, far := pair(t, &l)
	l.heal(true)
	send(t, near, "lost")
	send(t, far, "lost")
	time.AfterFunc(50*time.Millisecond, func() { _ = near.Close() })
	for _, end := range []net.Conn{near, far} {
		if got, _ := io.ReadAll(end); len(got) > 0 {
			t.Errorf("%q crossed a dead connection", got)
		}
	}
	near, far = pair(t, &l)
	send(t, near, "!")
	if _, err := far.Read(make([]byte, 1)); err != nil {
		t.Errorf("a new connection: %v", err)
	}
}

func TestAFlowSuffersItsLinksWeatherAndOutlivesAnEra(t *testing.T) {
	var l link
	far := must.Get(net.ListenPacket("udp", "127.0.0.1:0"))
	near := must.Get(l.dialUDP(t.Context(), far.LocalAddr().String()))
	t.Cleanup(func() { _ = errors.Join(near.Close(), far.Close()) })
	l.set(weather{Cut: true}, weather{})
	for range 100 {
		send(t, near, "lost")
	}
	l.heal(true)

	const delay = 30 * time.Millisecond
	l.set(weather{Delay: delay}, weather{Delay: delay})
	began, buffer := time.Now(), make([]byte, 10)
	send(t, near, "echo")
	n, from, err := far.ReadFrom(buffer)
	must.Do(err)
	must.Get(far.WriteTo(buffer[:n], from))
	must.Equal(t, string(buffer[:must.Get(near.Read(buffer))]), "echo")
	must.Equal(t, time.Since(began) >= 2*delay, true)
}

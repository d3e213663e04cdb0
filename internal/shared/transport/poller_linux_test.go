package transport

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// polledPairs returns both ends of some connections, whose accepted ends share a poller.
func polledPairs(t *testing.T, n int) (poller Poller, dialed []*tlsStream, polled []*epollSocket) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	l := must.Get(holder(issuer, pki.Node).Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))).(*tlsListener)
	t.Cleanup(func() { _ = l.Close() })
	accepted := make(chan Stream)
	go func() { _ = l.Serve(func(s Stream) { accepted <- s }) }()
	poller = must.Get(NewSystemPoller(host.Real, host.Real.NewSignal()))
	t.Cleanup(poller.Close)
	for token := range n {
		stream := must.Get(holder(issuer, pki.Client).Dial(t.Context(), l.Addr().String(), pki.Node, time.Minute))
		socket := must.Get(poller.Add(<-accepted, uint32(token)))
		t.Cleanup(func() { socket.Close(); _ = stream.Close() })
		dialed, polled = append(dialed, stream.(*tlsStream)), append(polled, socket.(*epollSocket))
	}
	return poller, dialed, polled
}

// records encrypts a stream's next bytes, as a short record and long ones, without sending them.
func records(s *tlsStream, plain []byte) []byte {
	var wire bytes.Buffer
	s.raw.polled = &wire
	must.Get(s.Conn.Write(plain[:10]))
	must.Get(s.Conn.Write(plain[10:]))
	s.raw.polled = nil
	return wire.Bytes()
}

func TestSocketsThatShareABufferKeepTheirOwnIncompleteRecords(t *testing.T) {
	poller, dialed, polled := polledPairs(t, 2)
	buffer := make([]byte, 64<<10+ReadSlack)
	for _, c := range []struct{ size, piece int }{{50, 1}, {50, 33}, {40000, 1400}, {40000, 16406}, {40000, 50000}} {
		var sent, got [2][]byte
		var pieces [2][][]byte
		for i := range sent {
			sent[i] = make([]byte, c.size)
			rand.Read(sent[i])
			pieces[i] = slices.Collect(slices.Chunk(records(dialed[i], sent[i]), c.piece))
		}
		read := func() {
			for _, e := range poller.Await(make([]Event, 0, 2), time.Second) {
				got[e.Token] = append(got[e.Token], buffer[:must.Get(polled[e.Token].Read(buffer))]...)
			}
		}
		for step := range pieces[0] {
			for i := range pieces {
				must.Get(dialed[i].raw.Write(pieces[i][step]))
				read()
			}
		}
		for end := time.Now().Add(time.Minute); len(got[0])+len(got[1]) < 2*c.size && time.Now().Before(end); {
			read()
		}
		for i := range sent {
			must.Equal(t, bytes.Equal(got[i], sent[i]), true)
			must.Equal(t, polled[i].record.Cap(), 0)
		}
	}
}

func TestTheFootprintHasBothCiphers(t *testing.T) {
	_, _, polled := polledPairs(t, 1)
	footprint := polled[0].Footprint()
	must.Equal(t, slices.Contains(append(footprint.Reading[:], footprint.Writing[:]...), host.Region{}), false)
	must.Equal(t, footprint.Reading != footprint.Writing, true)
}

func TestAnAcceptedConnectionKeepsNoFieldOfItsHandshake(t *testing.T) {
	_, _, polled := polledPairs(t, 1)
	for _, name := range handshakeOnly {
		must.Equal(t, reflect.ValueOf(polled[0].conn).Elem().FieldByName(name).IsZero(), true)
	}
}

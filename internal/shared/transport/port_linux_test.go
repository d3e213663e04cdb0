package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// openPorts returns a listener's ports, and the number that they share.
func openPorts(t *testing.T, listen string, n int) (ports []Port, number string) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	l, err := holder(issuer, pki.Node).Listen(listen, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Skipf("this machine can't listen on %s: %v", listen, err)
	}
	t.Cleanup(func() { _ = l.Close() })
	if ports, err = l.OpenPorts(n); errors.Is(err, unix.EADDRINUSE) { // The system has chosen a number that was free only for TCP.
		return openPorts(t, listen, n)
	}
	must.Do(err)
	for _, p := range ports {
		t.Cleanup(p.Close)
	}
	_, number, _ = net.SplitHostPort(l.(*tlsListener).Addr().String())
	return ports, number
}

func dialFlow(t *testing.T, address string) Flow {
	f := must.Get(DialFlow(t.Context(), TLS{UDP: DialUDPAsClient}, address))
	t.Cleanup(func() { _ = f.Close() })
	return f
}

// A flow takes only what comes from the address that it asked, so an echo shows that the port has answered from there.
func TestPortsAnswerEachFlowFromTheAddressThatItAsked(t *testing.T) {
	for _, c := range [][2]string{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.9"}, {":0", "::1"}, {"[::1]:0", "::1"}} {
		for _, newPoller := range []NewPoller{NewSystemPoller, NewGoroutinePoller} {
			t.Run(c[0]+" asked at "+c[1], func(t *testing.T) {
				if l, err := net.Listen("tcp", net.JoinHostPort(c[1], "0")); err != nil || l.Close() != nil {
					t.Skipf("this machine lacks %s", c[1])
				}
				ports, number := openPorts(t, c[0], 3)
				wake := host.Real.NewSignal()
				poller := must.Get(newPoller(host.Real, wake))
				t.Cleanup(poller.Close)
				for i, p := range ports {
					must.Do(poller.AddPort(p, uint32(i)))
				}
				const flows, each = 40, 5
				var dialed []Flow
				for i := range flows {
					f := dialFlow(t, net.JoinHostPort(c[1], number))
					for range each {
						must.Do(f.Send(bytes.Repeat([]byte{byte(i)}, f.Largest()-i)))
					}
					dialed = append(dialed, f)
				}
				reached := map[Source]uint32{}
				for echoed := 0; echoed < flows*each; {
					poller.Arm()
					must.Equal(t, wake.Wait(t.Context(), time.Minute), true)
					for _, e := range poller.Poll(make([]Event, 0, 64)) {
						p := ports[e.Token]
						for _, d := range p.Receive() {
							if first, known := reached[d.From]; known {
								must.Equal(t, e.Token, first)
							}
							reached[d.From] = e.Token
							p.Send(append(p.Buffer(), d.Payload...), d.From)
							echoed++
						}
						p.Flush()
					}
				}
				for i, f := range dialed {
					buffer := make([]byte, MaxDatagram)
					for range each {
						must.Equal(t, string(buffer[:must.Get(f.Receive(buffer))]), string(bytes.Repeat([]byte{byte(i)}, f.Largest()-i)))
					}
				}
			})
		}
	}
}

func TestAPortCountsWhatItHadNoRoomForAndEmptiesWhatIsTooLong(t *testing.T) {
	ports, number := openPorts(t, "127.0.0.1:0", 1)
	f, p := dialFlow(t, "127.0.0.1:"+number), ports[0]
	must.Do(f.Send(make([]byte, MaxDatagram+1)))
	must.Equal(t, p.Await(), true)
	must.Equal(t, len(p.Receive()[0].Payload), 0)
	for sent := 0; p.Dropped() == 0; sent++ {
		must.Equal(t, sent < 100_000, true)
		must.Do(f.Send(make([]byte, MaxDatagram)))
	}
	received := p.Receive()
	must.Equal(t, len(received), PortBatch)
	must.Equal(t, received[PortBatch-1].Waited > 0, true)
}

func TestAFlowHearsThatNobodyListensAndStaysUsable(t *testing.T) {
	ports, number := openPorts(t, "127.0.0.1:0", 1)
	f := dialFlow(t, "127.0.0.1:"+number)
	ports[0].Close()
	for range 2 {
		must.Do(f.Send([]byte("anybody")))
		_, err := f.Receive(make([]byte, 1))
		must.Equal(t, errors.Is(err, ErrUnreachable), true)
	}
	must.Do(f.Close())
	_, err := f.Receive(make([]byte, 1))
	must.Equal(t, errors.Is(err, net.ErrClosed), true)
	must.Equal(t, errors.Is(f.Send(nil), net.ErrClosed), true)
}

func TestThereAreNoDatagramsPastAProxyOrWithoutAWayToDialThem(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy.invalid:3128")
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "")
	for _, network := range []Network{TLS{UDP: DialUDPAsClient}, TLS{}, Applicant{}} {
		_, err := DialFlow(t.Context(), network, "node.invalid:7100")
		must.Equal(t, errors.Is(err, ErrNoDatagrams), true)
	}
}

func TestBothEndsExportSecretsThatNoOtherStreamHas(t *testing.T) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	l := must.Get(holder(issuer, pki.Node).Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))).(*tlsListener)
	t.Cleanup(func() { _ = l.Close() })
	accepted, secrets := make(chan Stream), map[string]bool{}
	go func() { _ = l.Serve(func(s Stream) { accepted <- s }) }()
	client := holder(issuer, pki.Client)
	for range 2 {
		dialed := must.Get(client.Dial(t.Context(), l.Addr().String(), pki.Node, time.Minute))
		ends := []Stream{dialed, <-accepted}
		for _, context := range []string{"one", "two"} {
			secret := must.Get(ExporterOf(ends[0])("EXPERIMENTAL", []byte(context), 64))
			must.Equal(t, string(must.Get(ExporterOf(ends[1])("EXPERIMENTAL", []byte(context), 64))), string(secret))
			secrets[string(secret)] = true
		}
	}
	must.Equal(t, len(secrets), 4)
}

func TestPartsThatAreSentTogetherAreReceivedOneByOne(t *testing.T) {
	for name, noChecksums := range map[string]int{"joined": 0, "the system refuses to join them": 1} {
		t.Run(name, func(t *testing.T) {
			ports, number := openPorts(t, "127.0.0.1:0", 1)
			f, p := dialFlow(t, "127.0.0.1:"+number), ports[0]
			must.Do(must.Get(f.(*udpFlow).conn.(*net.UDPConn).SyscallConn()).Control(func(fd uintptr) {
				must.Do(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, noChecksums))
			}))
			for _, size := range []int{1, SafeDatagram, SafeDatagram + 1, 2 * SafeDatagram, 4*SafeDatagram - 1, maxJoined} {
				sent := make([]byte, size)
				rand.Read(sent)
				must.Do(SendParts(f, sent))
				for len(sent) > 0 {
					must.Equal(t, p.Await(), true)
					for _, d := range p.Receive() {
						want := sent[:min(len(sent), SafeDatagram)]
						must.Equal(t, string(d.Payload), string(want))
						sent = sent[len(want):]
					}
				}
			}
		})
	}
}

package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheSystemTellsAVanishedPeerFromOneThatIsIdleOrReadsNothing(t *testing.T) {
	const silence = 50 * time.Millisecond
	for name, test := range map[string]struct {
		vanishes bool
		size     int
		want     Delivery
	}{"idle": {false, 1, Delivered}, "vanished": {true, 1, Stalled}, "with full buffers": {false, 64 << 20, Moving}} {
		t.Run(name, func(t *testing.T) {
			listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
			defer listener.Close()
			client := must.Get(net.Dial("tcp", listener.Addr().String()))
			defer client.Close()
			accepted := must.Get(listener.Accept())
			defer accepted.Close()
			if test.vanishes {
				dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
				control(client, func(fd int) { must.Do(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)) })
			}
			must.Do(accepted.SetWriteDeadline(time.Now().Add(time.Second)))
			_, _ = accepted.Write(make([]byte, test.size)) // A large one never ends.
			time.Sleep(10 * silence)
			must.Equal(t, deliveryOn(accepted, silence), test.want)
			if !test.vanishes {
				must.Get(client.Write([]byte{1}))
				must.Get(accepted.Read([]byte{0}))
				must.Equal(t, deliveryOn(accepted, time.Minute), Moving)
			}
		})
	}
}

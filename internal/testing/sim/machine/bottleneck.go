package machine

import (
	"cmp"
	"context"
	"time"
)

// handshakePackets is about what a dial takes, with TLS's handshake and the acknowledgements.
const handshakePackets = 20

// Bottleneck is a network that some machines share. It passes so many packets a second, of any size and in either direction.
type Bottleneck struct {
	PacketsPerSecond int
	// Queue is the longest that a packet may wait. Any further one is lost.
	Queue time.Duration

	emptyAt time.Duration
}

// pass queues some packets, and returns how long they take to get through. The receiver may be nil.
func (b *Bottleneck) pass(packets int, now time.Duration) (wait time.Duration, lost bool) {
	if b == nil {
		return 0, false
	}
	if b.emptyAt-now > b.Queue {
		return 0, true
	}
	b.emptyAt = max(b.emptyAt, now) + time.Duration(packets)*time.Second/time.Duration(b.PacketsPerSecond)
	return b.emptyAt - now, false
}

// carry is pass for a connection's bytes. Those that are lost come later and take no room, which is kinder than a real network.
func (b *Bottleneck) carry(packets int, now time.Duration) time.Duration {
	if wait, lost := b.pass(packets, now); !lost {
		return wait
	}
	return 2*b.Queue + retransmission
}

// between returns the bottleneck that lies between two machines, or nil.
func between(a, b *Machine) *Bottleneck {
	if a.Uplink == b.Uplink {
		return nil
	}
	return cmp.Or(a.Uplink, b.Uplink)
}

// passBottleneck reports whether a dial's SYN and handshake have got through by its end.
func (p *Process) passBottleneck(ctx context.Context, l *listener, end time.Duration) bool {
	w, b := p.world, between(p.Machine, l.process.Machine)
	if b == nil {
		return true
	}
	await := func(d time.Duration) bool {
		w.wait(ctx, max(0, min(d, end-w.now)))
		return ctx.Err() == nil && w.now < end && !l.closed && !l.process.dead
	}
	wait, lost := b.pass(2, w.now)
	if lost || !await(wait) || p.Machine.Reached != nil && !p.Machine.Reached(ctx) {
		return false
	}
	for pause := retransmission; await(0); pause *= 2 {
		if wait, lost = b.pass(handshakePackets-2, w.now); !lost {
			return await(wait)
		}
		await(b.Queue + pause)
	}
	return false
}

package machine

import "slices"

const (
	// fullPacket is the size of the packets that a long write is sent in.
	fullPacket = 9000
	// handshake is the size of the largest packet of a TLS handshake.
	handshake = 1500
)

// filter drops some of the packets from one machine to another. As with TCP, all that follows a lost packet waits for it.
type filter struct {
	from, to *Machine
	// These say what it drops: all of the connections that from has dialed, its new dials, and packets of more bytes than a size.
	dialed, dials bool
	largerThan    int
}

func (w *World) addFilter(f *filter) (heal func()) {
	w.filters = append(w.filters, f)
	return func() {
		w.filters = slices.DeleteFunc(w.filters, func(other *filter) bool { return other == f })
		for _, pipe := range w.Pipes() {
			pipe.advance()
		}
	}
}

// BlockPort is a firewall rule that drops what one machine sends to the port of another. Connections in the other direction work.
func (w *World) BlockPort(from, to *Machine) (heal func()) {
	return w.addFilter(&filter{from: from, to: to, dialed: true, dials: true, largerThan: fullPacket})
}

// BlockDials is BlockPort for a firewall that lets established connections be.
func (w *World) BlockDials(from, to *Machine) (heal func()) {
	return w.addFilter(&filter{from: from, to: to, dials: true, largerThan: fullPacket})
}

// DropLarge drops the packets of more than size bytes that one machine sends to another, as a path with a lower MTU does
// if nobody is told. Below 1,500 bytes no handshake gets through.
func (w *World) DropLarge(from, to *Machine, size int) (heal func()) {
	return w.addFilter(&filter{from: from, to: to, largerThan: size})
}

func (w *World) dropsDial(from, to *Machine) bool {
	return slices.ContainsFunc(w.filters, func(f *filter) bool {
		out, back := f.from == from && f.to == to, f.from == to && f.to == from
		return out && f.dials || (out || back) && f.largerThan < handshake
	})
}

func (w *World) dropsBytes(p *Pipe, size int) bool {
	return slices.ContainsFunc(w.filters, func(f *filter) bool {
		return f.from == p.From.Machine && f.to == p.To.Machine && (f.dialed && p.Dialed || min(size, fullPacket) > f.largerThan)
	})
}

package transport

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A Poller lets one event loop serve many streams without ever waiting for one of them. It is a driver, and holds no policy.
// Only that loop may call a Poller or its Sockets.
type Poller interface {
	// Add takes over the reading and writing of a stream. Closing the stream still ends the socket, from any goroutine.
	// The new socket may have bytes to read that no event announces.
	Add(stream Stream, token uint32) (Socket, error)
	// AddPort has polls report a port, perhaps more than once each, for as long as datagrams wait in it.
	AddPort(port Port, token uint32) error
	// Poll appends events, up to the slice's capacity. A socket has one if it can be read and is not paused,
	// if its unsent bytes can move on, or if it has failed.
	Poll(events []Event) []Event
	// Unread is Poll, but later polls still report the same events.
	Unread(events []Event) []Event
	// Await is Poll for a loop that has little else to wait for. If nothing is ready, it may hold its thread for up to a time-out,
	// deaf to its signal. That is far cheaper than Arm and a sleep, in which Go's scheduler wakes several threads.
	Await(events []Event, timeout time.Duration) []Event
	// Arm has the loop's signal notified once Poll has something to report. It may be notified without cause.
	Arm()
	// Close releases the poller, after its sockets.
	Close()
}

// NewPoller makes a poller that notifies a signal.
type NewPoller func(rt host.Runtime, wake host.Signal) (Poller, error)

// Event says that a socket needs attention.
type Event struct {
	Token  uint32
	Failed bool // Nothing more can be written, though bytes may be left to read.
}

// Socket is a stream whose calls never wait.
type Socket interface {
	// Read returns what has arrived, which may be nothing. It takes up to len(p)-ReadSlack bytes from the network.
	Read(p []byte) (int, error)
	// Write takes all of p, and sends what the network accepts. It returns how many bytes are still unsent,
	// of this call and earlier ones. An empty p only sends those on.
	Write(p []byte) (unsent int, err error)
	// WithinRecord reports whether bytes have arrived that Read can't deliver until more follow.
	WithinRecord() bool
	// Footprint says what memory its calls touch. It is slow, so the caller keeps the result.
	Footprint() Footprint
	// Pause stops or resumes the events for bytes that arrive.
	Pause(paused bool)
	// Close ends the connection, and drops what is unsent.
	Close()
}

// ReadSlack is the room that a Read needs beyond what it asks for. A few new bytes may complete a whole TLS record,
// and a socket keeps back nothing that it could deliver.
const ReadSlack = 64 << 10

package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
)

// A request may wait in a socket for any time, as behind another request, or while the gateway is paused. Its caller may have
// reconciled the object meanwhile. So a write is made only if one of two facts shows that it was sent after the object's last Open:
//   - No connection was waiting to be accepted at some time after that Open, and the request's connection came later.
//   - This gateway made the request's ID after that Open.
//
// The gateway learns of an Open from the state directory, or else from the shard, which turns the write back.
// Any other write is answered as unknown. A caller that still wants it sends it again, on a new connection.

// maxAccepted bounds the connections that wait in the gateway. It is above the usual size of a backlog.
const maxAccepted = 8192

// maxRecentIDs is how many of its latest IDs a gateway remembers at least.
const maxRecentIDs = 4096

// socketListener is a TCP or Unix listener.
type socketListener interface {
	net.Listener
	syscall.Conn
	SetDeadline(time.Time) error
}

// opensListener notes which Opens came before each connection.
type opensListener struct {
	socketListener
	opens  *intent.OpensWatcher
	before intent.OpenCount // Every connection that has yet to be accepted was made after so many Opens.

	accepted []opensConn // These wait to be served, oldest first.
}

// opensConn gives that count to a handler, through the local address that net/http puts in its context.
type opensConn struct {
	net.Conn
	before intent.OpenCount
}

type opensAddr struct {
	net.Addr
	before intent.OpenCount
}

// listenAfterOpens counts the Opens before anybody can connect.
func listenAfterOpens(state *intent.Directory, listen func() (net.Listener, error)) (net.Listener, error) {
	opens := state.WatchOpens()
	before := opens.Look(context.Background())
	opens.Confirm()
	listener, err := listen()
	if err != nil {
		opens.Close()
		return nil, err
	}
	return &opensListener{socketListener: listener.(socketListener), opens: opens, before: before}, nil
}

func (l *opensListener) Accept() (net.Conn, error) {
	for {
		count := l.opens.Look(context.Background())
		_ = l.SetDeadline(time.Now().Add(intent.WatcherPoll)) // Accept reports a listener that has been closed.
		if l.passOpens(count); len(l.accepted) > 0 {
			next := l.accepted[0]
			l.accepted = l.accepted[1:]
			return next, nil
		}
		if conn, err := l.socketListener.Accept(); err == nil {
			return opensConn{conn, l.before}, nil
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
	}
}

// passOpens takes the connections that may be older than some Opens out of the backlog, which may never become empty by itself.
func (l *opensListener) passOpens(count intent.OpenCount) {
	for count != l.before && hasBacklog(l) {
		if len(l.accepted) >= maxAccepted {
			return
		}
		conn, err := l.socketListener.Accept()
		if err != nil { // The next Accept meets the error again, if it lasts.
			return
		}
		l.accepted = append(l.accepted, opensConn{conn, l.before})
	}
	l.before = count
	l.opens.Confirm()
}

func (l *opensListener) Close() error {
	l.opens.Close()
	return l.socketListener.Close()
}

func (c opensConn) LocalAddr() net.Addr { return opensAddr{c.Conn.LocalAddr(), c.before} }

// recentIDs has the count of Opens that came before each of the gateway's latest IDs.
type recentIDs struct {
	mu           sync.Mutex
	newer, older map[ledgerlock.ID]intent.OpenCount
}

func (r *recentIDs) add(id ledgerlock.ID, before intent.OpenCount) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer == nil || len(r.newer) == maxRecentIDs {
		r.newer, r.older = map[ledgerlock.ID]intent.OpenCount{}, r.newer
	}
	r.newer[id] = before
}

// opensBefore returns how many Opens are known to have come before a write was sent.
func (g *gateway) opensBefore(r *request, id ledgerlock.ID) intent.OpenCount {
	addr, _ := r.Context().Value(http.LocalAddrContextKey).(opensAddr)
	g.ids.mu.Lock()
	defer g.ids.mu.Unlock()
	return max(addr.before, g.ids.newer[id], g.ids.older[id])
}

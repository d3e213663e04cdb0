package ledgerlock

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Client speaks to one cluster as one identity. It is safe for concurrent use, and sends nothing while idle.
type Client struct {
	rt       host.Runtime
	cluster  pki.ClusterID
	identity pki.Identity // Its role and name never change.
	// These are the profile's credentials as they were loaded, and the newest identity whose rights the connections have.
	credentials *pki.Credentials
	rights      atomic.Pointer[pki.Identity]

	verifier *proof.Verifier
	pool     *link.Pool
	renewer  *renewal.Renewer // This is nil unless the client renews its certificate.
	state    *intent.Directory
	intents  IntentStore
	ids      idClock

	uncompressed bool // No write compresses its contents.
	plainReads   bool // No read takes compressed contents.

	sharesState bool                       // The directory is another client's to close.
	deletesOnce bool                       // A Delete follows only a version with contents.
	told        func(object string) uint32 // This is nil unless setup.Client.Told is set.
}

// New returns a client. It connects, and opens its state directory, when a call first needs them.
func New(p *Profile, opts ...Option) (*Client, error) {
	if p == nil || p.Credentials == nil || len(p.Addresses) == 0 {
		return nil, errors.New("the profile needs credentials and at least one address")
	}
	s, credentials := settings(opts), p.Credentials
	renewing := prepareRenewal(p, s)
	first := credentials
	if renewing != nil {
		credentials = renewing.Profile.Credentials
		first = credentials.Current()
	}
	ca := first.CA
	verifier := clientsVerifier(ca, s.Isolated)
	if s.Network == nil {
		s.Network = transport.TLS{Credentials: leading(verifier, credentials), DialFunc: link.Reporting(s.Dial), Isolated: s.Isolated, SpeaksFirst: true, Sessions: new(transport.Sessions)}
	}
	c := &Client{rt: s.Runtime, cluster: ca.Cluster, identity: first.Identity, verifier: verifier, intents: s.Intents}
	c.deletesOnce = s.DeletesOnce
	c.credentials, c.told = credentials, s.Told
	c.uncompressed, c.plainReads = s.Uncompressed, s.PlainReads
	c.rights.Store(&c.identity)
	c.pool = link.New(c.rt, s.Network, p.Addresses, c.verifier)
	if s.Place == nil && s.Runtime == host.Real {
		s.Place = link.Here()
	}
	c.pool.RunsAt(s.Place)
	c.pool.WatchesAs(s.Agent)
	if renewing != nil {
		renewing.Pool = c.pool
		c.renewer = renewal.New(*renewing)
		c.pool.RenewWith(c.renewer)
	}
	if s.EagerMoves {
		c.pool.MoveEagerly()
	}
	if c.state, c.sharesState = s.SharedState, s.SharedState != nil; !c.sharesState {
		c.state = intent.New(c.rt, c.cluster, stateOpener(stateDirOf(credentials, s)))
	}
	if s.OnState != nil {
		s.OnState(c.state)
	}
	if s.OnPool != nil {
		s.OnPool(c.pool, c.verifier)
	}
	if s.OnMarkers != nil {
		s.OnMarkers(c.fleetCalls().MarkerContents)
	}
	if !c.sharesState || !s.Isolated {
		c.pool.Remember(c.state)
	}
	if s.Home != nil {
		c.pool.RememberHome(s.Home)
	} else if !c.sharesState {
		c.pool.RememberHome(c.state)
	}
	c.pool.RememberProofs(c.state.LatestProofs)
	if c.intents == nil {
		c.intents = c.state
	}
	return c, nil
}

// stateDirOf returns the way to a client's state directory, or nil if it has none.
func stateDirOf(own *pki.Credentials, s *setup.Client) renewal.StateDir {
	dir, named := s.Dir, s.StateDir
	if dir == nil && named == "" && s.Intents != nil {
		return nil
	}
	return func(create bool) (_ host.Dir, err error) {
		if dir != nil {
			return dir, nil
		}
		path := own.CA.StateDir(named)
		if named == "" {
			if path, err = defaultStateDir(own); err != nil {
				return nil, err
			}
		}
		if !create {
			return host.DirAt(path), nil
		}
		return host.OpenUsersDir(path)
	}
}

func stateOpener(state renewal.StateDir) func() (host.Dir, error) {
	if state == nil {
		return nil
	}
	return func() (host.Dir, error) { return state(true) }
}

// DefaultStateDir is the state directory that the client uses if none is named.
// A restored cluster's admins, and all clients of a rehearsal, have directories of their own.
func (c *Client) DefaultStateDir() (string, error) { return defaultStateDir(c.credentials) }

func defaultStateDir(own *pki.Credentials) (string, error) {
	base := os.Getenv("XDG_STATE_HOME")
	if base == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("none was named, and there is no default: %w", err)
		}
		base = filepath.Join(home, ".local", "state")
	}
	name := url.PathEscape(string(own.Identity.Role) + "-" + own.Identity.Name)
	base = own.CA.StateDir(filepath.Join(base, "ledgerlock", own.CA.Cluster.String()))
	if tag := own.Restore(); tag != "" {
		base = filepath.Join(base, "restore-"+tag)
	}
	return filepath.Join(base, name), nil
}

// Admin returns the calls that look after the cluster. They need an admin's profile.
func (c *Client) Admin() *admin.Client { return admin.On(c.rt, c.cluster, c.pool) }

// Close ends the connections and any calls under way, and writes what the state directory lacks.
// An error says nothing about any verdict. It may mean that [Client.InDoubt] will list an intent that has been settled.
// If a renewal of the certificate is due, Close waits up to five seconds for it.
func (c *Client) Close() error {
	if c.renewer != nil {
		c.renewer.Close()
	}
	if c.pool.Close(); c.sharesState {
		return nil
	}
	return c.state.CloseWith(ErrClientClosed)
}

// NewID mints an ID from the authority's time, since this machine's clock may have gone back with its disk.
// It connects if the client never has. One client's IDs rise.
func (c *Client) NewID(ctx context.Context) (ID, error) {
	now, known := c.pool.Now()
	if !known {
		if _, err := c.pool.Call(ctx, &pb.Request{Call: &pb.Request_Ping{Ping: &pb.Ping{}}}); err != nil {
			return ID{}, err
		}
		if now, known = c.pool.Now(); !known {
			return ID{}, fmt.Errorf("%w: the node did not tell its time", transport.ErrProtocol)
		}
	}
	return c.ids.next(now), nil
}

// idClock makes IDs rise within a millisecond, with a counter in the 12 bits after the time (RFC 9562).
type idClock struct {
	mu   sync.Mutex
	last int64 // This holds the time and the counter of the last ID.
}

func (c *idClock) next(now time.Time) ID {
	id, tick := proof.NewID(now), now.UnixMilli()<<12
	c.mu.Lock()
	// A long step back is followed: it means that a node's wrong clock has been left behind.
	if tick <= c.last && c.last-tick < time.Minute.Milliseconds()<<12 {
		tick = c.last + 1
	}
	c.last = tick
	c.mu.Unlock()
	binary.BigEndian.PutUint64(id[:], uint64(tick>>12<<16|0x7000|tick&0xfff))
	return id
}

// rightsFor returns the client's identity, with its rights. If those don't suffice for a name, it looks whether the profile's
// file has been replaced. The nodes go by the certificate of each connection, so other rights need new connections.
func (c *Client) rightsFor(suffice func(pki.Identity, string) bool, name string) *pki.Identity {
	known := c.rights.Load()
	if suffice(*known, name) {
		return known
	}
	return c.newestRights()
}

func (c *Client) newestRights() *pki.Identity {
	known, now := c.rights.Load(), &c.credentials.Current().Identity
	if !now.SameRights(*known) {
		c.pool.Reconnect()
		c.rights.Store(now)
	}
	return now
}

// view is what a client has last been told of an object. The head and fence are hints:
// a wrong one costs an attempt, and nothing else.
type view struct {
	keys   seal.Keys // Active is 0 if there are none.
	period time.Duration
	head   Head
	fence  proof.Writer
}

// known is all that a client has of an object. A session holds on to its own, so its calls look nothing up.
type known struct {
	heads *intent.Heads
	*lastView
}

// lastView has no pointers, which spares the garbage collector in a client with many objects.
type lastView struct {
	mu   sync.Mutex
	view view
	lost Head // This is the last head whose loss the application has been told of.
	race race
}

func (l *lastView) changeRace(change func(*race)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.race)
}

func (l *lastView) getRace() race {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.race
}

// noteLoss reports whether the application has yet to be told of this loss.
func (l *lastView) noteLoss(lost Head) (isNew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isNew, l.lost = l.lost != lost, lost
	return isNew
}

func (l *lastView) get() view {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.view
}

func (l *lastView) put(v *view) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.view = *v
}

func (c *Client) knownOf(object string) known {
	heads := c.state.Heads(object)
	return known{heads, intent.Attached[lastView](heads)}
}

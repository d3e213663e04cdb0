package ledgerlock

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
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

	restore  string // This is the tag in the certificate of a restored cluster's admin.
	verifier *proof.Verifier
	pool     *link.Pool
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
	s := setup.Client{Runtime: host.Real, Dial: transport.DialAsClient}
	for _, opt := range opts {
		opt(&s)
	}
	ca := p.Credentials.CA
	verifier := clientsVerifier(ca, s.Isolated)
	if s.Network == nil {
		s.Network = transport.TLS{Credentials: leading(verifier, p.Credentials), DialFunc: link.Reporting(s.Dial), Isolated: s.Isolated, Sessions: new(transport.Sessions)}
	}
	c := &Client{rt: s.Runtime, cluster: ca.Cluster, identity: p.Credentials.Identity, verifier: verifier, intents: s.Intents}
	c.restore, c.deletesOnce = p.Credentials.Restore(), s.DeletesOnce
	c.credentials, c.told = p.Credentials, s.Told
	c.uncompressed, c.plainReads = s.Uncompressed, s.PlainReads
	c.rights.Store(&c.identity)
	c.pool = link.New(c.rt, s.Network, p.Addresses, c.verifier)
	if s.Place == nil && s.Runtime == host.Real {
		s.Place = link.Here()
	}
	c.pool.RunsAt(s.Place)
	if s.EagerMoves {
		c.pool.MoveEagerly()
	}
	if c.state, c.sharesState = s.SharedState, s.SharedState != nil; !c.sharesState {
		c.state = intent.New(c.rt, c.cluster, c.stateOpener(&s))
	}
	if s.OnState != nil {
		s.OnState(c.state)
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

// stateOpener returns the way to the state directory, or nil if the client has none.
func (c *Client) stateOpener(s *setup.Client) func() (host.Dir, error) {
	switch dir, path := s.Dir, s.StateDir; {
	case dir != nil:
		return func() (host.Dir, error) { return dir, nil }
	case path != "":
		return func() (host.Dir, error) { return host.OpenUsersDir(c.verifier.CA().StateDir(path)) }
	case s.Intents != nil:
		return nil
	}
	return c.openDefaultState
}

func (c *Client) openDefaultState() (host.Dir, error) {
	path, err := c.DefaultStateDir()
	if err != nil {
		return nil, err
	}
	return host.OpenUsersDir(path)
}

// DefaultStateDir is the state directory that the client uses if none is named.
// A restored cluster's admins, and all clients of a rehearsal, have directories of their own.
func (c *Client) DefaultStateDir() (string, error) {
	base := os.Getenv("XDG_STATE_HOME")
	if base == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("none was named, and there is no default: %w", err)
		}
		base = filepath.Join(home, ".local", "state")
	}
	name := url.PathEscape(string(c.identity.Role) + "-" + c.identity.Name)
	base = c.verifier.CA().StateDir(filepath.Join(base, "ledgerlock", c.cluster.String()))
	if c.restore != "" {
		base = filepath.Join(base, "restore-"+c.restore)
	}
	return filepath.Join(base, name), nil
}

// Admin returns the calls that look after the cluster. They need an admin's profile.
func (c *Client) Admin() *admin.Client { return admin.On(c.rt, c.cluster, c.pool) }

// Close ends the connections and any calls under way, and writes what the state directory lacks.
// An error says nothing about any verdict. It may mean that [Client.InDoubt] will list an intent that has been settled.
func (c *Client) Close() error {
	if c.pool.Close(); c.sharesState {
		return nil
	}
	return c.state.CloseWith(ErrClientClosed)
}

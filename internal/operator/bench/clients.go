package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// clients makes a run's clients.
type clients struct {
	profile *ledgerlock.Profile
	dir     string
	config  *Config
	made    atomic.Int64
	// dialed counts connections. A busy client adds one for each node that leads a shard.
	dialed atomic.Int64
	// These count the calls that have been answered, by the way that the answer came.
	overTLS, byDatagram atomic.Int64

	// shared is the state directory of a fleet. With one each, a commit would spend most of its time opening and closing files.
	shared *intent.Directory

	mu  sync.Mutex
	all []*ledgerlock.Client
}

func newClients(profile *ledgerlock.Profile, config *Config) (*clients, error) {
	parent := config.StateDir
	if parent != "" {
		if err := os.MkdirAll(parent, 0o700); err != nil {
			return nil, fmt.Errorf("state directory: %w", err)
		}
	}
	dir, err := os.MkdirTemp(parent, "ledgerlock-bench-")
	if err != nil {
		return nil, fmt.Errorf("state directory: %w", err)
	}
	shared := intent.New(host.Real, profile.Credentials.CA.Cluster, func() (host.Dir, error) { return host.OpenDir(filepath.Join(dir, "shared")) })
	return &clients{profile: profile, dir: dir, config: config, shared: shared}, nil
}

func (c *clients) dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := new(net.Dialer)
	if c.config.Cold { // Closed connections keep their ports for a minute.
		dialer = load.DialerFor("tcp", address)
	}
	conn, err := transport.Proxied(dialer)(ctx, address)
	if err == nil {
		c.dialed.Add(1)
	}
	return conn, err
}

func dialUDP(ctx context.Context, address string) (net.Conn, error) {
	return transport.UnlessProxied(load.DialerFor("udp", address))(ctx, address)
}

// measured is the option of the clients that make the load.
func (c *clients) measured(s *setup.Client) {
	s.Dial, s.DialUDP = c.dial, dialUDP
	if c.config.TLSOnly {
		s.DialUDP = nil
	}
	s.OnAnswer = func(byDatagram bool) {
		if byDatagram {
			c.byDatagram.Add(1)
		} else {
			c.overTLS.Add(1)
		}
	}
}

func (c *clients) add(profile *ledgerlock.Profile, options ...ledgerlock.Option) (*ledgerlock.Client, error) {
	dir := filepath.Join(c.dir, strconv.FormatInt(c.made.Add(1), 10))
	client, err := ledgerlock.New(profile, append(options, ledgerlock.WithStateDir(dir), func(s *setup.Client) { s.Isolated, s.Compressed = c.config.Isolated, c.config.Text })...)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all = append(c.all, client)
	return client, nil
}

// several returns n new clients with the profile's identity.
func (c *clients) several(n int) ([]*ledgerlock.Client, error) {
	list := make([]*ledgerlock.Client, n)
	for i := range list {
		var err error
		if list[i], err = c.add(c.profile, c.measured); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// appliance returns a client with a new identity, which may write only the object. It dials its home first, unless that is "".
func (c *clients) appliance(object, home string, shareState bool) (client *ledgerlock.Client, pool *link.Pool, _ error) {
	profile, err := enrolment.Enroll(c.profile, object, nil, []string{object})
	if err != nil {
		return nil, nil, err
	}
	client, err = c.add(profile, c.measured, func(s *setup.Client) {
		s.OnPool = func(p *link.Pool, _ *proof.Verifier) { pool = p }
		if s.Home = fixedHome(home); shareState {
			s.SharedState = c.shared
		}
	})
	return client, pool, err
}

// nodeMeter reads what the nodes say of themselves, which they tell only an admin.
func (c *clients) nodeMeter() load.Meter {
	admin, err := c.add(c.profile)
	return func(ctx context.Context) (u load.Usage, _ error) {
		if err != nil || c.profile.Credentials.Identity.Role != pki.Admin {
			return u, errors.Join(err, errors.ErrUnsupported)
		}
		status, err := admin.Admin().Status(ctx)
		if err != nil {
			return u, err
		}
		for _, node := range status.Nodes {
			if node.CPU == 0 {
				return u, fmt.Errorf("%s does not answer", node.Name)
			}
			u.CPU += node.CPU
			u.Memory += node.MemoryBytes
		}
		return u, nil
	}
}

func (c *clients) close() {
	_ = load.Each(context.Background(), len(c.all), 64, func(_ context.Context, job load.Job) error {
		_ = c.all[job.Object].Close() // its directory is about to go
		return nil
	})
	_ = c.shared.Close()
	_ = os.RemoveAll(c.dir)
}

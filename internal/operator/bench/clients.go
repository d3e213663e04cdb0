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
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// clients makes a run's clients.
type clients struct {
	profile  *ledgerlock.Profile
	dir      string
	isolated bool
	made     atomic.Int64
	// dialed counts connections. A busy client adds one for each node that leads a shard.
	dialed atomic.Int64

	// shared is the state directory of a fleet. With one each, a commit would spend most of its time opening and closing files.
	shared *intent.Directory

	mu  sync.Mutex
	all []*ledgerlock.Client
}

func newClients(profile *ledgerlock.Profile, parent string, isolated bool) (*clients, error) {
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
	return &clients{profile: profile, dir: dir, isolated: isolated, shared: shared}, nil
}

func (c *clients) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := transport.Proxied(new(net.Dialer))(ctx, address)
	if err == nil {
		c.dialed.Add(1)
	}
	return conn, err
}

func (c *clients) add(profile *ledgerlock.Profile, options ...ledgerlock.Option) (*ledgerlock.Client, error) {
	dir := filepath.Join(c.dir, strconv.FormatInt(c.made.Add(1), 10))
	client, err := ledgerlock.New(profile, append(options, ledgerlock.WithStateDir(dir), func(s *setup.Client) { s.Isolated, s.Compressed = c.isolated, true })...)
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
		if list[i], err = c.add(c.profile, ledgerlock.WithDialer(c.dial)); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// appliance returns a client with a new identity, which may write only the object. It dials its home first, unless that is "".
func (c *clients) appliance(object, home string, shareState bool) (*ledgerlock.Client, error) {
	profile, err := enrolment.Enroll(c.profile, object, nil, []string{object})
	if err != nil {
		return nil, err
	}
	return c.add(profile, ledgerlock.WithDialer(c.dial), func(s *setup.Client) {
		if s.Home = fixedHome(home); shareState {
			s.SharedState = c.shared
		}
	})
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

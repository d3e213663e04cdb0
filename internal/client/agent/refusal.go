package agent

import (
	"context"
	"crypto/x509"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// refusedHeartbeats bounds the pause after a refusal. Each try costs handshakes, perhaps on a metered link,
// and what ends a refusal is nearly always a new profile, which rest notices without the network.
const refusedHeartbeats = 60

// isRefusal reports whether the cluster has turned the profile away, as when that has been revoked or has expired.
func isRefusal(err error) bool {
	return errors.Is(err, ledgerlock.ErrDenied) || transport.IsRefusal(err)
}

// longestPause bounds the pause after an error.
func (c *Config) longestPause(err error) time.Duration {
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return c.Heartbeat / 4
	case isRefusal(err):
		return c.Heartbeat * refusedHeartbeats
	}
	return c.Heartbeat
}

// certificate returns the one that a new connection would show.
func (c *Config) certificate() *x509.Certificate { return c.Profile.Credentials.Current().Certificate }

// rest waits before another try. It ends early once the profile has another certificate than the one that was tried.
func (c *Config) rest(ctx context.Context, pause time.Duration, tried *x509.Certificate) (renewed bool) {
	for ended := time.After(pause); c.certificate().Equal(tried); {
		select {
		case <-time.After(lookEvery):
		case <-ended:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

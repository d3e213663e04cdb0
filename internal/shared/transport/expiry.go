package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// TLS tells a peer only that its certificate is bad. This file names an expiry as the cause, at both ends, and ends the connections that outlast one.

func errExpired(id pki.Identity) error {
	err := fmt.Errorf("the certificate of %s expired at %s", id, id.Expires.UTC().Format(time.RFC3339))
	if id.Online != nil { // The online issuer's refusal says what to do.
		return err
	}
	return fmt.Errorf("%w: run ledgerlock renew", err)
}

// expiryLog warns of expired peers. They dial again and again, so it writes at most a line a minute for each kind of peer.
type expiryLog struct {
	log               *slog.Logger
	machines, clients atomic.Int64 // These say when the last line was written, in Unix minutes.
}

// refuse returns the error for a peer that has expired.
func (e *expiryLog) refuse(peer pki.Identity) error {
	err, last := errExpired(peer), &e.clients
	if peer.Role == pki.Node {
		last = &e.machines
	}
	if minute := time.Now().Unix() / 60; last.Swap(minute) != minute {
		e.log.Warn("refusing a connection", "error", err)
	}
	return err
}

// closeOnExpiry ends a machine's or the first admin's connection once its certificate has expired. The next one may show a renewed certificate.
func (l *tlsListener) closeOnExpiry(ctx context.Context, c *socket, expires time.Time) {
	for host.Sleep(ctx, host.Real, time.Second) && !c.isClosed() {
		if l.expired(expires) {
			_ = c.Close()
		}
	}
}

// Read explains a refusal. In TLS 1.3 the dialer's handshake ends before its certificate is judged, so the alert arrives here.
func (s *tlsStream) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if s.own != nil && s.own.CA.Current() != s.dialedUnder {
		return 0, errCAReplaced
	}
	if err == nil || s.own == nil {
		return n, err
	}
	if IsRefusal(err) {
		if own := s.own.Current().Identity; time.Now().After(own.Expires) {
			return n, fmt.Errorf("%w: %w (%w)", ErrCertificate, errExpired(own), err)
		}
	}
	return n, err
}

// IsRefusal reports whether the other side has refused a certificate. Any other alert may be the fault of one connection.
func IsRefusal(err error) bool {
	const bad, unsupported, revoked, expired, unknown, unknownCA, accessDenied, required = 42, 43, 44, 45, 46, 48, 49, 116 // These are from RFC 8446.
	return errors.Is(err, errUnregistered) || isAlert(err, bad, unsupported, revoked, expired, unknown, unknownCA, accessDenied, required)
}

// isAlert reports whether the other side has sent one of some alerts. The package crypto/tls shows only its text.
func isAlert(err error, alerts ...tls.AlertError) bool {
	sent, ok := errors.AsType[*net.OpError](err)
	return ok && sent.Op == "remote error" && slices.ContainsFunc(alerts, func(a tls.AlertError) bool { return a.Error() == sent.Err.Error() })
}

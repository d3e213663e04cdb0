package agent

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyARefusalMakesAnAgentPauseForLong(t *testing.T) {
	c := Config{Heartbeat: time.Minute}
	for err, want := range map[error]time.Duration{
		ledgerlock.ErrDenied: time.Hour,
		&net.OpError{Op: "remote error", Err: tls.AlertError(42)}: time.Hour,
		transport.ErrCertificate:                                  time.Minute, // This may be a node's own, which its admin is about to renew.
		context.DeadlineExceeded:                                  15 * time.Second,
	} {
		must.Equal(t, c.longestPause(err), want)
	}
}

func TestARestEndsOnceTheProfileHasAnotherCertificate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var renewed atomic.Pointer[pki.Credentials]
		old := &x509.Certificate{Raw: []byte("old")}
		c := Config{Profile: &ledgerlock.Profile{Credentials: &pki.Credentials{Certificate: old, Renewed: renewed.Load}}}
		began := time.Now()
		must.Equal(t, c.rest(context.Background(), time.Hour, old), false)
		must.Equal(t, time.Since(began), time.Hour)

		time.AfterFunc(time.Minute, func() { renewed.Store(&pki.Credentials{Certificate: &x509.Certificate{Raw: []byte("new")}}) })
		must.Equal(t, c.rest(context.Background(), time.Hour, old), true)
		must.Equal(t, time.Since(began) <= time.Hour+time.Minute+lookEvery, true)
	})
}

//go:build !linux

package transport

import "github.com/ledgerlock/ledgerlock/internal/shared/host"

// NewSystemPoller returns the best Poller that this system has for the streams of a TLS listener.
func NewSystemPoller(rt host.Runtime, wake host.Signal) (Poller, error) {
	return NewGoroutinePoller(rt, wake)
}

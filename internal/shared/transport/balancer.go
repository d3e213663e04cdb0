package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// TLS must pass from end to end untouched. This file names the usual faults of what stands between, at both ends.

// proxyRefusal is what a listener answers to a PROXY header. TLS shows a dialer only the first five bytes of what is not TLS.
const proxyRefusal = "PROXY protocol headers are not accepted here\r\n"

// ErrBalancer means that a load balancer or an ingress is set up wrongly. Trying again won't help.
var ErrBalancer = errors.New("the load balancer does not pass the connection on as it is")

var errProxyHeader = fmt.Errorf("%w: it adds a PROXY protocol header, so turn that off", ErrBalancer)

// isProxyHeader reports whether a handshake has failed on the start of a PROXY header, of version 1 or 2.
func isProxyHeader(err error) bool {
	record, ok := errors.AsType[tls.RecordHeaderError](err)
	start := string(record.RecordHeader[:])
	return ok && (start == "PROXY" || start == "\r\n\r\n\x00")
}

// refuseProxyHeader tells the operator of the listener, at most once a minute, and the dialer.
func (l *tlsListener) refuseProxyHeader(raw net.Conn) {
	if minute := time.Now().Unix() / 60; l.proxyWarned.Swap(minute) != minute {
		l.log.Warn("refusing a connection", "from", raw.RemoteAddr(), "error", errProxyHeader)
	}
	// Closing with the dialer's hello unread would reset the connection before the answer is read. Whatever fails here, it is closed next.
	_ = raw.SetDeadline(time.Now().Add(time.Second))
	_, _ = io.WriteString(raw, proxyRefusal)
	_, _ = io.Copy(io.Discard, raw)
}

// explainHandshake names a balancer as the cause of a dialer's failed handshake, where that is certain.
func explainHandshake(err error, serverName string) error {
	switch {
	case isProxyHeader(err):
		return errProxyHeader
	case isAlert(err, alertUnrecognizedName):
		return fmt.Errorf("%w: it has no route for the server name %q", ErrBalancer, serverName)
	case isAlert(err, alertInternalError):
		return fmt.Errorf("it may have no room for another client: %w", err)
	}
	return err
}

const (
	// alertUnrecognizedName is from RFC 6066. No node sends it.
	alertUnrecognizedName = 112
	// alertInternalError is what crypto/tls sends when a listener turns a ClientHello down.
	alertInternalError = 80
)

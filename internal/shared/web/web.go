// Package web serves the command's few HTTP endpoints, within limits that keep them from costing a node its
// memory or its open files.
package web

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"
)

const maxConnections = 64

// Server is a handler on a port.
type Server struct {
	*http.Server
	// URL has the port that was bound, and ends with no slash.
	URL string
}

// Serve answers on an address until the server is closed.
func Serve(address string, handler http.Handler) (*Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	s := &Server{URL: "http://" + listener.Addr().String(), Server: &http.Server{
		Handler: handler, MaxHeaderBytes: 32 << 10, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
		ReadTimeout: 5 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 30 * time.Second,
	}}
	go func() { _ = s.Serve(netutil.LimitListener(listener, maxConnections)) }() // Serve outlasts every error but Close.
	return s, nil
}

// ServeLoopback is Serve for what other hosts must not see. It refuses any other address.
func ServeLoopback(address string, handler http.Handler) (*Server, error) {
	resolved, err := ResolveLoopback(address)
	if err != nil {
		return nil, err
	}
	return Serve(resolved, handler)
}

// ResolveLoopback returns an address with an IP in place of any name, or an error if other hosts could reach that.
func ResolveLoopback(address string) (string, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return "", err
	}
	if !resolved.IP.IsLoopback() {
		return "", fmt.Errorf("%q is not a loopback address, such as 127.0.0.1:%d; from another host, use ssh -L", address, resolved.Port)
	}
	return resolved.String(), nil
}

package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// ClientTLS is the network of clients and admins, who may have to go through a proxy. Nodes and anchors never do.
func ClientTLS(credentials *pki.Credentials) TLS {
	return TLS{Credentials: credentials, DialFunc: DialAsClient}
}

// DialAsClient dials TCP, through the proxy that the environment names for the address, if there is one.
func DialAsClient(ctx context.Context, address string) (net.Conn, error) {
	return Proxied(&net.Dialer{KeepAlive: -1, Control: startUnpaced})(ctx, address)
}

// Proxied is DialAsClient with another dialer. The proxy carries TLS from end to end, so it can't read or change anything.
func Proxied(dialer *net.Dialer) DialFunc {
	return func(ctx context.Context, address string) (conn net.Conn, err error) {
		through, err := proxyFor(address)
		switch {
		case err != nil:
			return nil, err
		case through == nil:
			return dialer.DialContext(ctx, "tcp", address)
		case through.Scheme == "http" || through.Scheme == "https":
			conn, err = dialHTTP(ctx, dialer, through, address)
		default:
			conn, err = dialSOCKS(ctx, dialer, through, address)
		}
		if err != nil {
			return nil, fmt.Errorf("the proxy %s: %w", through.Host, err)
		}
		return conn, nil
	}
}

// proxyFor returns the proxy for an address, or nil. As in other Go programs, an address on loopback has none.
func proxyFor(address string) (*url.URL, error) {
	config := httpproxy.FromEnvironment()
	if config.HTTPSProxy = cmp.Or(config.HTTPSProxy, os.Getenv("ALL_PROXY"), os.Getenv("all_proxy")); config.HTTPSProxy == "" {
		return nil, nil
	}
	named := config.HTTPSProxy
	config.HTTPSProxy = "http://proxy" // The package would take a malformed one for none, and so go round it.
	if applies, err := config.ProxyFunc()(&url.URL{Scheme: "https", Host: address}); applies == nil {
		return nil, err
	}
	if !strings.Contains(named, "://") {
		named = "http://" + named
	}
	through, err := url.Parse(named)
	if err != nil || through.Hostname() == "" { // That error would quote the password.
		return nil, errors.New("HTTPS_PROXY or ALL_PROXY is not a URL such as http://proxy.example:3128")
	}
	return through, nil
}

func dialSOCKS(ctx context.Context, dialer *net.Dialer, through *url.URL, address string) (net.Conn, error) {
	socks, err := proxy.FromURL(through, dialer)
	if err != nil {
		return nil, err
	}
	return socks.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
}

func dialHTTP(ctx context.Context, dialer *net.Dialer, through *url.URL, address string) (net.Conn, error) {
	raw, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(through.Hostname(), cmp.Or(through.Port(), through.Scheme)))
	if err != nil {
		return nil, err
	}
	conn, keep := raw, context.AfterFunc(ctx, func() { _ = raw.Close() })
	if through.Scheme == "https" {
		conn = tls.Client(raw, &tls.Config{ServerName: through.Hostname()})
	}
	err = openTunnel(conn, through.User, address)
	if !keep() {
		return nil, context.Cause(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return conn, nil
}

// openTunnel reads nothing but the proxy's answer, since a node is silent until its client has spoken.
func openTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if password, _ := user.Password(); user != nil {
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, http.DefaultMaxHeaderBytes)), request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("it answered %q for %s", response.Status, address)
	}
	return err
}

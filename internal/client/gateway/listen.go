package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/netutil"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/web"
)

const (
	maxConnections = 1024
	// transferTimeout is how long a caller may take to send a request, and then to read its answer.
	transferTimeout = 30 * time.Second
	// shutdownTimeout is how long the last answers have to leave.
	shutdownTimeout = 2 * time.Second
)

// Config says where a gateway listens.
type Config struct {
	// Address is a socket's path, with or without "unix:" before it, or a loopback address with a port.
	Address string
	// TokenFile keeps a loopback port's token from one start to the next. If it is empty, each start writes a new token
	// to a file in StateDir.
	TokenFile, StateDir string
	// CertFile is where callers on a port find the certificate. If it is empty, that is in StateDir, beside the key.
	CertFile string
	// Timeout is how long a call keeps trying.
	Timeout time.Duration
	// State is the state directory of the client that will serve.
	State *intent.Directory
}

// Listener is a gateway that has its address. Either Socket is set, or the other three.
type Listener struct {
	Socket    string `json:"socket,omitzero"`
	URL       string `json:"url,omitzero"`
	TokenFile string `json:"token_file,omitzero"`
	CertFile  string `json:"cert_file,omitzero"`

	listener net.Listener
	token    string
	timeout  time.Duration
}

// Listen takes the address. Callers can connect from then on, and are answered once Serve runs.
func Listen(c Config) (l *Listener, err error) {
	l = &Listener{timeout: c.Timeout}
	path, isSocket := strings.CutPrefix(c.Address, "unix:")
	if isSocket = isSocket || strings.HasSuffix(path, ".sock") || strings.Contains(path, "/") && !strings.Contains(path, "://"); !isSocket {
		return l, l.listenOnLoopback(c)
	}
	if c.TokenFile != "" || c.CertFile != "" {
		return nil, errors.New("a socket needs no token or certificate, since only its owner can open it")
	}
	// An absolute path also can't name one of Linux's abstract sockets, which any user can open.
	if l.Socket, err = host.Abs(path); err == nil {
		l.listener, err = listenOnSocket(l.Socket, c.State)
	}
	return l, err
}

// listenOnSocket replaces the socket that a killed gateway has left, and nothing else.
func listenOnSocket(path string, state *intent.Directory) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil {
		if info.Mode().Type() != fs.ModeSocket {
			return nil, fmt.Errorf("%s exists, and is not a socket", path)
		}
		conn, err := net.DialTimeout("unix", path, time.Second)
		if err == nil {
			_ = conn.Close()
			return nil, fmt.Errorf("another program listens on %s", path)
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			err = os.Remove(path)
		}
		if err != nil {
			return nil, err
		}
	}
	listener, err := listenAfterOpens(state, func() (net.Listener, error) { return listenPrivately(path) })
	if errors.Is(err, syscall.EINVAL) {
		err = fmt.Errorf("%w: a socket's whole path has at most about 100 bytes", err)
	}
	if err != nil {
		return nil, err
	}
	return netutil.LimitListener(listener, maxConnections), nil
}

// listenOnLoopback takes the port first, so that a second gateway there fails before it replaces the token of the first.
func (l *Listener) listenOnLoopback(c Config) error {
	address, err := web.ResolveLoopback(c.Address)
	if err != nil {
		return fmt.Errorf("%w. Give an address such as 127.0.0.1:8700, or a socket's path such as ./gateway.sock", err)
	}
	port, err := listenAfterOpens(c.State, func() (net.Listener, error) { return net.Listen("tcp", address) })
	if err != nil {
		return err
	}
	certificate, err := l.prepareCredentials(c, port.Addr().(*net.TCPAddr))
	if err != nil {
		return errors.Join(err, port.Close())
	}
	l.URL = "https://" + port.Addr().String()
	l.listener = tls.NewListener(netutil.LimitListener(port, maxConnections), &tls.Config{Certificates: []tls.Certificate{certificate}})
	return nil
}

// prepareCredentials writes the files that a caller on a port needs.
func (l *Listener) prepareCredentials(c Config, bound *net.TCPAddr) (certificate tls.Certificate, _ error) {
	dir, err := host.OpenUsersDir(c.StateDir)
	if err != nil {
		return certificate, fmt.Errorf("the state directory: %w", err)
	}
	name := "gateway-" + strings.ReplaceAll(bound.IP.String(), ":", "_")
	l.CertFile = cmp.Or(c.CertFile, filepath.Join(c.StateDir, name+".pem"))
	if l.TokenFile = c.TokenFile; c.TokenFile != "" {
		l.token, err = keptToken(c.TokenFile)
	} else {
		l.TokenFile = filepath.Join(c.StateDir, fmt.Sprintf("%s-%d.token", name, bound.Port))
		l.token, err = newToken(dir, filepath.Base(l.TokenFile))
	}
	if err != nil {
		return certificate, fmt.Errorf("the token: %w", err)
	}
	lock, err := lockCertificates(dir)
	if err == nil {
		defer lock.Close()
		certificate, err = keptCertificate(dir, name+".key", bound.IP)
	}
	if err == nil {
		err = publish(l.CertFile, certificate)
	}
	if err != nil {
		err = fmt.Errorf("the certificate: %w", err)
	}
	return certificate, err
}

// Serve answers until ctx ends. The writes that are under way are then answered as unknown.
func (l *Listener) Serve(ctx context.Context, client *ledgerlock.Client, state *intent.Directory) error {
	server := &http.Server{
		Handler: guard(l.token, newHandler(ctx, client, state, l.timeout)), MaxHeaderBytes: 32 << 10,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn), DisableGeneralOptionsHandler: true,
		ReadHeaderTimeout: 5 * time.Second, ReadTimeout: transferTimeout, WriteTimeout: l.timeout + 2*transferTimeout, IdleTimeout: time.Minute,
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l.listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	ending, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(ending)                                 // A caller that is cut off sends its request again.
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) { // Serve has closed the listener by then.
		return err
	}
	return nil
}

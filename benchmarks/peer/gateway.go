package main

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// gateways are processes that hold a fleet's connections, and pass the waiting changes to the product in groups.
// A pooler does not merge commits, so this is what a product's best users would write. They share the servers' cores.
type gateways struct{ processes, threads int }

func tunedGateways(t tuning) gateways { return gateways{t("gateways", 4), t("threads", 2)} }

// A request is the object, the expected version, the fence and the size of the contents, in four bytes each,
// and then the ID, the digest and the contents. The answer is a y or an n.
const (
	idOffset      = 16
	digestOffset  = idOffset + 16
	requestHeader = digestOffset + sha256.Size
)

func (g gateways) open(ctx context.Context, c *cluster) ([]string, error) {
	addresses := c.fleetAddresses(g.processes)
	c.user = nil // PostgreSQL's user may have no access to this program.
	for _, address := range addresses {
		argv, err := inRole(address)
		if err != nil {
			return nil, err
		}
		if err := c.serve(ctx, goRuntime(g.threads), argv...); err != nil {
			return nil, err
		}
	}
	return addresses, nil
}

// serveGateway is the life of a gateway, which runs in the cluster's directory.
func serveGateway(ctx context.Context, p product, address string) error {
	defer load.SpaceCollections(0)() // It gets a large heap on huge pages, so that it seldom collects.
	behind, err1 := p.connect(ctx, location{ports(*basePort), "."})
	ca, err2 := loadAuthority(".")
	own, err3 := loadPair(serverFile)
	listener, err4 := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
	if err := errors.Join(err1, err2, err3, err4); err != nil {
		return err
	}
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{own},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: ca.roots, SessionTicketsDisabled: !*cold,
	}
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go relay(tls.Server(conn, config), behind)
	}
}

// relay serves one client. It hangs up on any error, which the client counts as a call without an answer.
func relay(conn net.Conn, behind committer) {
	defer conn.Close()
	buffer, c := make([]byte, requestHeader+contentsSize), new(change)
	number := func(i int) int64 { return int64(binary.BigEndian.Uint32(buffer[4*i:])) }
	for {
		if _, err := io.ReadFull(conn, buffer[:requestHeader]); err != nil || number(3) > contentsSize {
			return
		}
		c.object, c.expected.Version, c.fence = int(number(0)), number(1), number(2)
		c.id, c.digest, c.contents = [16]byte(buffer[idOffset:]), [sha256.Size]byte(buffer[digestOffset:]), buffer[requestHeader:][:number(3)]
		if _, err := io.ReadFull(conn, c.contents); err != nil {
			return
		}
		switch _, err := behind.commit(context.Background(), c); {
		case err == nil:
			buffer[0] = 'y'
		case errors.Is(err, errRefused):
			buffer[0] = 'n'
		default:
			return
		}
		if _, err := conn.Write(buffer[:1]); err != nil {
			return
		}
	}
}

type gatewayClient struct {
	conn   net.Conn
	buffer []byte
}

func (gateways) dial(ctx context.Context, address string, config *tls.Config) (committer, error) {
	conn, err := dialTLS(ctx, address, config)
	return &gatewayClient{conn: conn}, err
}

func (g *gatewayClient) commit(_ context.Context, c *change) (uint64, error) {
	b := g.buffer[:0]
	for _, number := range []int64{int64(c.object), c.expected.Version, c.fence, int64(len(c.contents))} {
		b = binary.BigEndian.AppendUint32(b, uint32(number))
	}
	g.buffer = append(append(append(b, c.id[:]...), c.digest[:]...), c.contents...)
	if _, err := g.conn.Write(g.buffer); err != nil {
		return 0, err
	}
	if _, err := io.ReadFull(g.conn, g.buffer[:1]); err != nil || g.buffer[0] == 'y' {
		return 0, err
	}
	return 0, errRefused
}

func (*gatewayClient) checksFence() bool { return true }

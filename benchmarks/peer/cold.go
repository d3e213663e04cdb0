package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
)

// coldClient has no connection between its commits. It resumes its TLS session, which is the cheapest way back that a peer has.
type coldClient struct {
	committer // This is the last one, and is closed.
	dial      func(context.Context) (committer, error)
}

func newColdClient(ctx context.Context, front front, address string, config *tls.Config) (_ committer, err error) {
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	c := &coldClient{dial: func(ctx context.Context) (committer, error) { return front.dial(ctx, address, config) }}
	if c.committer, err = c.dial(ctx); err != nil {
		return nil, err
	}
	closer, ok := c.committer.(io.Closer)
	if !ok {
		return nil, fmt.Errorf("--cold needs valkey-fleet, or a system with gateways, and not %T", front)
	}
	return c, closer.Close()
}

func (c *coldClient) commit(ctx context.Context, change *change) (uint64, error) {
	client, err := c.dial(ctx)
	if err != nil {
		return 0, err
	}
	defer client.(io.Closer).Close()
	return client.commit(ctx, change)
}

func (g *gatewayClient) Close() error { return hangUp(g.conn) }

func (v *valkeyClient) Close() error { return hangUp(v.conn) }

// hangUp skips TLS's closing alert, as Ledgerlock's client does.
func hangUp(conn io.Closer) error { return conn.(*tls.Conn).NetConn().Close() }

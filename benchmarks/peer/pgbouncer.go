package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5/pgconn"
)

// pgBouncers hold a fleet's connections, and lend each transaction a connection to PostgreSQL.
// Pooler i serves primary i, modulo the number of primaries, which must divide that of the poolers.
type pgBouncers struct{ primaries, processes, poolSize int }

// Each connection to PostgreSQL prepares the statement once, so that no commit is parsed or planned.
const pgBouncerSettings = `
[databases]
postgres = host=127.0.0.1 port=%s user=bench connect_query='prepare change (bytea, int, bigint, bigint, uuid, bytea) as %s'

[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %s
listen_backlog = 4096
unix_socket_dir =
pool_mode = transaction
default_pool_size = %d
max_client_conn = 19000
auth_type = any
client_tls_sslmode = verify-full
client_tls_protocols = tlsv1.3
client_tls_ca_file = ca.pem
client_tls_cert_file = server.pem
client_tls_key_file = server.pem
server_tls_sslmode = disable
log_connections = 0
log_disconnections = 0
tcp_keepalive = 0
`

func (b pgBouncers) open(ctx context.Context, c *cluster) ([]string, error) {
	if b.processes%b.primaries != 0 {
		return nil, fmt.Errorf("%d poolers can't be divided among %d primaries", b.processes, b.primaries)
	}
	for i := range b.processes {
		path := filepath.Join(c.dir, fmt.Sprintf("pgbouncer-%d.ini", i))
		settings := fmt.Appendf(nil, pgBouncerSettings, c.port(3*(i%b.primaries)), postgresChange, c.fleetPort(i), b.poolSize)
		if err := os.WriteFile(path, settings, readableByServers); err != nil {
			return nil, err
		}
		if err := c.serve(ctx, nil, "pgbouncer", path); err != nil {
			return nil, err
		}
	}
	return c.fleetAddresses(b.processes), nil
}

type pgBouncerClient struct{ conn *pgconn.PgConn }

func (pgBouncers) dial(ctx context.Context, address string, tlsConfig *tls.Config) (committer, error) {
	config, err := pgconn.ParseConfig(postgresURL(address))
	if err != nil {
		return nil, err
	}
	config.TLSConfig, config.DialFunc = tlsConfig, quietDialer.DialContext
	conn, err := pgconn.ConnectConfig(ctx, config)
	return pgBouncerClient{conn}, err
}

func (p pgBouncerClient) commit(_ context.Context, c *change) (uint64, error) {
	order, inBinary := binary.BigEndian, []int16{1}
	values := [][]byte{
		c.contents, order.AppendUint32(nil, uint32(c.object)), order.AppendUint64(nil, uint64(c.expected.Version)),
		order.AppendUint64(nil, uint64(c.fence)), c.id[:], c.digest[:],
	}
	tag, err := p.conn.ExecPrepared(context.Background(), "change", values, inBinary, nil).Close()
	if isDuplicateKey(err) || err == nil && tag.RowsAffected() == 0 {
		return 0, errRefused
	}
	return 0, err
}

func (pgBouncerClient) checksFence() bool { return true }

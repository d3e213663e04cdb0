package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// postgres is a primary and two standbys. A commit waits for the primary's disk and one standby's.
type postgres struct {
	connections int
	// group is how many waiting changes a connection sends as one transaction, in one round trip.
	group       int
	commitDelay int // microseconds
}

const postgresSettings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
commit_delay = %d

# The data fits in memory, and no checkpoint falls inside a short run.
shared_buffers = 8GB
checkpoint_timeout = 30min
max_wal_size = 24GB
wal_keep_size = 1GB
wal_buffers = 64MB
wal_init_zero = off
`

// Half-empty pages let an update stay in its page, and leave the index alone.
const postgresTables = `
create table object (number int primary key, version bigint not null, fence bigint not null, contents bytea not null)
  with (fillfactor = 50);
create table record (id uuid primary key, digest bytea not null, version bigint not null);
insert into object select n, 0, %d, decode(repeat('00', %d), 'hex') from generate_series(0, %d) as n;
analyze object`

const postgresChange = `
with advanced as (
  update object set version = version + 1, contents = $1
  where number = $2 and version = $3 and fence = $4
  returning version
)
insert into record (id, digest, version) select $5, $6, version from advanced`

func (p postgres) start(ctx context.Context, c *cluster) (store, error) {
	url := "postgres://bench@" + c.address(0) + "/postgres?sslmode=disable"
	admin, err := p.startServers(ctx, c, url)
	if err != nil {
		return nil, err
	}
	_, err = eventually(ctx, func(ctx context.Context) (standbys int, err error) {
		err = admin.QueryRow(ctx, `select count(*) from pg_stat_replication where sync_state = 'quorum'`).Scan(&standbys)
		if err == nil && standbys != 2 {
			err = fmt.Errorf("%d of 2 standbys are synchronous", standbys)
		}
		return standbys, err
	})
	if err != nil {
		return nil, err
	}
	if _, err := admin.Exec(ctx, fmt.Sprintf(postgresTables, fence, contentsSize, objects-1)); err != nil {
		return nil, err
	}
	s := &postgresStore{waiting: make(chan *postgresCall, objects), admin: make(chan *pgx.Conn, 1)}
	s.admin <- admin
	for range p.connections {
		conn, err := pgx.Connect(ctx, url)
		if err != nil {
			return nil, err
		}
		go s.send(conn, p.group)
	}
	return s, nil
}

func (p postgres) startServers(ctx context.Context, c *cluster, url string) (*pgx.Conn, error) {
	c.quit = syscall.SIGQUIT
	if err := leaveRoot(c); err != nil {
		return nil, err
	}
	err := c.run(ctx, "initdb", "--pgdata=0", "--username=bench", "--auth=trust", "--locale=C", "--no-data-checksums", "--no-sync")
	if err != nil {
		return nil, err
	}
	err = os.WriteFile(filepath.Join(c.dir, "0", "postgresql.auto.conf"), fmt.Appendf(nil, postgresSettings, p.commitDelay), 0o600)
	if err != nil {
		return nil, err
	}
	if err := c.serve(ctx, nil, "postgres", "-D", "0", "-p", c.port(0)); err != nil {
		return nil, err
	}
	admin, err := eventually(ctx, func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, url) })
	if err != nil {
		return nil, err
	}
	for i := 1; i <= 2; i++ {
		dir := strconv.Itoa(i)
		if err := c.run(ctx, "pg_basebackup", "--dbname", url, "--pgdata", dir, "--write-recovery-conf", "--checkpoint=fast", "--no-sync"); err != nil {
			return nil, err
		}
		if err := c.serve(ctx, nil, "postgres", "-D", dir, "-p", c.port(i)); err != nil {
			return nil, err
		}
	}
	return admin, c.run(ctx, "sync", "--file-system", ".")
}

// leaveRoot hands the cluster to the user nobody, because PostgreSQL does not run as root.
func leaveRoot(c *cluster) error {
	if os.Geteuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return err
	}
	uid, err1 := strconv.ParseUint(nobody.Uid, 10, 32)
	gid, err2 := strconv.ParseUint(nobody.Gid, 10, 32)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	c.user = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return os.Chown(c.dir, int(uid), int(gid))
}

type postgresStore struct {
	waiting chan *postgresCall
	admin   chan *pgx.Conn // holds the one connection for reads while it is free
}

type postgresCall struct {
	*change
	refused bool
	ended   chan error
}

// send serves one connection. A batch is one implicit transaction, so nobody is answered before it ends.
func (s *postgresStore) send(conn *pgx.Conn, group int) {
	for {
		calls := s.take(group)
		batch := new(pgx.Batch)
		for _, call := range calls {
			batch.Queue(postgresChange, call.contents, call.object, call.expected.version, call.fence, call.id, call.digest[:]).
				Exec(func(tag pgconn.CommandTag) error {
					call.refused = tag.RowsAffected() == 0
					return nil
				})
		}
		err := conn.SendBatch(context.Background(), batch).Close()
		for _, call := range calls {
			call.ended <- err
		}
	}
}

// take waits for one call, and adds those that are already waiting.
func (s *postgresStore) take(most int) []*postgresCall {
	calls := append(make([]*postgresCall, 0, most), <-s.waiting)
	for len(calls) < most {
		select {
		case call := <-s.waiting:
			calls = append(calls, call)
		default:
			return calls
		}
	}
	return calls
}

func (s *postgresStore) commit(ctx context.Context, c *change) (uint64, error) {
	const duplicateKey = "23505"
	call := &postgresCall{change: c, ended: make(chan error, 1)}
	s.waiting <- call
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case err := <-call.ended:
		if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == duplicateKey || err == nil && call.refused {
			return 0, errRefused
		}
		return 0, err
	}
}

func (s *postgresStore) get(ctx context.Context, object int) (version int64, contents []byte, err error) {
	conn := <-s.admin
	defer func() { s.admin <- conn }()
	err = conn.QueryRow(ctx, `select version, contents from object where number = $1`, object).Scan(&version, &contents)
	return version, contents, err
}

func (s *postgresStore) countRecords(ctx context.Context) (n int64, err error) {
	conn := <-s.admin
	defer func() { s.admin <- conn }()
	err = conn.QueryRow(ctx, `select count(*) from record`).Scan(&n)
	return n, err
}

func (*postgresStore) checksFence() bool { return true }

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
	"github.com/jackc/pgx/v5/pgtype"
)

// postgres is a primary and two standbys. A commit waits for the primary's disk and one standby's.
type postgres struct {
	connections int
	// group is how many waiting changes a connection sends as one statement.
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
plan_cache_mode = force_generic_plan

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

// postgresGroup does the same for a group, and returns the places of the changes that it made.
const postgresGroup = `
with advanced as (
  update object set version = object.version + 1, contents = change.contents
  from unnest($1::int[], $2::bigint[], $3::bigint[], $4::uuid[], $5::bytea[], $6::bytea[])
    with ordinality as change (number, version, fence, id, digest, contents, place)
  where object.number = change.number and object.version = change.version and object.fence = change.fence
  returning change.id, change.digest, object.version, change.place
), recorded as (
  insert into record (id, digest, version) select id, digest, version from advanced
)
select array_agg(place) from advanced`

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
	s := &postgresStore{waiting: newQueue(), admin: make(chan *pgx.Conn, 1)}
	s.admin <- admin
	for range p.connections {
		conn, err := pgx.Connect(ctx, url)
		if err != nil {
			return nil, err
		}
		send := sendGroup
		if p.group == 1 {
			send = sendAlone
		}
		go s.waiting.serve(p.group, func(calls []*call) error { return send(conn, calls) })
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
	waiting queue
	admin   chan *pgx.Conn // holds the one connection for reads while it is free
}

// sendAlone sends a group of one, as a plain statement.
func sendAlone(conn *pgx.Conn, calls []*call) error {
	c := calls[0]
	tag, err := conn.Exec(context.Background(), postgresChange, c.contents, c.object, c.expected.version, c.fence, c.id, c.digest[:])
	c.refused = tag.RowsAffected() == 0
	return err
}

// sendGroup sends one statement for the whole group. A used ID fails all of it, which the load never causes.
func sendGroup(conn *pgx.Conn, calls []*call) error {
	n := len(calls)
	numbers, versions, fences := make([]int32, n), make([]int64, n), make([]int64, n)
	ids, digests, contents := make([]pgtype.UUID, n), make([][]byte, n), make([][]byte, n)
	for i, c := range calls {
		numbers[i], versions[i], fences[i] = int32(c.object), c.expected.version, c.fence
		ids[i], digests[i], contents[i] = pgtype.UUID{Bytes: c.id, Valid: true}, c.digest[:], c.contents
		c.refused = true
	}
	var places []int64
	err := conn.QueryRow(context.Background(), postgresGroup, numbers, versions, fences, ids, digests, contents).Scan(&places)
	for _, place := range places {
		calls[place-1].refused = false
	}
	return err
}

func (s *postgresStore) commit(ctx context.Context, c *change) (uint64, error) {
	const duplicateKey = "23505"
	err := s.waiting.commit(ctx, c)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == duplicateKey {
		return 0, errRefused
	}
	return 0, err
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

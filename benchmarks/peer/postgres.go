package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// postgres is some primaries, which divide the objects, with two standbys each. A commit waits for the primary's disk and one standby's.
// A connection sends the waiting changes as one statement.
type postgres struct {
	grouping
	primaries   int
	commitDelay int // This is in microseconds.
}

const postgresSettings = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 1100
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
insert into object select n, 0, %d, decode(repeat('00', %d), 'hex') from generate_series(%d, %d, %d) as n;
analyze object`

const postgresChange = `with advanced as (update object set version = version + 1, contents = $1` +
	` where number = $2 and version = $3 and fence = $4 returning version)` +
	` insert into record (id, digest, version) select $5, $6, version from advanced`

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

func postgresURL(address string) string {
	return "postgres://bench@" + address + "/postgres?sslmode=disable"
}

func (p postgres) start(ctx context.Context, c *cluster) error {
	if err := leaveRoot(c); err != nil {
		return err
	}
	for i := range p.primaries {
		admin, err := p.startServers(ctx, c, 3*i)
		if err != nil {
			return err
		}
		_, err = eventually(ctx, func(ctx context.Context) (standbys int, err error) {
			err = admin.QueryRow(ctx, `select count(*) from pg_stat_replication where sync_state = 'quorum'`).Scan(&standbys)
			if err == nil && standbys != 2 {
				err = fmt.Errorf("%d of 2 standbys are synchronous", standbys)
			}
			return standbys, err
		})
		if err == nil {
			_, err = admin.Exec(ctx, fmt.Sprintf(postgresTables, fence, contentsSize, i, *objects-1, p.primaries))
		}
		if err := errors.Join(err, admin.Close(ctx)); err != nil {
			return err
		}
	}
	return c.run(ctx, "sync", "--file-system", ".")
}

// startServers starts the server with the primary's number, and the two after it as its standbys.
func (p postgres) startServers(ctx context.Context, c *cluster, primary int) (*pgx.Conn, error) {
	url, dir := postgresURL(c.address(primary)), strconv.Itoa(primary)
	err := c.run(ctx, "initdb", "--pgdata", dir, "--username=bench", "--auth=trust", "--locale=C", "--no-data-checksums", "--no-sync")
	if err != nil {
		return nil, err
	}
	err = os.WriteFile(filepath.Join(c.dir, dir, "postgresql.auto.conf"), fmt.Appendf(nil, postgresSettings, p.commitDelay), 0o600)
	if err != nil {
		return nil, err
	}
	if err := c.serve(ctx, nil, "postgres", "-D", dir, "-p", c.port(primary)); err != nil {
		return nil, err
	}
	admin, err := eventually(ctx, func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, url) })
	if err != nil {
		return nil, err
	}
	for i := primary + 1; i <= primary+2; i++ {
		dir := strconv.Itoa(i)
		if err := c.run(ctx, "pg_basebackup", "--dbname", url, "--pgdata", dir, "--write-recovery-conf", "--checkpoint=fast", "--no-sync"); err != nil {
			return nil, err
		}
		if err := c.serve(ctx, nil, "postgres", "-D", dir, "-p", c.port(i)); err != nil {
			return nil, err
		}
	}
	return admin, nil
}

func (p postgres) connect(ctx context.Context, at location) (store, error) {
	s := make(postgresStore, p.primaries)
	for i := range s {
		url := postgresURL(at.address(3 * i))
		reader, err := pgx.Connect(ctx, url)
		if err != nil {
			return nil, err
		}
		s[i] = &postgresPrimary{waiting: newQueue(p.grouping), reader: reader}
		for range p.connections {
			conn, err := pgx.Connect(ctx, url)
			if err != nil {
				return nil, err
			}
			go s[i].waiting.serve(func(calls []*call) error { return sendGroup(conn, calls) })
		}
	}
	return s, nil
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

type postgresPrimary struct {
	waiting *queue
	reading sync.Mutex // This guards the reader.
	reader  *pgx.Conn
}

type postgresStore []*postgresPrimary

// sendGroup sends one statement for the whole group. A used ID fails all of it, which the load never causes.
func sendGroup(conn *pgx.Conn, calls []*call) error {
	n := len(calls)
	numbers, versions, fences := make([]int32, n), make([]int64, n), make([]int64, n)
	ids, digests, contents := make([]pgtype.UUID, n), make([][]byte, n), make([][]byte, n)
	for i, c := range calls {
		numbers[i], versions[i], fences[i] = int32(c.object), c.expected.Version, c.fence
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

func isDuplicateKey(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == "23505"
}

func (s postgresStore) commit(_ context.Context, c *change) (uint64, error) {
	err := s[c.object%len(s)].waiting.commit(c)
	if isDuplicateKey(err) {
		return 0, errRefused
	}
	return 0, err
}

func (s postgresStore) get(ctx context.Context, object int) (version int64, contents []byte, err error) {
	primary := s[object%len(s)]
	primary.reading.Lock()
	defer primary.reading.Unlock()
	err = primary.reader.QueryRow(ctx, `select version, contents from object where number = $1`, object).Scan(&version, &contents)
	return version, contents, err
}

func (s postgresStore) countRecords(ctx context.Context) (total int64, err error) {
	for _, primary := range s {
		var n int64
		primary.reading.Lock()
		err = errors.Join(err, primary.reader.QueryRow(ctx, `select count(*) from record`).Scan(&n))
		primary.reading.Unlock()
		total += n
	}
	return total, err
}

func (postgresStore) checksFence() bool { return true }

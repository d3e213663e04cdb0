package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/listing"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

var newFixture = flag.String("fixture", "", "keep TestNewFixture's result in "+fixtures+", under this `release`")

// TestNewFixture makes a fixture from this code, and opens it. Only one that is kept takes the time to reach the stores.
func TestNewFixture(t *testing.T) {
	long(t)
	t.Parallel()
	if _, err := exec.LookPath("ssh-keygen"); err != nil {
		t.Skip("ssh-keygen is not installed")
	}
	inOwnNetwork(t, func() { makeAndOpen(t, fixtures, makeFixture, openFixture) })
}

func makeAndOpen(t *testing.T, keptIn string, write, open func(t *testing.T, archive string)) {
	archive := filepath.Join(t.TempDir(), "new.tar.gz")
	if *newFixture != "" {
		archive = filepath.Join(keptIn, *newFixture+".tar.gz")
		check(t, os.MkdirAll(keptIn, 0o755))
	}
	if t.Run("make", func(t *testing.T) { write(t, archive) }) {
		t.Run("open", func(t *testing.T) { open(t, archive) })
	}
}

// author writes a fixture's history, and notes the answers.
type author struct {
	cluster
	facts
	writer *ledgerlock.Client
}

func makeFixture(t *testing.T, archive string) {
	holdFixturePorts(t)
	dir := t.TempDir()
	newShell(t, "").run(ok, "init", "--dir", dir, "--shards", "2", "--base-port", fmt.Sprint(fixturePort))
	a := &author{cluster: launch(t, dir), facts: facts{Objects: map[string][]change{}}}
	a.writer = a.client()
	a.admin().run(ok, "enroll", "appliance", "--write", "site/", "--out", a.Path(fixtureProfile))

	// Contents lie in three places: in the stores, in segments that the stores point to, and in the log alone.
	a.round("stored")
	a.reshape()
	a.disownANode()
	a.useGrowth()
	a.ban()
	awaitCheckpoint()
	a.admin().run(ok, "keys", "rotate")
	if *newFixture != "" {
		a.beginSegment()
		a.fillSegment()
	}
	a.round("pointed to")
	awaitCheckpoint()
	a.beginSegment()
	a.admin().run(ok, "keys", "rotate", "--emergency")
	a.round("logged")
	a.appliance()
	a.commands()
	a.approvals()
	a.fleet()
	stopArchiver := a.startArchiver()
	a.put(a.writer, "site/1/config", []byte("after the archive's first segments"))
	stopArchiver()
	a.admin().run(ok, "backup", "create", a.Path(fixtureBackup))
	a.KeyGeneration = a.keys().Active
	a.killWhenCaughtUp()
	a.pack(a.admin(), a.facts, archive)
}

// killWhenCaughtUp waits for the entries that any replica had when it was called. Each status adds one, so the logs need never be seen equal.
func (c cluster) killWhenCaughtUp() {
	client, longest := c.client(), map[uint32]uint64{}
	eventually(c.t, "every replica has reported its log", func() bool {
		status := must(client.Admin().Status(patient(c.t)))
		for _, s := range status.Shards {
			for _, r := range s.Replicas {
				longest[s.ID] = max(longest[s.ID], r.Last)
			}
		}
		return status.Healthy()
	})
	eventually(c.t, "every replica has all of its shard's log", func() bool {
		status := must(client.Admin().Status(patient(c.t)))
		return status.Healthy() && !slices.ContainsFunc(status.Shards, func(s admin.ShardStatus) bool {
			return slices.ContainsFunc(s.Replicas, func(r admin.ReplicaStatus) bool { return r.Last < longest[s.ID] })
		})
	})
	c.each(c.Machines(), c.Kill)
}

// pack lets a stopped cluster's certificates expire, and makes a fixture of its directory.
func (c cluster) pack(admin shell, known any, archive string) {
	t, dir := c.t, c.Path("")
	admin.run(ok, "renew", dir, "--valid-for", "1s")
	check(t, os.WriteFile(c.Path(fixtureFacts), must(json.Marshal(known)), 0o600))
	for _, name := range c.Machines() {
		check(t, os.Remove(c.LogPath(name)))
	}
	tar(t, "-czf", archive, "--owner=0", "--group=0", "--numeric-owner", "-C", dir, ".")
}

// reshape splits a shard, revokes a client, and replaces a node. Three nodes are left, so no later release has anything to move.
func (a *author) reshape() {
	admin := a.admin()
	admin.run(ok, "shard", "split", "1")
	admin.run(ok, "enroll", "revoked", "--read", "", "--out", a.Path(fixtureRevoked))
	admin.run(ok, "revoke", "revoked")
	admin.run(ok, "node", "add", "--address", topology.PortsFrom(fixturePort+len(a.Machines()), 1)[0])
	added := admin.spawn("serve", a.Path("node-4"))
	admin.run(ok, "node", "remove", "node-3", "--folder-destroyed")
	admin.run(ok, "shard", "list", "--wait")
	check(a.t, errors.Join(added.Stop(), a.Close(), os.RemoveAll(a.Path("node-3")), os.Remove(a.LogPath("node-3"))))
	a.cluster = launch(a.t, a.Path(""))
}

// ban makes the call with which the abort of a lost plan bans its ID.
func (a *author) ban() {
	shards := listing.Source{Runtime: host.Real, Refusal: func(reply *pb.Reply) error { return brokenIf(reply.Status != pb.Reply_OK, "a shard refuses the ban") }}
	client := newClient(a.t, a.AdminProfile(), func(s *setup.Client) {
		s.OnPool = func(pool *link.Pool, _ *proof.Verifier) { shards.Pool = pool }
	})
	id := must(client.NewID(patient(a.t)))
	must(shards.Each(patient(a.t), &pb.List{Prefix: []byte("banned/"), Ban: id[:]}, func(*pb.Listing_Entry) bool { return true }))
	a.Banned = id.String()
}

func awaitCheckpoint() {
	if *newFixture != "" {
		time.Sleep(25 * time.Second) // a replica begins one within 20
	}
}

// beginSegment restarts the nodes. An earlier segment then stays only if a store needs it.
func (a *author) beginSegment() {
	a.each(a.Nodes(), a.Stop)
	a.each(a.Nodes(), a.restart)
	check(a.t, a.WaitHealthy(patient(a.t)))
}

// fillSegment puts 10 MiB in the log that the archive can compress, so that the segment is worth keeping.
func (a *author) fillSegment() {
	object, id := strings.Repeat("x", 512), must(a.writer.NewID(patient(a.t)))
	var resolving errgroup.Group
	resolving.SetLimit(2000)
	for range 20_000 {
		resolving.Go(func() error { _, err := a.writer.Resolve(a.t.Context(), object, id); return err })
	}
	check(a.t, resolving.Wait())
}

// note records a verdict, which must have the outcome.
func (a *author) note(outcome ledgerlock.Outcome, contents []byte, v ledgerlock.Verdict) change {
	a.t.Helper()
	c := change{v.Object, v.ID, contents, must(json.Marshal(v))}
	switch {
	case v.Outcome != outcome:
		a.t.Fatalf("want %s: %s", outcome, v)
	case outcome == ledgerlock.Committed:
		a.Objects[v.Object] = append(a.Objects[v.Object], c)
	default:
		a.Closed = append(a.Closed, c)
	}
	return c
}

func (a *author) put(by *ledgerlock.Client, object string, contents []byte) change {
	a.t.Helper()
	return a.note(ledgerlock.Committed, contents, must(by.Put(patient(a.t), object, contents)))
}

// round gives each of a few objects some versions, and an ID that was closed for each reason that needs no rotation.
func (a *author) round(name string) {
	ctx, text := patient(a.t), []byte(name)
	for _, object := range []string{"site/1/config", "site/2/config", "site/3/config", "größe/<b>\t'名前'", strings.Repeat("n", 512)} {
		a.put(a.writer, object, []byte{})
		a.put(a.writer, object, []byte(strings.Repeat(name+"\x00\xff\n", 20)))
		session := must(a.writer.Open(ctx, object))
		late := must(session.Prepare(ctx, session.Head(), text))
		a.note(ledgerlock.Closed, text, must(session.Commit(ctx, ledgerlock.Head{}, text)))
		a.put(a.writer, object, text)
		a.note(ledgerlock.Closed, text, must(a.writer.Submit(ctx, late)))
		a.note(ledgerlock.Closed, text, must(a.writer.Resolve(ctx, object, must(a.writer.NewID(ctx)))))
	}
	packed := []byte(strings.Repeat("interface "+name+"\n mtu 9000\n", 2000))
	a.note(ledgerlock.Committed, packed, must(a.writer.Put(ctx, "site/compressed", packed, ledgerlock.Compressed())))
	plain := []byte(strings.Repeat(name, 100))
	a.note(ledgerlock.Committed, plain, must(a.writer.Put(ctx, "site/compressed", plain, ledgerlock.Uncompressed())))
}

// cutConn loses all that is written once it is cut.
type cutConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c cutConn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// appliance leaves a state directory that was saved with two requests in flight.
func (a *author) appliance() {
	t, ctx, state := a.t, patient(a.t), a.t.TempDir()
	start := func(options ...ledgerlock.Option) *ledgerlock.Client {
		return newClient(t, must(ledgerlock.LoadProfile(a.Path(fixtureProfile))), append(options, ledgerlock.WithStateDir(state))...)
	}
	client := start()
	a.put(client, "site/missed", []byte("its own"))
	a.Missed = a.put(a.writer, "site/missed", []byte("an operator's"))
	session := must(client.Open(ctx, "site/outbox"))
	a.Outbox = must(must(session.Prepare(ctx, session.Head(), []byte("saved"))).MarshalBinary())
	check(t, client.Close())

	inFlight := func(object string) change {
		var cut atomic.Bool
		client := start(ledgerlock.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return cutConn{conn, &cut}, err
		}))
		a.put(client, object, []byte("before"))
		cut.Store(true)
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		contents := []byte("in flight")
		v := must(client.Put(brief, object, contents))
		check(t, client.Close())
		return change{Object: object, ID: v.ID, Contents: contents}
	}
	lost := inFlight("site/lost")
	a.ReplyLost, a.NeverArrived = lost, inFlight("site/never")
	check(t, local.CopyDir(state, a.Path(fixtureState)))
	// The original goes on, and commits one of them.
	a.note(ledgerlock.Committed, lost.Contents, must(start().Put(ctx, lost.Object, lost.Contents, ledgerlock.WithID(lost.ID))))
}

package e2e

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

func TestAReplacedCACountsOnlyForListedKeys(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, leaked := c.admin(), c.adminElsewhere()
	a1 := admin.enroll("a1", "--write", "a1/")
	given, late := c.unrecorded("given", "given/"), c.unrecorded("late", "late/")
	early := leaked.enroll("early", "--write", "") // This one is in the register, and connects both before and after a node's restart.
	var connections []*ledgerlock.Client
	connect := func() {
		// A client with its own dialer keeps to its connection, and the other takes a ticket.
		dialer := ledgerlock.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})
		for _, options := range [][]ledgerlock.Option{{dialer}, nil} {
			connections = append(connections, newClient(t, must(ledgerlock.LoadProfile(early.profile)), options...))
			must(connections[len(connections)-1].Put(patient(t), "a1/x", nil))
		}
	}
	connect()

	admin.run(failed, "keys", "ca", "rotate", "--clients", given.profile).says(`1 of the register's clients, such as "early"`, "--force")
	check(t, c.Kill("node-3"))
	check(t, os.Remove(c.Path("node-3/data/log/"+accesslog.FileName)))
	check(t, c.Restart("node-3"))
	connect()
	admin.run(ok, "keys", "ca", "rotate", "--clients", given.profile, "--force")

	// The same key with wider rights is another certificate too.
	widened := must(profile.Load(a1.profile))
	id, key := widened.Credentials.Identity, widened.Credentials.Key
	id.Write = []string{""}
	widened.Credentials = must(must(must(profile.Load(leaked.profile)).Issuer()).Certify(id, key.Public().(ed25519.PublicKey), time.Now()))
	widened.Credentials.Key = key
	for _, unlisted := range []shell{
		leaked.forges("new", "a1/"), leaked.forges("a1", "a1/"), newShell(t, file(t, widened.Marshal())), early,
	} {
		unlisted.failsWith("denied", "get", "a1/x")
	}
	for _, connected := range connections {
		eventually(t, "the open connection is ended", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := connected.Head(ctx, "a1/x")
			return err != nil && strings.Contains(err.Error(), "certificate")
		})
	}
	a1.commits("a1/y")
	given.commits("given/x")

	late.failsWith("denied", "get", "late/x")
	admin.run(ok, "keys", "ca", "rotate", "--clients", late.profile)
	eventually(t, "the client that was listed late is served", func() bool { return late.with("x").spawn("commit", "late/x", "-").code() == ok })

	// Its key stays listed, and its revocation holds.
	admin.run(ok, "revoke", "a1")
	a1.isRevoked("a1/y")
}

func TestACopyOfAnOlderCertificateDoesNotListItsClient(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	other := c.adminElsewhere()
	older, current := other.enroll("a1", "--read", "a1/"), other.enroll("a1", "--write", "a1/")
	c.admin().run(failed, "keys", "ca", "rotate", "--clients", older.profile).says(`such as "a1"`)
	c.admin().run(ok, "keys", "ca", "rotate", "--clients", current.profile)
	current.commits("a1/x")
}

// forges returns a client that the holder of a CA's key has made with no cluster.
func (s shell) forges(name string, write ...string) shell {
	return newShell(s.t, file(s.t, must(enrolment.Enroll(must(profile.Load(s.profile)), name, nil, write)).Marshal()))
}

func TestRetireNamesTheProfilesThatStillTrustTheOldCAsThief(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, oldCA := c.admin(), must(must(profile.Load(c.adminElsewhere().profile)).Issuer())
	a1 := admin.enroll("a1", "--write", "a1/")
	admin.run(ok, "keys", "ca", "rotate")
	renewed := newShell(t, file(t, read(a1.profile)))
	admin.run(ok, "renew", renewed.profile) // The appliance has yet to get this.
	admin.run(ok, "keys", "ca", "retire", "--force").says("thief can pose as a node to it:\n  a1")

	madeUp, ports := must(oldCA.Issue(pki.Identity{Role: pki.Node, Name: "node-1"}, time.Now())), must(topology.ReservePorts(1))
	defer ports.Release()
	listener := must(transport.TLS{Credentials: madeUp}.Listen(ports.Addresses[0], slog.New(slog.DiscardHandler)))
	defer listener.Close()
	go func() { _ = listener.Serve(func(s transport.Stream) { _ = s.Close() }) }()
	trusts := func(client shell) bool {
		stream, err := transport.ClientTLS(client.ownCredentials()).Dial(patient(t), ports.Addresses[0], pki.Node, patience)
		if err == nil {
			_ = stream.Close()
		}
		return err == nil
	}
	if old, fresh := trusts(a1), trusts(renewed); !old || fresh {
		t.Errorf("the thief's node is trusted by the old profile: %v, and by the new one: %v", old, fresh)
	}
}

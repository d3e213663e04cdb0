package e2e

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func TestTheFirstReleaseIgnoresARehearsalAndItsAlarmIsHiddenOnceUpgraded(t *testing.T) {
	t.Parallel()
	const secret = "other/secret-project"
	released, _ := buildFirstRelease(t)
	dir, backup, installed := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock")
	admin := newShell(t, filepath.Join(dir, profile.AdminFile))
	oldAdmin := admin.using(released)
	oldAdmin.run(ok, "init", "--dir", dir, "--shards", "1")
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	oldAdmin.put(secret, "kept")
	oldAdmin.run(ok, "backup", "create", backup)
	tenant := filepath.Join(t.TempDir(), "tenant.toml")
	oldAdmin.run(ok, "enroll", "tenant", "--write", "own/", "--out", tenant)
	drill := func(flags ...string) ledgerlock.Verdict {
		restored := admin.restored(append(flags, "--from", backup, "--root-keys", c.Path("node-1/root-keys"))...)
		defer restored.each(restored.Machines(), restored.Kill)
		return must(restored.client().Put(patient(t), secret, []byte("drill")))
	}

	rehearsed := drill("--rehearsal")
	if err := c.presents(rehearsed); !errors.Is(err, link.ErrInvalid) {
		t.Errorf("the first release took a rehearsal's proof: %v", err)
	}
	oldAdmin.holds(secret, "kept")
	oldAdmin.with(string(must(rehearsed.MarshalJSON()))).run(failed, "verify", "-", "--ca", c.Path("ca.pem"))

	c.each(c.Machines(), c.Kill)
	proven := drill()
	c.each(c.Machines(), c.restart)
	if err := c.presents(proven); !errors.Is(err, ledgerlock.ErrRolledBack) {
		t.Fatalf("the proof of a real restore did not halt the shard: %v", err)
	}

	// The preferred leader is upgraded last, so at first the new nodes forward to an old one.
	install(t, must(local.Binary()), installed)
	nodes := must(c.client().Admin().Status(patient(t))).Nodes
	credentials := must(ledgerlock.LoadProfile(tenant)).Credentials
	for i := len(nodes) - 1; i >= 0; i-- {
		check(t, errors.Join(c.Stop(nodes[i].Name), c.Restart(nodes[i].Name)))
		eventually(t, nodes[i].Name+" tells of the halt", func() bool {
			conn, err := transport.DialMachine(patient(t), host.Real, transport.TLS{Credentials: credentials}, nodes[i].Address,
				pki.Identity{Role: pki.Node, Name: nodes[i].Name}, pb.Hello_REQUESTS, patience)
			if err != nil {
				return false
			}
			defer conn.Close()
			conn.Send(&pb.Request{Tag: 1, Object: "own/config", Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}})
			reply := new(pb.Reply)
			if _, err := conn.ReceiveHello(); err != nil || conn.Receive(reply, transport.MaxFrame) != nil {
				return false
			}
			if strings.Contains(reply.String(), secret) || strings.Contains(reply.String(), proven.Receipt.Hash.String()) {
				t.Fatalf("%s told a tenant: %v", nodes[i].Name, reply)
			}
			return reply.Status == pb.Reply_HALTED
		})
	}
	admin.run(ok, "shard", "evidence", "1").says(secret, proven.Receipt.Hash.String())
}

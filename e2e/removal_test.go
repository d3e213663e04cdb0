package e2e

import (
	"crypto"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Node-4 has not started, so the replicas of node-1 have nowhere to go.
func TestAPendingRemovalShowsInTheStatusAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.resize(ok, "node", "add", "--dir", c.Path(""))
	c.admin().run(failed, "node", "remove", "node-1", "--timeout", "10s").says("not removed yet", "node remove node-1 --cancel")
	c.admin().run(failed, "status", "--strict").says("leaving", "node-1: it is being removed")

	c.resize(usage, "node", "remove", "node-1", "--cancel", "--folder-destroyed")
	c.resize(failed, "node", "remove", "node-9", "--cancel").says(`no node "node-9"`)
	c.resize(ok, "node", "remove", "node-1", "--cancel").says("node-1 stays")
	check(t, c.Adopt())
	if groups := c.balanced(); !slices.Contains(slices.Concat(groups...), "node-1") {
		t.Errorf("node-1 has lost all its replicas: %v", groups)
	}
	c.flawless()
}

func TestARemovalIsUnfinishedUntilItsFolderIsDestroyed(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	c.resize(ok, "node", "remove", "node-4").says("node-4 is removed", "unfinished", "node remove node-4 --folder-destroyed")
	c.resize(failed, "node", "remove", "node-4", "--cancel").says("can't be undone")
	c.admin().run(ok, "status", "--wait", "1m")
	c.admin().run(failed, "status", "--strict").says("node-4: its removal is unfinished")
	c.resize(ok, "node", "remove", "node-4", "--folder-destroyed", "--json").says(`"finished":true`)
	c.flawless()
}

func TestARemovalIsFinishedByARootKeyThatItsFolderLacks(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	shared := c.giveRootKey(c.Nodes()...)
	c.resize(ok, "node", "remove", "node-4")
	c.resize(ok, "keys", "root", "use", shared)
	c.admin().run(failed, "status", "--strict").says("node-4: its removal is unfinished", shared)

	c.resize(ok, "keys", "root", "use", c.giveRootKey("node-1", "node-2", "node-3"))
	c.flawless()
	c.resize(ok, "node", "remove", "node-4", "--json").says(`"finished":true`)
}

func TestADeadNodesFolderCountsAsHoldingEveryKeyFromBeforeItsRemoval(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	shared := c.giveRootKey(c.Nodes()...)
	check(t, c.Kill("node-4"))
	c.resize(ok, "node", "remove", "node-4")
	c.resize(ok, "keys", "root", "use", shared)
	c.admin().run(failed, "status", "--strict").says("node-4: its removal is unfinished", shared)
}

// giveRootKey adds a new root key to some nodes' folders, and returns its ID once every node has it.
func (c cluster) giveRootKey(nodes ...string) string {
	key := seal.NewRootKey()
	for _, name := range nodes {
		path := filepath.Join(c.Path(name), folder.RootKeysFile)
		check(c.t, os.WriteFile(path, append(read(path), must(folder.MarshalRootKeys(seal.RootKeys{key}))...), 0o600))
	}
	eventually(c.t, "the nodes have the key", func() bool {
		status := must(c.client().Admin().RootKeys(patient(c.t)))
		return !slices.ContainsFunc(status.Nodes, func(n admin.NodeRootKeys) bool { return !slices.Contains(n.Keys, key.ID()) })
	})
	return key.ID()
}

func TestARestoredClusterCanFinishARemovalThatItHasInherited(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	c.resize(ok, "node", "remove", "node-2")
	admin := c.restoreWithout(func() {}).admin()
	admin.run(failed, "status", "--strict").says("node remove node-2 --folder-destroyed")
	admin.run(failed, "node", "remove", "node-2").says("did you mean")
	admin.run(ok, "node", "remove", "node-2", "--folder-destroyed", "--json").says(`"finished":true`)
	admin.run(ok, "status", "--strict", "--wait", patience.String())
}

// posesAs listens with a node's credentials. It returns its address, and the number of connections on which it has been sent anything.
func posesAs(t *testing.T, node *pki.Credentials) (string, *atomic.Int32) {
	ports, heard := must(topology.ReservePorts(1)), new(atomic.Int32)
	t.Cleanup(ports.Release)
	listener := must(transport.TLS{Credentials: node}.Listen(ports.Addresses[0], slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { _ = listener.Close() })
	listener.Vouch(func(pki.Identity) (_, _ error) { return nil, nil })
	go func() {
		_ = listener.Serve(func(s transport.Stream) {
			defer s.Close()
			if n, _ := s.Read(make([]byte, 1)); n > 0 {
				heard.Add(1)
			}
		})
	}()
	return ports.Addresses[0], heard
}

func TestClientsRefuseARemovedNodeWhoseFolderMaySurvive(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4, Shards: 1})
	admin := c.admin()
	later, connected := admin.enroll("a1", "--write", "a1/"), admin.enroll("a2", "--write", "a2/")
	thief, heard := posesAs(t, must(folder.Read(c.Path("node-4"))).Credentials)
	knowsOnly := func(s shell, address string) {
		p := must(profile.Load(s.profile))
		p.Addresses = []string{address}
		check(t, os.WriteFile(s.profile, p.Marshal(), 0o600))
	}
	knowsOnly(connected, must(profile.Load(admin.profile)).Addresses[0])
	connected.put("a2/x", "v1")
	watch := connected.spawn("watch", "a2/x").willSay("version 1")

	c.resize(ok, "node", "remove", "node-4").says("new list of disowned nodes")
	later.put("a1/x", "v1")
	eventually(t, "the connected client has heard", func() bool { return len(must(filepath.Glob(filepath.Join(connected.state, "disowned-*")))) == 1 })
	watch.terminate()
	check(t, c.Close())
	for _, s := range []shell{later, connected} {
		knowsOnly(s, thief)
	}
	later.run(failed, "get", "a1/x").says("node-4, which has been removed")
	connected.run(failed, "get", "a2/x").says("node-4, which has been removed")
	if heard.Load() > 0 {
		t.Error("a client has spoken to the removed node")
	}
}

func TestARemovedNodesProofsCountOnlyIfItsFolderIsDestroyed(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4, Shards: 1})
	admin, signer := c.admin(), must(folder.Read(c.Path("node-4"))).Signer
	id := admin.newID()
	admin.with("v1").run(ok, "commit", "object", "-", "--id", id)
	saved := admin.run(ok, "lookup", "object", id, "--json").stdout.String()
	verify := func(code int, verdict string) *command {
		return admin.with(verdict).run(code, "verify", "-", "--ca", c.Path(profile.CAFile))
	}
	stolen := signedAgain(saved, signer)
	verify(ok, stolen)

	named := admin.enroll("alice", "--role", "admin")
	named.run(ok, "node", "remove", "node-4").says("Clients still trust its folder")
	c.resize(ok, "keys", "root", "use", c.giveRootKey("node-1", "node-2", "node-3"))
	admin.run(failed, "status", "--strict").says("clients still trust its folder")
	c.resize(ok, "node", "remove", "node-4", "--json").says(`"finished":true`)
	verify(unknown, stolen).says("node-4", "fresh proof")
	verify(ok, admin.run(ok, "lookup", "object", id, "--json").stdout.String())

	restored := c.restoreWithout(func() {})
	admin.with(stolen).run(unknown, "verify", "-", "--ca", restored.Path(profile.CAFile))
	restored.admin().run(ok, "node", "remove", "node-4", "--folder-destroyed")
	admin.with(stolen).run(ok, "verify", "-", "--ca", restored.Path(profile.CAFile))
}

func TestAClientRenewsItselfAfterTheNodesOfItsProfileAreGone(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4, Shards: 1})
	admin := c.admin()
	admin.run(ok, "issuer", "allow", "*")
	s := admin.enroll("a1", "--write", "a1/")
	p := must(profile.Load(s.profile))
	p.Addresses = p.Addresses[3:]
	check(t, os.WriteFile(s.profile, p.Marshal(), 0o600))
	s.put("a1/x", "v1")
	c.resize(ok, "node", "remove", "node-4")
	s.run(ok, "renew", "--self")
}

// signedAgain returns a verdict's JSON as another signer would have attested it.
func signedAgain(verdict string, by *pki.Credentials) string {
	var shown struct{ Proof []byte }
	p := new(pb.Proof)
	if err := errors.Join(json.Unmarshal([]byte(verdict), &shown), p.UnmarshalVT(shown.Proof)); err != nil {
		panic(err)
	}
	p.Certificate, p.Signer = by.Certificate.Raw, proof.SignerID(by.Certificate.Raw)
	message := slices.Concat([]byte("ledgerlock/1/root\x00"), binary.BigEndian.AppendUint32(nil, p.Leaves), p.Root)
	p.Signature = must(by.Key.Sign(nil, message, crypto.Hash(0)))
	return strings.Replace(verdict, base64.StdEncoding.EncodeToString(shown.Proof), base64.StdEncoding.EncodeToString(must(p.MarshalVT())), 1)
}

package e2e

import (
	"bytes"
	"io/fs"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestAnOldProfileTrustsNoNodeThatARetiredCAHasMadeUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, oldCA := c.admin(), must(must(profile.Load(c.adminElsewhere().profile)).Issuer())
	a1 := admin.enroll("a1", "--write", "a1/")
	admin.run(ok, "keys", "ca", "rotate")
	admin.run(ok, "keys", "ca", "retire", "--force")

	madeUp, ports := must(oldCA.Issue(pki.Identity{Role: pki.Node, Name: "node-1"}, time.Now())), must(topology.ReservePorts(1))
	defer ports.Release()
	listener := must(transport.TLS{Credentials: madeUp}.Listen(ports.Addresses[0], slog.New(slog.DiscardHandler)))
	defer listener.Close()
	go func() { _ = listener.Serve(func(s transport.Stream) { _ = s.Close() }) }()
	stream, err := transport.ClientTLS(a1.ownCredentials()).Dial(patient(t), ports.Addresses[0], pki.Node, patience)
	if err == nil {
		defer stream.Close()
	}
	known.Issue(t, "old-profile-trusts-the-stolen-ca", brokenIf(err == nil, "the appliance takes it for a node"))
}

func TestNoLiveDiskKeepsAKeyUnderARootKeyThatWasGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	old := must(folder.ParseRootKeys(read(filepath.Join(c.Path("node-1"), folder.RootKeysFile))))
	c.admin().put("object", "v1")
	c.resize(ok, "keys", "root", "use", c.giveRootKey("node-1"))
	check(t, c.Kill("node-1"))
	size, opens := len(old.NewWrapped(0)), false
	check(t, filepath.WalkDir(c.DataDir("node-1"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		for rest := range bytes.SplitSeq(read(path), []byte(old[0].ID())) {
			_, err := old.Unwrap(1, append([]byte(old[0].ID()), rest[:min(len(rest), size-len(old[0].ID()))]...))
			opens = opens || err == nil
		}
		return nil
	}))
	known.Issue(t, "live-disk-keeps-old-wraps", brokenIf(opens, "the old root key opens a generation's key on the node's disk"))
}

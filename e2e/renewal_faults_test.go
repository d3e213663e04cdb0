package e2e

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAClientGetsBackTheRightsThatTheAdminsCopyOfItsProfileLacks(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.run(ok, "issuer", "allow", "*")
	a1 := admin.enroll("a1", "--write", "a1/")
	adminsCopy := file(t, read(a1.profile))
	admin.enroll("a1", "--write", "a1/", "--write", "more/")
	a1.run(ok, "renew", "--self")
	admin.run(ok, "renew", adminsCopy)
	newShell(t, file(t, read(adminsCopy))).commits("more/x")
	newShell(t, file(t, read(adminsCopy))).run(ok, "get", "more/x")
	newShell(t, file(t, read(adminsCopy))).run(ok, "list", "more/").says("more/x")
	follower := newClient(t, must(ledgerlock.LoadProfile(file(t, read(adminsCopy)))))
	for _, err := range follower.Follow(patient(t), ledgerlock.FollowQuery{Prefix: "more/", Once: true}) {
		check(t, err)
	}
}

func TestACertificateOfANewCACountsAsArrivedOnlyOnceItIsSaved(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	a1 := admin.makesToken().joins("a1")
	client := must(ledgerlock.New(must(ledgerlock.LoadProfile(a1.profile)), ledgerlock.WithStateDir(filepath.Join(file(t, nil), "state"))))
	defer client.Close()
	dir := filepath.Dir(a1.profile)
	check(t, os.Rename(dir, dir+".away"))
	admin.run(ok, "keys", "ca", "rotate")
	for range 2 {
		if _, err := client.Renew(patient(t)); err == nil {
			t.Fatal("the certificate was saved")
		}
	}
	admin.run(ok, "keys", "ca", "status", "--json").says(`"joined_with_old_ca":["a1"]`)
	check(t, os.Rename(dir+".away", dir))
	_ = client.Close() // It has no state directory.
	eventually(t, "the certificate is saved", func() bool { return a1.ownCredentials().CA.Former != nil })
}

func TestAJoinGoesOnRenewingAnExpiredCertificateAfterALostConnection(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.admin().run(ok, "issuer", "grace", "1h")
	token := c.admin().makesToken("--valid-for", "1s")
	a1 := token.joins("a1")
	outlive(a1.ownCredentials().Identity.Expires)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for count := 1; ; count++ {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer caller.Close()
				if count == 2 { // The first is the join's, and this is the renewal's.
					return
				}
				if node, err := net.Dial("tcp", c.AdminProfile().Addresses[0]); err == nil {
					defer node.Close()
					go func() { _, _ = io.Copy(caller, node) }()
					_, _ = io.Copy(node, caller)
				}
			}()
		}
	}()
	token.repeats(a1, "a1", "--address", listener.Addr().String(), "--timeout", patience.String()).exits(ok)
}

func TestAClientsRolloutSeeksNoRightsToItsPlansRoot(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.run(ok, "issuer", "allow", "*")
	admin.put("site/1/config", "old")
	region := admin.enroll("region", "--write", "site/", "--rollouts")
	region.with("new").run(ok, "rollout", "-", "--prefix", "site/", "--objects", names(t, "site/1/config"), "--id", admin.newID())
	if region.ownCredentials().Identity.Online != nil {
		t.Error("the client has renewed its certificate")
	}
}

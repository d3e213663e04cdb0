package ledgerlock_test

import (
	"context"
	"encoding/json"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestLibraryPullsInNoServerCode(t *testing.T) {
	out := string(must.Get(exec.Command("go", "list", "-deps", ".").Output()))
	if !strings.Contains(out, "internal/shared/seal") {
		t.Fatalf("that is not the library's list of imports:\n%s", out)
	}
	for _, banned := range []string{"raft", "pebble", "internal/server/ledger", "internal/server/node", "internal/testing/sim"} {
		if strings.Contains(out, banned) {
			t.Errorf("the library imports %s", banned)
		}
	}
}

// Writers contend for one counter on a real cluster, while its keys rotate and a node dies.
func TestEveryUpdateCountsOnceOnARealCluster(t *testing.T) {
	const writers, each, object = 8, 10, "counter"
	cluster := local.StartTest(t, local.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	connect := func() *ledgerlock.Client {
		c, err := ledgerlock.New(cluster.AdminProfile(), ledgerlock.WithStateDir(t.TempDir()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	admin := connect()
	var group sync.WaitGroup
	for w := range writers {
		c := connect()
		group.Go(func() {
			for i := range each {
				v, err := c.Update(ctx, object, []byte("add 1"), func(current ledgerlock.Value) ([]byte, error) {
					n, _ := strconv.Atoi(string(current.Contents))
					return []byte(strconv.Itoa(n + 1)), nil
				})
				switch {
				case err != nil || v.Outcome != ledgerlock.Committed:
					t.Errorf("got %v and %v", v, err)
					return
				case w == 0 && i < 2:
					_, err = admin.Admin().RotateKeys(ctx, i == 1)
				case w == 0 && i == 2:
					err = cluster.Kill("node-1")
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if value, err := admin.Get(ctx, object); err != nil || string(value.Contents) != strconv.Itoa(writers*each) {
		t.Fatalf("the counter is %q, with %v", value.Contents, err)
	}
	ca, versions := profile.CertificatePEM(cluster.AdminProfile().Credentials.CA.Certificate), 0
	for v, err := range admin.History(ctx, object, 1) {
		if err != nil {
			t.Fatal(err)
		}
		versions++
		saved, _ := json.Marshal(v)
		if v, err = ledgerlock.Verify(saved, ca); err != nil || !v.Matches([]byte(strconv.Itoa(versions))) {
			t.Fatalf("version %d: %v, %v", versions, v, err)
		}
	}
	if versions != writers*each {
		t.Errorf("the history has %d versions", versions)
	}
}

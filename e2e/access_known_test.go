package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// brokenIf returns an error with this text if a promise is broken, and otherwise nil.
func brokenIf(broken bool, text string) error {
	if broken {
		return errors.New(text)
	}
	return nil
}

func TestATokenTakesNoNameThatWasEnrolledOffline(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.enroll("before", "--write", "fleet/before/", "--offline")
	token := admin.makesToken()
	token.refuses("before", "in use")
	admin.cannotEnroll("after", "--write", "fleet/after/", "--offline").says(`could join as "after"`)
	admin.enroll("before", "--write", "fleet/before/", "--offline")
	admin.enroll("monitor", "--read", "fleet/", "--offline")
	admin.enroll("after", "--write", "fleet/after/")
	token.refuses("after", "in use")
}

func TestAnotherAdminsTokenTakesNoNameThatWasEnrolledOffline(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	alice := admin.enroll("alice", "--role", "admin")
	admin.enroll("after", "--write", "fleet/after/", "--offline")
	token := alice.makesToken()
	_, join := token.tries("after")
	known.Issue(t, "token-takes-unregistered-name", brokenIf(join.code() == ok, "the token's holder has the name and its objects"))
}

func TestAPrefixThatWasEnrolledOfflineCoversNoJoinerOfAnotherAdmin(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	alice := admin.enroll("alice", "--role", "admin")
	gateway := admin.enroll("gateway", "--write", "fleet/a", "--offline")
	alice.makesToken().joins("a17")
	commit := gateway.with("v1").spawn("commit", "fleet/a17/config", "-", "--timeout", patience.String())
	known.Issue(t, "prefix-covers-later-neighbour", brokenIf(commit.code() == ok, "the gateway has written its neighbour's object"))
}

func TestAnApplianceReturnsFromASnapshotOfBeforeTheCAWasReplaced(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	a1 := admin.makesToken().joins("a1")
	snapshot := newShell(t, file(t, read(a1.profile)))
	admin.run(ok, "keys", "ca", "rotate")
	a1.run(ok, "renew", "--self")
	eventually(t, "the old CA is retired", func() bool { return admin.spawn("keys", "ca", "retire").code() == ok })
	known.Issue(t, "old-profile-outlives-its-ca", brokenIf(snapshot.spawn("renew", "--self").code() != ok, "the appliance is shut out"))
}

func TestAClientsGrowthOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a1 := c.admin().enroll("a1", "--write", "a1/")
	c.admin().run(ok, "quota", "a1", "--growth", "4MiB")
	commits := func() bool {
		id := c.admin().newID()
		commit := a1.with(string(make([]byte, 1<<20))).spawn("commit", "a1/x", "-", "--id", id, "--json", "--timeout", patience.String())
		if commit.code() != ok {
			commit.says("growth limit")
		}
		return commit.code() == ok
	}
	eventually(t, "the day's growth is used up", func() bool { return !commits() })
	check(t, c.Stop("node-1"))
	check(t, c.Restart("node-1"))
	check(t, c.WaitHealthy(patient(t)))
	check(t, brokenIf(commits(), "the client has another day's growth"))
}

func TestTheAccessLogDoesNotGrowWhileTheRegisterDoesNot(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a1 := c.admin().enroll("a1", "--write", "a1/", "--valid-for", "1d")
	before := len(read(c.accessCopy()))
	for days := range 20 {
		c.admin().run(ok, "renew", a1.profile, "--valid-for", fmt.Sprint(days+2, "d"))
		c.admin().run(ok, "clients")
	}
	known.Issue(t, "access-log-only-grows", brokenIf(len(read(c.accessCopy())) > before+1000, "the log keeps every renewal of one name"))
}

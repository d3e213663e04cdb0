package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestTheOldCAIsNotRetiredWhileAJoinedApplianceThatIsOffNeedsIt(t *testing.T) {
	t.Parallel()
	first := start(t, local.Options{Nodes: 1}).admin()
	token := first.makesToken("--uses", "3")
	off := token.joins("off")
	token.joins("scrapped")
	token.joins("visited")
	first.run(ok, "keys", "ca", "rotate")

	first.run(failed, "keys", "ca", "retire", "--json").says(`"unconfirmed"`, "3 of the joined appliances", "--force")
	first.enroll("alice", "--role", "admin").run(ok, "keys", "ca", "status").says("3, such as off, scrapped, visited")
	first.run(ok, "revoke", "scrapped")
	visited := first.enroll("visited", "--joined", "--write", "fleet/visited/", "--read", "fleet/shared/")
	first.run(ok, "keys", "ca", "status", "--json").says(`"joined_with_old_ca":["off"]`)

	off.commits("fleet/off/x")
	first.run(ok, "keys", "ca", "retire")
	off.commits("fleet/off/x")
	visited.commits("fleet/visited/x")
}

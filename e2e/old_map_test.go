package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// leaveAnOldMap has node-1 miss a change, and then be the only node that runs. It returns the others.
func (c cluster) leaveAnOldMap(change ...string) (stopped []string) {
	c.t.Helper()
	stopped = []string{"node-2", "node-3"}
	check(c.t, c.Stop("node-1"))
	c.resize(ok, change...)
	c.each(stopped, c.Stop)
	check(c.t, c.Restart("node-1"))
	return stopped
}

func TestAnOperatorIsShownNoOldListOfShards(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	olga := c.admin().enroll("olga", "--role", "operator")
	stopped := c.leaveAnOldMap("retention", "--history", "400d")
	olga.run(failed, "keys", "status", "--timeout", patience.String()).says("the control group does not answer")
	olga.run(failed, "shard", "list", "--timeout", "10s")
	c.each(stopped, c.restart)
	olga.run(ok, "shard", "list", "--timeout", patience.String()).says("node-1")
}

func TestTheStateOfTheCAIsNotJudgedByAnOldListOfMachines(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	stopped := c.leaveAnOldMap("node", "add", "--dir", c.Path(""))
	c.admin().run(failed, "keys", "ca", "status", "--timeout", "3s").says("control group")
	c.each(stopped, c.restart)
	c.admin().run(ok, "keys", "ca", "status", "--timeout", patience.String()).says("node-4")
	check(t, c.Adopt())
	c.balanced()
	c.resize(ok, "keys", "ca", "rotate").says("node-4")
}

func TestTheCAIsNotReplacedByAnOldListOfMachines(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})

	// The command reads what it is to keep after its survey, so a pipe holds it there while a machine is added.
	keep, before := filepath.Join(t.TempDir(), "pipe"), string(read(c.Path("ca.pem")))
	check(t, syscall.Mkfifo(keep, 0o600))
	rotate := c.admin().spawn("keys", "ca", "rotate", "--keep", keep, "--timeout", (3 * patience).String())
	var pipe *os.File
	eventually(t, "the survey is over", func() bool {
		pipe, _ = os.OpenFile(keep, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return pipe != nil
	})
	resizer := must(deploy.NewResizer(c.admin().profile))
	defer resizer.Close()
	must(resizer.Change(patient(t), &pb.MapChange{Anchors: []*pb.AnchorInfo{{Name: "anchor-9", Address: "127.0.0.1:1", Set: "other"}}}))
	must(pipe.Write(read(filepath.Join(c.Path("node-1"), folder.CertificateFile))))
	check(t, pipe.Close())

	rotate.exits(failed).says("were changed meanwhile")
	if string(read(c.Path("ca.pem"))) != before {
		t.Fatal("the CA was replaced without anchor-9")
	}
}

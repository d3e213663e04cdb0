package e2e

import (
	"net/http"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestServicesOutlastAHangup(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Anchors: 1})
	services := []*command{}
	for _, name := range c.Machines() {
		check(t, c.Stop(name))
		services = append(services, c.admin().spawn("serve", c.Path(name)).willSay("listening"))
	}
	a, release := c.appliance("config"), filepath.Join(t.TempDir(), "release")
	a.commit("one")
	g := c.admin().gateway(socketPath(t))
	services = append(services, g.command, a.agent(`until [ -e '`+release+`' ]; do sleep 0.05; done; echo finished >>'`+a.log+`'`))
	a.ran("1=one")
	for range 2 {
		for _, service := range services {
			check(t, service.Signal(syscall.SIGHUP))
			service.willSay("ignoring SIGHUP")
		}
	}
	check(t, syscall.Mkdir(release, 0o700))
	a.ran("1=one finished")
	g.put("config", g.newID(), "two").is(http.StatusOK)
	a.ran("1=one finished 2=two finished")
}

func TestAHangupEndsACommitAsUnknown(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	catch := d.trap.LoseReply()
	line := d.with(d.contents).spawn("commit", "a", "-", "--json", "--timeout", patience.String())
	await(t, "the reply is lost", catch.Answered)
	check(t, line.Signal(syscall.SIGHUP))
	line.exits(unknown).says("hangup").verdict("unknown")
}

package browser

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// rig is a real cluster, the page command, and a browser on its page.
type rig struct {
	tab
	*local.Cluster
	client  *ledgerlock.Client
	command *local.Process
}

func start(t *testing.T) rig {
	r := rig{Cluster: local.StartTest(t, local.Options{})}
	r.client = must.Get(ledgerlock.New(r.AdminProfile(), ledgerlock.WithStateDir(t.TempDir())))
	t.Cleanup(func() { _ = r.client.Close() })
	cmd := exec.Command(must.Get(local.Binary()), "page", "--profile", r.Path("admin.toml"), "--state", t.TempDir())
	cmd.Stderr = os.Stderr
	output := must.Get(cmd.StdoutPipe())
	r.command = must.Get(local.Spawn(cmd))
	t.Cleanup(func() { must.Do(r.command.Stop()) })
	r.tab = open(t, strings.TrimSpace(must.Get(bufio.NewReader(output).ReadString('\n'))))
	return r
}

func TestThePageFollowsTheCluster(t *testing.T) {
	r := start(t)
	r.shows("#headline", "Healthy")
	r.rows("#nodes", 3)
	r.rows("#anchors", 3)
	r.rows("#shards", 4)
	r.shows("#nodes", " free")
	r.enter("[name=object]", "half typed")

	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for i := 0; ctx.Err() == nil; i++ {
			_, _ = r.client.Put(ctx, fmt.Sprint("object-", i%50), []byte("contents"))
		}
	}()
	r.until("#rate", "a rate", func(text string) bool { return strings.ContainsAny(text, "123456789") })
	r.shows("#p99", " ms")
	stop()
	<-stopped
	r.until("#rate", "0", func(text string) bool { return text == "0" })

	must.Get(r.client.Admin().RotateKeys(t.Context(), false))
	r.shows("#rotation", "generation 2", "3 of 3 shards", "all below 2")

	r.each(r.Kill, "node-3", "anchor-2")
	r.shows("#headline", "Serving, with problems")
	r.shows("#problems", "node-3: unreachable", "anchor-2: ")
	r.shows("#nodes tr", "node-3") // the worst come first
	r.shows("#shards", "node-3 (out)")
	r.screenshot("degraded")
	r.each(r.Kill, "node-2")
	r.shows("#headline", "3 of 3 shards not serving")
	r.shows("#rotation", "the control group does not answer")
	r.each(r.Kill, "node-1")
	r.shows("#silence", "The cluster does not answer", "What follows is from")
	r.screenshot("silent")
	r.each(func(name string) error { return r.Restart(name) }, "node-1", "node-2", "node-3", "anchor-2")
	r.shows("#headline", "Healthy")

	if typed := r.value(`document.querySelector("[name=object]").value`); typed != "half typed" {
		t.Errorf("refreshing changed what was typed, to %q", typed)
	}
	must.Do(r.command.Stop())
	r.shows("#lost", "out of date")
}

func (r rig) each(act func(name string) error, names ...string) {
	r.t.Helper()
	for _, name := range names {
		must.Do(act(name))
	}
}

func TestTheLookUpAnswersAndClosesNothing(t *testing.T) {
	r := start(t)
	ctx := t.Context()
	// Names that would be markup, or would break a URL, if they were not kept as text.
	for _, object := range []string{"site/7/config", `<b id="markup">bold</b> & "quotes"`, "a?b=c&id=d#e %41+ü"} {
		id := must.Get(r.client.NewID(ctx))
		r.lookUp(object, id.String())
		r.shows("#answer", "Unknown", "It may still commit")
		if v := must.Get(r.client.Put(ctx, object, []byte("secret contents"), ledgerlock.WithID(id))); v.Outcome != ledgerlock.Committed {
			t.Fatalf("after a look-up, the ID could not commit: %s", v)
		}
		r.lookUp(object, " "+id.String()+" ")
		r.shows("#answer", "Committed", "It made version 1", fmt.Sprintf("%q", object))
		if r.value(`document.getElementById("markup")`) != "null" || r.value(`document.querySelector("[name=object]").value`) != object {
			t.Errorf("%q did not stay text", object)
		}

		response := must.Get(http.Get(r.value(`document.getElementById("proof").href`)))
		saved := filepath.Join(t.TempDir(), "verdict.json")
		must.Do(os.WriteFile(saved, must.Get(io.ReadAll(response.Body)), 0o600))
		must.Do(response.Body.Close())
		if out, err := exec.Command(must.Get(local.Binary()), "verify", saved, "--ca", r.Path("ca.pem")).CombinedOutput(); err != nil {
			t.Errorf("the downloaded proof does not verify: %v: %s", err, out)
		}
	}

	id := must.Get(r.client.NewID(ctx))
	must.Get(r.client.Resolve(ctx, "site/7/config", id))
	r.lookUp("site/7/config", id.String())
	r.shows("#answer", "Closed", "never will", "resolved")
	r.screenshot("closed")
	r.lookUp("site/7/config", "<i>17</i>")
	r.shows("#answer", "No answer", `"<i>17</i>" is not a UUID`)
	r.lookUp(strings.Repeat("x", 513), id.String())
	r.shows("#answer", "No answer", "512")

	r.each(r.Kill, "node-1", "node-2")
	r.lookUp("site/7/config", id.String())
	r.shows("#answer", "No answer", "says nothing about the ID")
}

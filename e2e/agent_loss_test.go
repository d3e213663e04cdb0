package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// loseShardOf has a shard lose what happens in between, and accepts that.
func (a *appliance) loseShardOf(object string, between func()) {
	c, admin, backup, saved := a.cluster, a.cluster.admin(), a.t.TempDir(), map[string]string{}
	admin.run(ok, "backup", "create", backup)
	between()
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) (err error) { saved[name], err = c.SaveData(name); return err })
	c.each(c.Machines(), c.restart)
	witness := c.client()
	shard := must(witness.Put(patient(a.t), object, []byte("lost"))).Receipt.Shard
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) error { return c.RestoreData(name, saved[name]) })
	check(a.t, c.HideRestore(patient(a.t)))
	c.each(c.Machines(), c.restart)
	if _, err := witness.Head(patient(a.t), object); !errors.Is(err, ledgerlock.ErrRolledBack) {
		a.t.Fatal("the shard has not halted:", err)
	}
	accept := []string{"accept-loss", fmt.Sprint(shard), "--from", backup}
	admin.run(ok, append(accept, "--confirm", admin.token(accept...))...)
	a.operator = c.client()
}

func TestAgentDropsAVersionThatIsLostBeforeItPassesTheCheck(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Shards: 1}).appliance("config")
	ready := filepath.Join(t.TempDir(), "ready")
	a.commit("kept")
	var agent *command
	a.loseShardOf("other", func() {
		agent = a.agent("", "--check", fmt.Sprintf(`grep -qv lost "$1" || { echo checking; until [ -e '%s' ]; do sleep 0.1; done; echo passed; }`, ready))
		a.ran("1=kept")
		a.commit("lost")
		agent.willSay("checking")
	})
	agent.willSay("has lost version 2")
	check(t, os.WriteFile(ready, nil, 0o600))
	agent.willSay("passed")
	a.commit("anew")
	a.ran("1=kept 2=anew")
}

func TestAgentMakesItsMarkerAndItsReportAgainAfterALoss(t *testing.T) {
	t.Parallel()
	// Each case loses one of two shards, which has only the marker or only the report.
	half := func(object string) uint64 { return proof.Locate(object) >> 63 }
	nameWhere := func(stem string, fits func(string) bool) string {
		for i := 0; ; i++ {
			if name := fmt.Sprint(stem, i); fits(name) {
				return name
			}
		}
	}
	for _, losesMarker := range []bool{true, false} {
		t.Run(fmt.Sprint("the marker: ", losesMarker), func(t *testing.T) {
			t.Parallel()
			config := nameWhere("config", func(name string) bool {
				return half(fleet.ReportMarker("status", name)) != half("status") && (half(name) == half("status")) == losesMarker
			})
			a := start(t, local.Options{Shards: 2}).appliance(config)
			a.commit("one")
			a.loseShardOf(nameWhere("other", func(name string) bool { return half(name) != half(config) }), func() {
				a.agent("", "--report", "status")
				eventually(t, "it has reported", func() bool { return must(a.cluster.client().Head(patient(t), "status")).Version > 0 })
			})
			a.reported("1 applied")
			eventually(t, "the marker is back", func() bool {
				return must(a.operator.Head(patient(t), fleet.ReportMarker("status", config))).Version > 0
			})
			a.ran("1=one")
		})
	}
}

// A rollout needs the marker as proof of an agent whose reported versions a loss or a retention has taken.
func TestAgentReplacesAMarkerOfTheSecondRelease(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	marker := fleet.ReportMarker("status", "config")
	check(t, must(a.operator.Put(patient(t), marker, []byte("config"))).Err())
	a.commit("one")
	agent := a.agent("", "--report", "status")
	a.reported("1 applied")
	agent.terminate()
	a.commit("two")
	a.agent("", "--report", "status")
	a.reported("2 applied, 1 applied")
	if v := must(a.operator.Get(patient(t), marker)); v.Head().Version != 2 || string(v.Contents) == "config" {
		t.Errorf("the marker has version %d, and holds %q", v.Head().Version, v.Contents)
	}
}

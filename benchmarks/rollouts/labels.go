package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var labelled = flag.Bool("labels", false, "time only labelling every name, and the commands that select by labels; -waves may then select ring=0, which is 1%, and ring=1, which is 9%")

// timeLabels gives each object's name one of 1,000 sites, of 10 models and of three rings.
func (r rig) timeLabels(ctx context.Context, objects []string, newID func() ledgerlock.ID) {
	table := []byte("name,site,model,ring\n")
	for i, object := range objects {
		table = fmt.Appendf(table, "%s,s%d,m%d,%d\n", strings.TrimPrefix(object, "site/"), i%1000, i/7%10, min((i%100+8)/9, 2))
	}
	must.Do(os.WriteFile(filepath.Join(r.dir, "labels.csv"), table, 0o600))
	r.time("label --list", "changed", len(objects), "label --list labels.csv --column name --new")
	r.time("rollout of one site", "committed", (len(objects)+999)/1000, "rollout one --select site=s0 --id", newID())
	if *waves != "" {
		r.timeWaves(ctx, objects[:min(*online, len(objects))], newID)
		return
	}
	r.time("rollout, no selector", "committed", len(objects), "rollout one --id", newID())
	r.time("rollout, selecting all", "committed", len(objects), "rollout one --select site,model!=none --id", newID())
}

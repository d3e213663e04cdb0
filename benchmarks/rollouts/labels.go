package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var labelled = flag.Bool("labels", false, "time only labelling every name, and rollouts with and without selectors; with -reports, also in waves, for which every agent is connected")

// timeLabels gives each object's name one of 1,000 sites, of 10 models and of three rings, which have 1%, 9% and 90% of them.
func (r rig) timeLabels(ctx context.Context, objects []string, newID func() ledgerlock.ID) {
	table := []byte("name,site,model,ring\n")
	for i, object := range objects {
		table = fmt.Appendf(table, "%s,s%d,m%d,%d\n", strings.TrimPrefix(object, "site/"), i%1000, i/7%10, ringOf(i, len(objects)))
	}
	must.Do(os.WriteFile(filepath.Join(r.dir, "labels.csv"), table, 0o600))
	r.enrollAll(ctx, objects)
	r.time("label --list", "changed", len(objects), "label --list labels.csv --column name")
	for i := range 3 {
		r.time("label one", "changed", 1, "label 00001", fmt.Sprint("spare=", i))
	}
	r.time("token create --replace", "uses", 1, "token create --name 00001 --replace")
	r.time("clients --select", "labels", -1, "clients --select site=s1")
	r.time("clients --by", "names", len(objects)-len(objects)/10, "clients --by ring")
	r.time("rollout of one site", "committed", (len(objects)+999)/1000, "rollout one --select site=s0 --id", newID())
	r.time("rollout, no selector", "committed", len(objects), "rollout one --id", newID())
	r.time("rollout, selecting all", "committed", len(objects), "rollout one --select site,model!=none --id", newID())
	if !*reports {
		return
	}
	r.report(ctx, newID())
	defer r.connect(ctx, objects)()
	for _, waves := range []string{"ring=0;ring=1;100%", "1%,10%,100%"} {
		wait := r.applyNext(ctx, objects)
		r.time(waves, "committed", len(objects), "rollout one --waves", waves, "--id", newID())
		wait()
	}
}

// ringOf makes the same waves as 1%,10%,100% does.
func ringOf(place, objects int) int { return min((place*100/objects+8)/9, 2) }

// enrollAll puts the objects' names in the register and the record. It makes no certificates, which no command here would use.
func (r rig) enrollAll(ctx context.Context, objects []string) {
	keeper, expires := adminrecord.Connect(r.AdminProfile(), time.Minute), time.Now().Add(time.Hour)
	defer keeper.Pool.Close()
	must.Get(manage.Record(ctx, keeper.Pool, func(yield func(register.Entry) bool) {
		for _, object := range objects {
			if !yield(register.Entry{Identity: pki.Identity{Role: pki.Client, Name: strings.TrimPrefix(object, "site/"), Read: []string{object + "/"}, Expires: expires}}) {
				return
			}
		}
	}))
	must.Do(keeper.Sync(ctx))
}

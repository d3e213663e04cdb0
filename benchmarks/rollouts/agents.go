package main

import (
	"context"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// agentsOfConn is how many agents a node lets one connection stand for.
const agentsOfConn = 64

func reportOf(object string) string { return object + ".status" }

// report commits what each appliance's agent would, once it had applied the head.
func (r rig) report(ctx context.Context, id ledgerlock.ID) {
	var heads []ledgerlock.Entry
	for entry, err := range r.client.List(ctx, "site/") {
		heads = append(heads, must.Get(entry, err))
	}
	pipeline := r.client.Pipeline(ledgerlock.PipelineLimits{})
	done := func(v ledgerlock.Verdict, err error) { must.Do(must.Get(v, err).Err()) }
	for _, e := range heads {
		name, outcome := reportOf(e.Object), fleet.Outcome{Status: fleet.Applied, Version: e.Head.Version, ID: id, Hash: e.Head.Hash}
		must.Do(pipeline.Put(ctx, fleet.ReportMarker(name, e.Object), []byte(e.Object), done))
		must.Do(pipeline.Put(ctx, name, fleet.AddToReport(nil, e.Object, outcome), done))
	}
	pipeline.Wait()
}

// connect watches the markers of some objects' reports, as their agents would, until the result is called.
func (r rig) connect(ctx context.Context, objects []string) (leave func()) {
	var clients []*ledgerlock.Client
	var started sync.WaitGroup
	for share := range slices.Chunk(objects, agentsOfConn) {
		client := must.Get(ledgerlock.New(r.AdminProfile(), ledgerlock.WithStateDir(filepath.Join(r.dir, "agents", strconv.Itoa(len(clients))))))
		clients = append(clients, client)
		started.Add(len(share))
		for _, object := range share {
			go func() {
				for _, err := range client.Watch(ctx, fleet.ReportMarker(reportOf(object), object), ledgerlock.Head{}, ledgerlock.WithoutContents()) {
					if err == nil {
						started.Done() // A marker has one version.
					}
				}
			}()
		}
		if len(clients)%32 == 0 {
			started.Wait()
		}
	}
	started.Wait()
	return func() {
		for _, client := range clients {
			must.Do(client.Close())
		}
	}
}

package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const (
	// agentsOfConn is how many agents a node lets one connection stand for.
	agentsOfConn = 64
	reportSuffix = ".status"
	// reporters is how many pipelines commit the agents' reports.
	reporters = 4
)

func markerOf(object string) string { return fleet.ReportMarker(object+reportSuffix, object) }

func requireCommit(v ledgerlock.Verdict, err error) { must.Do(must.Get(v, err).Err()) }

// inShares divides some items among up to n goroutines.
func inShares[T any](items []T, n int, do func(share []T)) {
	var all sync.WaitGroup
	for share := range slices.Chunk(items, len(items)/n+1) {
		all.Go(func() { do(share) })
	}
	all.Wait()
}

func reportApplied(ctx context.Context, pipeline *ledgerlock.Pipeline, object string, head ledgerlock.Head, id ledgerlock.ID) {
	outcome := fleet.Outcome{Status: fleet.Applied, Version: head.Version, ID: id, Hash: head.Hash, NamesWatches: true}
	must.Do(pipeline.Put(ctx, object+reportSuffix, fleet.AddToReport(nil, object, outcome), requireCommit))
}

// report commits what each appliance's agent would, once it had applied the head.
func (r rig) report(ctx context.Context, id ledgerlock.ID) {
	var heads []ledgerlock.Entry
	for entry, err := range r.client.List(ctx, "site/") {
		heads = append(heads, must.Get(entry, err))
	}
	inShares(heads, reporters, func(share []ledgerlock.Entry) {
		pipeline := r.client.Pipeline(ledgerlock.PipelineLimits{})
		inShares(share, 256, func(part []ledgerlock.Entry) { // A marker's contents take a call.
			for _, e := range part {
				must.Do(pipeline.Put(ctx, markerOf(e.Object), must.Get(r.markerContents(ctx, e.Object+reportSuffix, e.Object)), requireCommit))
				reportApplied(ctx, pipeline, e.Object, e.Head, id)
			}
		})
		pipeline.Wait()
	})
}

// applyNext has the agents of some objects each report its next version, as soon as that is committed. The result waits for them all.
func (r rig) applyNext(ctx context.Context, objects []string) (wait func()) {
	owing := make(map[string]bool, len(objects))
	for _, object := range objects {
		owing[object] = true
	}
	query := ledgerlock.FollowQuery{Prefix: "site/", After: must.Get(r.client.CursorFromNow(ctx, "site/"))}
	changes := make(chan ledgerlock.Change, 1<<16)
	var all sync.WaitGroup
	all.Go(func() {
		defer close(changes)
		for batch, err := range r.client.Follow(ctx, query) {
			for _, c := range must.Get(batch, err).Changes {
				if owing[c.Object] {
					delete(owing, c.Object)
					changes <- c
				}
			}
			if len(owing) == 0 {
				return
			}
		}
	})
	for range reporters {
		all.Go(func() {
			pipeline := r.client.Pipeline(ledgerlock.PipelineLimits{})
			for c := range changes {
				reportApplied(ctx, pipeline, c.Object, c.Head(), c.ID)
			}
			pipeline.Wait()
		})
	}
	return all.Wait
}

// connect watches the markers of some objects' reports, as their agents would, until the result is called.
// It names no heartbeat and sends none, so they are online for ten minutes.
func (r rig) connect(ctx context.Context, objects []string) (leave func()) {
	ctx, leave = context.WithCancel(ctx)
	admin := r.AdminProfile()
	inShares(slices.Collect(slices.Chunk(objects, agentsOfConn)), 32, func(groups [][]string) {
		for i, group := range groups {
			p := must.Get(enrolment.Enroll(admin, fmt.Sprint("agents-", strings.TrimPrefix(group[0], "site/")), nil, []string{"site/"}))
			stream := must.Get(transport.TLS{Credentials: p.Credentials}.Dial(ctx, p.Addresses[i%len(p.Addresses)], pki.Node, time.Minute))
			conn := transport.NewConn(host.Real, stream, new(pb.Hello))
			context.AfterFunc(ctx, conn.Close)
			for n, object := range group {
				conn.Send(&pb.Request{Tag: uint64(n + 1), Object: markerOf(object), Call: &pb.Request_Watch{Watch: &pb.Watch{Version: 1}}})
			}
			conn.Send(&pb.Request{Tag: agentsOfConn + 1, Call: &pb.Request_Ping{Ping: new(pb.Ping)}})
			must.Get(conn.ReceiveHello())
			for reply := new(pb.Reply); reply.Tag != agentsOfConn+1; {
				reply.Reset()
				must.Do(conn.Receive(reply, transport.MaxRequest))
			}
		}
	})
	return leave
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/errcode"
)

const (
	// enoughChanges ends an answer. The batch that reaches it is sent whole.
	enoughChanges = 10_000
	// maxGathering bounds the memory of watches that are far behind, at about 10 MiB each.
	maxGathering = 16
	// maxCursor is more than the cursor of the largest cluster takes, in bytes.
	maxCursor = 1 << 20
	maxWait   = 3600 // seconds
)

// watched is the answer to a watch. Its cursor has passed exactly its gaps and versions.
type watched struct {
	Gaps     []ledgerlock.Gap    `json:"gaps"`
	Versions []ledgerlock.Change `json:"versions"`
	Cursor   ledgerlock.Cursor   `json:"cursor"`
	More     bool                `json:"more"`
}

func (w *watched) empty() bool { return len(w.Gaps)+len(w.Versions) == 0 }

// watch is a long poll.
func (g *gateway) watch(r *request) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	defer context.AfterFunc(r.Context(), cancel)()
	answer := watched{Gaps: []ledgerlock.Gap{}, Versions: []ledgerlock.Change{}}
	began := time.Now()
	wait, err := r.number("wait", maxWait)
	if err == nil {
		answer.Cursor, err = g.cursorOf(r)
	}
	query := ledgerlock.FollowQuery{Prefix: r.query.Get("prefix")}
	if err == nil {
		err = g.gather(ctx, query, &answer)
	}
	if errors.Is(err, errShardDown) { // The other shards may commit while it waits for that one.
		err = g.awaitShard(ctx, query, &answer)
	}
	if left := min(time.Duration(wait)*time.Second, g.timeout*9/10) - time.Since(began); err == nil && answer.empty() && left > 0 {
		err = g.awaitVersions(ctx, query, &answer, left)
	}
	if err == nil {
		writeJSON(r.w, http.StatusOK, answer)
	}
	return err
}

// cursorOf returns where a watch starts.
func (g *gateway) cursorOf(r *request) (cursor ledgerlock.Cursor, err error) {
	text := []byte(r.query.Get("cursor"))
	if r.Method == http.MethodPost {
		if text, err = io.ReadAll(io.LimitReader(r.Body, maxCursor)); err != nil {
			return cursor, badRequest("the body: %v", err)
		}
	}
	switch from := r.query.Get("from"); {
	case r.query.Has("from") && from != "now":
		return cursor, badRequest("the parameter from can only be now")
	case strings.HasSuffix(r.query.Get("prefix"), "*"):
		return cursor, badRequest("a prefix is plain text, and covers every name that starts with it: leave out the *")
	case len(text) > 0:
		err = cursor.UnmarshalText(text)
	case from == "now":
		return g.client.CursorFromNow(r.ctx, r.query.Get("prefix"))
	}
	return cursor, err
}

var errShardDown = errors.New("a shard does not answer")

// awaitShard waits until a shard that is down answers, or until any shard has something. It fails only if ctx ends first.
func (g *gateway) awaitShard(ctx context.Context, query ledgerlock.FollowQuery, answer *watched) error {
	for {
		// One reading ends once the shard is back, and the other waits for versions meanwhile. Both start from the same cursor.
		both, cancel := context.WithCancel(ctx)
		var waiting sync.WaitGroup
		gathered, awaited := *answer, *answer
		waiting.Go(func() {
			if _ = g.awaitVersions(both, query, &awaited, g.timeout); !awaited.empty() { // The other reading meets any error too.
				cancel()
			}
		})
		err := g.gather(both, query, &gathered)
		cancel()
		if waiting.Wait(); !awaited.empty() {
			*answer, answer.More = awaited, true
			return nil
		} else if *answer = gathered; !errors.Is(err, errShardDown) {
			return err
		}
	}
}

// gather adds what has been committed so far. It does not wait long for a shard that is down, and then fails with errShardDown if it has nothing.
func (g *gateway) gather(ctx context.Context, query ledgerlock.FollowQuery, answer *watched) error {
	if g.gathering.Acquire(ctx, 1) != nil {
		return fmt.Errorf("the gateway is busy: %w", context.Cause(ctx))
	}
	defer g.gathering.Release(1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	query.After, query.Once, query.OnTrouble = answer.Cursor, true, func(error) { cancel(errShardDown) }
	lastBatch := time.Time{}
	for batch, err := range g.client.Follow(ctx, query) {
		if err != nil && answer.empty() && errors.Is(context.Cause(ctx), errShardDown) {
			return errShardDown
		} else if err != nil {
			// A long way through other prefixes' versions is progress too, or else the caller would never get past it.
			answer.More = ctx.Err() != nil && errcode.Of(err) == "" && (!answer.empty() || time.Since(lastBatch) < g.timeout/4)
			if !answer.More {
				return err
			}
			break
		}
		if lastBatch = time.Now(); !answer.add(batch) {
			break
		}
	}
	return nil
}

// add reports whether the answer has room for more. Its gaps come before its versions, so a batch that takes some of those back is left for the next.
func (w *watched) add(batch ledgerlock.Batch) bool {
	for _, gap := range batch.Gaps {
		if w.More = gap.Cause == ledgerlock.GapRewind && len(w.Versions) > 0; w.More {
			return false
		}
	}
	w.Gaps, w.Versions, w.Cursor = append(w.Gaps, batch.Gaps...), append(w.Versions, batch.Changes...), batch.Cursor
	w.More = len(w.Gaps)+len(w.Versions) >= enoughChanges
	return !w.More
}

// awaitVersions adds the first batch that has something, if one comes in time.
func (g *gateway) awaitVersions(ctx context.Context, query ledgerlock.FollowQuery, answer *watched, wait time.Duration) (trouble error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	query.After, query.OnTrouble = answer.Cursor, func(cause error) { trouble = cause }
	for batch, err := range g.client.Follow(ctx, query) {
		if err != nil && ctx.Err() != nil && errcode.Of(err) == "" {
			break
		} else if err != nil {
			return err
		}
		if answer.add(batch); !answer.empty() {
			return nil
		}
	}
	return trouble
}

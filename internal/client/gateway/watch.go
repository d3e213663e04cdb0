package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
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
	wait, err := r.number("wait", maxWait)
	if err == nil {
		answer.Cursor, err = g.cursorOf(r)
	}
	query := ledgerlock.FollowQuery{Prefix: r.query.Get("prefix")}
	if err == nil {
		err = g.gather(ctx, query, &answer)
	}
	if err == nil && answer.empty() && wait > 0 {
		err = g.awaitVersions(ctx, query, &answer, min(time.Duration(wait)*time.Second, g.timeout*9/10))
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

// gather adds what has been committed so far. Once it has something, it does not wait long for a shard that is down.
func (g *gateway) gather(ctx context.Context, query ledgerlock.FollowQuery, answer *watched) error {
	if g.gathering.Acquire(ctx, 1) != nil {
		return fmt.Errorf("the gateway is busy: %w", context.Cause(ctx))
	}
	defer g.gathering.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	query.After, query.Once, query.OnTrouble = answer.Cursor, true, func(error) {
		if !answer.empty() {
			cancel()
		}
	}
	lastBatch := time.Time{}
	for batch, err := range g.client.Follow(ctx, query) {
		if err != nil {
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

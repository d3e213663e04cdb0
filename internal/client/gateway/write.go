package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

var errTooLarge = refusal{http.StatusRequestEntityTooLarge, "too_large", fmt.Sprintf("contents have at most %d bytes", ledgerlock.MaxContents)}

func (g *gateway) newID(r *request) error {
	id, err := g.client.NewID(r.ctx)
	if err == nil {
		g.ids.add(id, g.state.Opens(r.ctx))
		writeJSON(r.w, http.StatusOK, map[string]ledgerlock.ID{"id": id})
	}
	return err
}

// write answers with the verdict of a call. The expected head is nil if any will do.
func (g *gateway) write(r *request, call func(id ledgerlock.WriteOption, expected *ledgerlock.Head) (ledgerlock.Verdict, error)) error {
	id, err := idempotencyKey(r.Header)
	if err != nil {
		return err
	}
	var v ledgerlock.Verdict
	expected, err := expectedHead(r.Header)
	if err == nil {
		err = g.state.Refresh(r.ctx)
	}
	if err == nil { // The write begins here, before it waits for room or for its body.
		begun := g.state.Heads(r.object).BeginWrite(r.ctx, proof.Writer{})
		defer begun.End()
		begun.Relay()
		if r.ctx, err = begun.Within(r.ctx), intent.ErrMayPrecedeOpen; begun.LastOpen() <= g.opensBefore(r, id) {
			v, err = call(ledgerlock.WithID(id), expected)
		} else {
			_, _ = io.CopyN(io.Discard, r.Body, ledgerlock.MaxContents) // Otherwise the caller might get a reset in place of the answer.
		}
	}
	if errors.Is(cmp.Or(err, v.Cause), intent.ErrMayPrecedeOpen) {
		g.state.AwaitWatchers(r.ctx) // The caller's next connection then counts as later than the Open.
		r.w.Header().Set("Connection", "close")
	}
	v.Object, v.ID = r.object, id
	writeVerdict(r.w, v, expected, err)
	return nil
}

func (g *gateway) put(r *request) error {
	return g.write(r, func(id ledgerlock.WriteOption, expected *ledgerlock.Head) (none ledgerlock.Verdict, _ error) {
		size := r.ContentLength
		if size > ledgerlock.MaxContents {
			return none, errTooLarge
		} else if size < 0 {
			size = ledgerlock.MaxContents
		}
		if err := g.hold(r, size); err != nil {
			return none, err
		}
		// The caller's time to send did not run while it waited. A connection that has no deadline needs no new one.
		_ = http.NewResponseController(r.w).SetReadDeadline(time.Now().Add(transferTimeout))
		contents, err := r.contents()
		read := int64(len(contents))
		g.held.Release(size - read)
		defer g.held.Release(read)
		switch {
		case err != nil:
			return none, err
		case expected == nil:
			return g.client.Put(r.ctx, r.object, contents, id)
		}
		return g.client.Commit(r.ctx, r.object, *expected, contents, id)
	})
}

// contents returns the whole body as it came, or an error. Empty contents are usually what a failed step has left.
func (r *request) contents() ([]byte, error) {
	if r.Header.Get("Content-Encoding") != "" || r.Header.Get("Content-Range") != "" {
		return nil, badRequest("the body is the whole contents as they are, with no Content-Encoding or Content-Range")
	}
	contents, err := io.ReadAll(http.MaxBytesReader(r.w, r.Body, ledgerlock.MaxContents))
	switch {
	case errors.As(err, new(*http.MaxBytesError)):
		return nil, errTooLarge
	case errors.Is(err, os.ErrDeadlineExceeded): // The request may be sound, so the caller is to send it again.
		return nil, fmt.Errorf("the body did not arrive within %s", transferTimeout)
	case err != nil:
		return nil, badRequest("reading the body: %v", err)
	case len(contents) == 0 && r.query.Get("allow_empty") != "true":
		return nil, badRequest("the body is empty. If that is meant, add ?allow_empty=true")
	}
	return contents, nil
}

func (g *gateway) delete(r *request) error {
	return g.write(r, func(id ledgerlock.WriteOption, expected *ledgerlock.Head) (ledgerlock.Verdict, error) {
		if expected == nil {
			return g.client.Delete(r.ctx, r.object, id)
		}
		return g.client.DeleteIf(r.ctx, r.object, *expected, id)
	})
}

func (g *gateway) resolve(r *request) error {
	if r.query.Get("creation") == "true" {
		return r.ask(g.client.ResolveCreation)
	}
	return r.ask(g.client.Resolve)
}

func (g *gateway) lookup(r *request) error { return r.ask(g.client.Lookup) }

// ask answers with the verdict of the ID in the query.
func (r *request) ask(call func(context.Context, string, ledgerlock.ID) (ledgerlock.Verdict, error)) error {
	id, err := ledgerlock.ParseID(r.query.Get("id"))
	if err != nil {
		return badRequest("the parameter id: %v", err)
	}
	v, err := call(r.ctx, r.object, id)
	writeVerdict(r.w, v, nil, err)
	return nil
}

package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// maxPage is the most objects or versions in one answer, and the default.
const maxPage = 1000

// number returns a parameter from 1 to most, or 0 if there is none.
func (r *request) number(name string, most uint64) (uint64, error) {
	if !r.query.Has(name) {
		return 0, nil
	}
	n, err := strconv.ParseUint(r.query.Get(name), 10, 64)
	if err != nil || n < 1 || n > most {
		return 0, badRequest("the parameter %s is a number from 1 to %d", name, most)
	}
	return n, nil
}

func (g *gateway) get(r *request) error {
	version, err := r.number("version", math.MaxInt64)
	if err != nil {
		return err
	}
	// Asking for the head first keeps the reads of a shard that is down from taking the room of all others.
	head, err := g.client.Head(r.ctx, r.object)
	if err != nil {
		return err
	}
	if version == 0 && namesHead(r.Header, "If-None-Match", head) { // A caller that polls is spared the contents' way to the gateway too.
		for v, err := range g.client.History(r.ctx, r.object, head.Version) {
			if err == nil && !v.Receipt.Deleted && v.Receipt.Head() == head {
				return r.answerRead(v, nil)
			}
			break
		}
	}
	if err := g.hold(r, ledgerlock.MaxContents); err != nil {
		return err
	}
	var value ledgerlock.Value
	if version == 0 {
		value, err = g.client.Get(r.ctx, r.object)
	} else {
		value, err = g.client.GetVersion(r.ctx, r.object, ledgerlock.Version(version))
	}
	size := int64(len(value.Contents))
	g.held.Release(ledgerlock.MaxContents - size)
	defer g.held.Release(size)
	_ = http.NewResponseController(r.w).SetWriteDeadline(time.Now().Add(transferTimeout)) // A caller that reads nothing gives its room up then.
	if errors.Is(err, ledgerlock.ErrDeleted) {
		r.describeVersion(value.Verdict)
	}
	if err != nil {
		return err
	}
	return r.answerRead(value.Verdict, value.Contents)
}

func (r *request) describeVersion(v ledgerlock.Verdict) {
	h := r.w.Header()
	h.Set("ETag", entityTag(v.Receipt.Head()))
	h.Set("Ledgerlock-Version", fmt.Sprint(v.Receipt.Version))
	h.Set("Ledgerlock-Id", v.ID.String())
}

// answerRead sends a version's contents, unless the request's conditions say otherwise.
func (r *request) answerRead(v ledgerlock.Verdict, contents []byte) error {
	r.describeVersion(v)
	switch head := v.Receipt.Head(); {
	case r.Header["If-Match"] != nil && !namesHead(r.Header, "If-Match", head):
		return refusal{http.StatusPreconditionFailed, "head_moved", fmt.Sprintf("If-Match does not name version %d", head.Version)}
	case namesHead(r.Header, "If-None-Match", head):
		r.w.WriteHeader(http.StatusNotModified)
		return nil
	}
	r.w.Header().Set("Content-Type", "application/octet-stream")
	r.w.Header().Set("Content-Length", strconv.Itoa(len(contents)))
	_, _ = r.w.Write(contents) // The caller may have left.
	return nil
}

func (g *gateway) list(r *request) error {
	err := writePage(r, "objects", g.client.ListAfter(r.ctx, r.query.Get("prefix"), r.query.Get("after")))
	if loss, lost := errors.AsType[*ledgerlock.LossError](err); lost {
		g.listingsLoss.Store(loss)
	}
	return err
}

func (g *gateway) history(r *request) error {
	from, err := r.number("from", math.MaxInt64)
	if err != nil {
		return err
	}
	return writePage(r, "versions", g.client.HistoryWithAuthors(r.ctx, r.object, ledgerlock.Version(from)))
}

// writePage gathers a whole page before it answers, so that an error never leaves a short list that looks complete.
func writePage[T any](r *request, name string, all iter.Seq2[T, error]) error {
	limit, err := r.number("limit", maxPage)
	if err != nil {
		return err
	}
	page, more := []T{}, false
	for item, err := range all {
		if err != nil {
			return err
		}
		if more = len(page) == int(cmp.Or(limit, maxPage)); more {
			break
		}
		page = append(page, item)
	}
	writeJSON(r.w, http.StatusOK, map[string]any{name: page, "more": more})
	return nil
}

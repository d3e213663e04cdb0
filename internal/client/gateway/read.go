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
	if _, err := g.client.Head(r.ctx, r.object); err != nil {
		return err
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
	h := r.w.Header()
	if err == nil || errors.Is(err, ledgerlock.ErrDeleted) {
		h.Set("ETag", entityTag(value.Head()))
		h.Set("Ledgerlock-Version", fmt.Sprint(value.Head().Version))
		h.Set("Ledgerlock-Id", value.Verdict.ID.String())
	}
	if err != nil {
		return err
	}
	h.Set("Content-Type", "application/octet-stream")
	h.Set("Content-Length", strconv.Itoa(len(value.Contents)))
	_, _ = r.w.Write(value.Contents) // The caller may have left.
	return nil
}

func (g *gateway) list(r *request) error {
	return writePage(r, "objects", g.client.ListAfter(r.ctx, r.query.Get("prefix"), r.query.Get("after")))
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

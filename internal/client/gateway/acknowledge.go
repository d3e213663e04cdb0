package gateway

import (
	"errors"
	"net/http"

	"github.com/ledgerlock/ledgerlock"
)

// acknowledge acknowledges whatever loss stands between the gateway and an object or a listing, and says which that was.
func (g *gateway) acknowledge(r *request) error {
	acknowledged := []string{}
	for {
		head, err := g.client.Head(r.ctx, r.object)
		loss, lost := errors.AsType[*ledgerlock.LossError](err)
		listed := g.listingsLoss.Load()
		if err == nil && listed != nil { // That loss names no object, and may be of another shard than this one's.
			loss, lost = listed, true
		}
		if lost {
			if listed != nil && loss.AnyObject && loss.Epoch >= listed.Epoch {
				g.listingsLoss.CompareAndSwap(listed, nil)
			}
			acknowledged, err = append(acknowledged, loss.Summary()), g.client.AcknowledgeLoss(r.ctx, loss)
		}
		if err != nil {
			return err
		} else if !lost {
			writeJSON(r.w, http.StatusOK, map[string]any{"acknowledged": acknowledged, "version": head.Version})
			return nil
		}
	}
}

package ledgerlock

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// This file has the steps of a write that seals with the key that was announced as the next, to save a round trip.
// Its request is provisional (see package seal). A shard with another active key turns that back with no verdict,
// and the write sends the same attempt with new wraps. Both copies have one ID and the same contents, so at most one commits.

// provisional is what a write knows of such a request.
type provisional struct {
	under    proof.KeyGeneration // The attempt that is being built is sealed under this generation, unless it is 0.
	replaced Hash                // This is the binding of the request that was turned back.
}

// maySealProvisionally reports whether the key that was announced is now the active one.
// A prepared request may be submitted by a build that can't wrap it again, and an Update's read has just brought the keys.
func (w *write) maySealProvisionally() bool {
	if w.kind == kindPrepare || w.kind == kindUpdate || w.view.keys.Active == 0 {
		return false
	}
	generation, allowed := w.pool.CurrentGeneration(w.view.period)
	return allowed && generation == w.view.keys.Next
}

func (w *write) sealingKeys() *seal.Keys {
	if w.provisional.under == w.view.keys.Next {
		return w.view.keys.Rotated()
	}
	return &w.view.keys
}

// turnedBack returns the transaction that was sent, if it is provisional and this answer asks for new wraps.
func (w *write) turnedBack(r result) *pb.Transaction {
	if len(r.facts) > 0 || r.err != nil {
		return nil
	}
	if t := w.sent.parse(); seal.IsProvisional(t) {
		return t
	}
	return nil
}

// rewrap sends a transaction again, with wraps for the keys that the answer has brought. If it can't, it resolves the ID.
func (w *write) rewrap(t *pb.Transaction) action {
	key, ok := w.view.keys.Key(proof.KeyGeneration(t.Wraps[0].Generation))
	if len(w.oldKey) == seal.KeySize {
		key, ok = seal.ObjectKey(w.oldKey), true
	}
	if !ok || w.view.keys.Rewrap(t, w.object, key) != nil {
		w.mine = w.identify(w.view.keys.Secret)
		return w.giveUp()
	}
	w.provisional.replaced = w.sent.binding()
	return w.send(newRequest(nil, w.cluster, w.object, t))
}

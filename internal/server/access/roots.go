package access

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// A plan's root names the rollout's prefix, which is only for the readers of that prefix. The root's own name does not
// say who those are, so the node that a client speaks to opens the root before it passes it on.

// readsRoot reports whether a client that may not read everything asks for the contents of a root.
func (s *Sender) readsRoot(request *pb.Request) bool {
	if !request.GetRead().GetContents() || s.Who.Role != pki.Client {
		return false
	}
	_, isRoot := proof.IsPlanRoot(request.Object)
	return isRoot && !s.Who.CanRead("")
}

// hideRoot replaces the reply to such a read with a refusal, unless the client may read the root's plan.
func (s *Sender) hideRoot(request *pb.Request, reply *pb.Reply) *pb.Reply {
	if !s.readsRoot(request) {
		return reply
	}
	for _, sealed := range reply.GetContents() {
		if sealed.Transaction != nil && !s.mayReadRoot(request.Object, sealed, reply.Keys.GetSecret()) {
			return refusal(pb.Reply_DENIED, proof.OthersPlan, s.Who)
		}
	}
	return reply
}

// mayReadRoot lets a root through that opens, and names no plan or one that the client may read.
func (s *Sender) mayReadRoot(root string, sealed *pb.Sealed, secret []byte) bool {
	if len(secret) != seal.KeySize || len(sealed.Key) != seal.KeySize {
		return false
	}
	for _, wrap := range sealed.Transaction.Wraps {
		packed, err := seal.Open(nil, sealed.Transaction, root, proof.KeyGeneration(wrap.Generation), seal.ObjectKey(sealed.Key), seal.ObjectSecret(secret))
		if err == nil {
			prefix, _, _, isPlan := proof.CutPlanPage(PlanNameIn(packed))
			return !isPlan || s.Who.CanRead(prefix)
		}
	}
	return false
}

// PlanNameIn returns the name in a root's contents, or "" if they are malformed.
func PlanNameIn(packed []byte) string {
	var root struct {
		Name string `json:"body"`
	}
	if r, err := gzip.NewReader(bytes.NewReader(packed)); err == nil {
		_ = json.NewDecoder(io.LimitReader(r, 8*maxRoot)).Decode(&root) // An error leaves the name empty.
	}
	return root.Name
}

package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A logged commit stays on every replica's disk, and the disk bounds a cluster's rate. The usual commit names its object's head
// twice, as the newest that its client has seen and as the one that it expects. This file leaves out what the chain implies.
//
// That rests on one fact: a chain only grows. A head that the leader has applied before it admits a request is in the chain
// of every replica that applies the request, and is the only head with that version. See journal/shorter-commits.md.

// logHeads gives an admitted commit the heads that its verdict depends on. Its binding must have been computed.
func (l *Ledger) logHeads(a *admission, request *pb.Request, gate *Gate) {
	applied := l.store.RecentHead(request.Object)
	if seen := proof.HeadOf(request.Seen); seen != (proof.Head{}) && seen != applied {
		a.seenHash, a.request.SeenEpoch = seen.Hash, request.SeenEpoch
		a.seen.Version, a.seen.Hash, a.request.Seen = uint64(seen.Version), a.seenHash[:], &a.seen
	}
	// A node of the first release could not put the hash back for a reader.
	if t := &a.transaction; applied.Version > 0 && proof.HeadOf(t.Expected) == applied && gate.levelInUse() {
		a.expected.Version = uint64(applied.Version)
		t.Expected, t.ExpectsPrevious = &a.expected, true
	}
}

// CommittedRequest decodes the logged request that a receipt committed, with its transaction as the binding covers it.
// It returns nil if the bytes are not that request. The result points into them.
func CommittedRequest(cluster pki.ClusterID, receipt *proof.Statement, encoded []byte) *pb.Request {
	request := new(pb.Request)
	if request.UnmarshalVTUnsafe(encoded) != nil || request.GetCommit() == nil {
		return nil
	}
	t := request.GetCommit()
	if t.ExpectsPrevious {
		t.Expected, t.ExpectsPrevious = proof.Head{Version: proof.Version(t.Expected.GetVersion()), Hash: receipt.Previous}.Message(), false
	}
	if proof.Binding(cluster, receipt.Object, t) != receipt.Binding {
		return nil
	}
	return request
}

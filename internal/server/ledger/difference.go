package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// The size of a difference says how much the two versions have in common, and so can give away a secret in either.
// A difference is therefore made only between versions whose writers have both allowed it.

// StoredBase is a version that a reader says that it has, still sealed.
type StoredBase struct {
	receipt proof.Statement
	sealed  *pb.Sealed
	secret  seal.ObjectSecret
}

// ReadBase returns the version of an object with this head, or nil if its contents can't be read, or may not be a base.
//
// A base is only ever a version of the object that is being read, and is found by its place in the chain, never by its contents.
// So naming one tells a caller nothing that a read of that version would not.
func (l *Ledger) ReadBase(cluster pki.ClusterID, object string, head proof.Head) *StoredBase {
	found, err := l.store.ByVersion(object, head.Version)
	if err != nil || found.Kind != proof.Receipt || found.Head != head {
		return nil
	}
	var read pb.Reply
	if _, err := l.addVersion(cluster, &found, &pb.Read{Contents: true, TakesCompressed: true}, &read); err != nil || !read.Contents[0].Transaction.GetAllowsDifferences() {
		return nil
	}
	return &StoredBase{found.Statement, read.Contents[0], l.state.Load().secret.ObjectSecret(object)}
}

// Shorten replaces the contents in the reply to a read with differences, where those are smaller. Each is from the last contents
// before it in the reply, and the first is from the base. It reads no disk. Whatever does not open is left for the reader to judge.
func (b *StoredBase) Shorten(cluster pki.ClusterID, reply *pb.Reply) {
	base, err := b.open(&b.receipt, b.sealed)
	if err != nil {
		return
	}
	unpaired := reply.Contents
	for _, p := range reply.Proofs {
		receipt, err := proof.Parse(p.Statement, cluster)
		if err != nil || receipt.Kind != proof.Receipt {
			continue
		}
		sealed := unpaired[0]
		if unpaired = unpaired[1:]; sealed.Transaction == nil {
			continue
		}
		next, err := b.open(&receipt, sealed)
		if err != nil || !sealed.Transaction.AllowsDifferences {
			return
		}
		if difference := base.SealDifference(&receipt, next.Contents, seal.ObjectKey(sealed.Key)); len(difference) < sealed.Transaction.SizeVT() {
			sealed.Transaction, sealed.Difference = nil, difference
		}
		base = next
	}
}

func (b *StoredBase) open(receipt *proof.Statement, sealed *pb.Sealed) (seal.Base, error) {
	contents, err := seal.Open(nil, sealed.Transaction, receipt.Object, receipt.KeyGeneration, seal.ObjectKey(sealed.Key), b.secret)
	return seal.Base{Head: receipt.Head, Contents: contents}, err
}

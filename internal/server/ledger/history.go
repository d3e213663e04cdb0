package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"sort"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// One reply has at most this many receipts, and stops adding contents at this size.
const (
	maxPage      = 256
	maxPageBytes = 1 << 20
)

// History adds to a reply the receipts that a read asks for, up to the head that the read saw.
// They never change, so this needs no place in the log.
func (l *Ledger) History(cluster pki.ClusterID, object string, read *pb.Read, head proof.Version, reply *pb.Reply) error {
	first := cmp.Or(proof.Version(read.From), head)
	if first > head || read.Limit == 0 {
		return nil
	}
	page := func(first proof.Version) ([]store.Found, error) {
		return l.store.Receipts(object, first, min(first+proof.Version(min(read.Limit, maxPage))-1, head))
	}
	first = max(first, 1)
	receipts, err := page(first)
	if err == nil && first <= head && (len(receipts) == 0 || receipts[0].First > first) {
		if first, err = l.firstKept(object, first, head); err == nil {
			receipts, err = page(first)
		}
		if len(receipts) == 0 {
			return cmp.Or(err, ErrOvertaken)
		}
		reply.Proofs = append(reply.Proofs, &pb.Proof{Statement: horizonBefore(&receipts[0].Statement).Encode(cluster)})
	}
	if len(receipts) > 0 && receipts[0].Kind == store.Missing {
		return &MissingError{&pb.Versions{First: uint64(receipts[0].First), Last: uint64(receipts[0].Head.Version)}}
	}
	if read.Contents && len(receipts) > 1 {
		l.store.LoadRequests(receipts, maxPageBytes)
	}
	for size := 0; len(receipts) > 0 && receipts[0].Kind != store.Missing && size < maxPageBytes; receipts = receipts[1:] {
		added, err := l.addVersion(cluster, &receipts[0], read, reply)
		if errors.As(err, new(*store.ContentsError)) && len(reply.Contents) > 0 {
			return nil // The next page starts with the damaged version.
		} else if err != nil {
			return err
		}
		size += added
	}
	return err
}

// MissingError means that a read starts at a version whose receipt a salvage could not read.
type MissingError struct{ *pb.Versions }

func (e *MissingError) Error() string {
	return fmt.Sprintf("a salvage could not read the receipts of versions %d to %d", e.First, e.Last)
}

// ErrOvertaken means that the retention has dropped a head since it was read. Another read will find a newer one.
var ErrOvertaken = errors.New("the horizon has overtaken a read")

// firstKept returns the oldest version from first to head that has not been dropped.
func (l *Ledger) firstKept(object string, first, head proof.Version) (_ proof.Version, err error) {
	dropped := sort.Search(int(head-first), func(n int) bool {
		receipt, failure := l.store.ByVersion(object, first+proof.Version(n))
		err = cmp.Or(err, failure)
		return receipt.Kind != 0
	})
	return first + proof.Version(dropped), err
}

// horizonBefore states that a receipt is its object's oldest. It takes that receipt's position.
func horizonBefore(oldest *proof.Statement) *proof.Statement {
	return &proof.Statement{
		Kind: proof.Horizon, Object: oldest.Object, Head: proof.Head{Version: oldest.Head.Version - 1, Hash: oldest.Previous},
		Shard: oldest.Shard, Epoch: oldest.Epoch, Index: oldest.Index, TimeMillis: oldest.TimeMillis,
	}
}

// addVersion adds a receipt to a reply, with what else the read asks for. It returns the bytes of contents that it has read,
// and that those unpack to.
func (l *Ledger) addVersion(cluster pki.ClusterID, receipt *store.Found, read *pb.Read, reply *pb.Reply) (size int, err error) {
	var logged *pb.Request
	if read.Contents || read.Authors && receipt.Author == "" {
		// Damaged contents must not keep anyone from the receipts, and a deletion's receipt says all that there is to read.
		if logged, err = l.request(cluster, receipt); err != nil && (read.Contents && !receipt.Deletes() || !errors.Is(err, store.ErrCorrupt)) {
			return 0, err
		}
	}
	if reply.Proofs = append(reply.Proofs, &pb.Proof{Statement: receipt.Encode(cluster)}); read.Authors {
		attestAuthor(cluster, receipt, logged, reply)
	}
	if read.Contents {
		sealed := new(pb.Sealed)
		// A deletion comes without its empty contents, so that no client can take it for an empty file.
		if logged != nil && !receipt.Deletes() {
			key, err := l.objectKey(receipt.Object, receipt.KeyGeneration)
			if err != nil {
				return 0, err
			}
			sealed.Transaction, sealed.Key = logged.GetCommit(), key[:]
			if seal.IsCompressed(sealed.Transaction) && !read.TakesCompressed {
				secret := l.state.Load().secret.ObjectSecret(receipt.Object)
				if sealed.Transaction, err = seal.PlainForm(sealed.Transaction, receipt.Object, receipt.KeyGeneration, key, secret); err != nil {
					return 0, err
				}
			}
		}
		reply.Contents = append(reply.Contents, sealed)
	}
	return logged.SizeVT() + logged.GetCommit().UnpackedSize(), nil
}

// request returns the logged request that a receipt committed, or nil if a retention has dropped it.
func (l *Ledger) request(cluster pki.ClusterID, receipt *store.Found) (*pb.Request, error) {
	encoded, err := l.store.Request(receipt)
	if encoded == nil {
		return nil, err
	}
	request := new(pb.Request)
	if request.UnmarshalVTUnsafe(encoded) != nil || request.GetCommit() == nil ||
		proof.Binding(cluster, receipt.Object, request.GetCommit()) != receipt.Binding {
		return nil, fmt.Errorf("%w: the version made by entry %d lacks its contents", store.ErrCorrupt, receipt.Index)
	}
	request.DropUnknown() // Earlier releases logged such fields, even malformed ones.
	return request, nil
}

// OpenContents opens those of a logged transaction that has committed. That has kept only the wrap of the generation that was active.
func (l *Ledger) OpenContents(object string, t *pb.Transaction) ([]byte, error) {
	for _, w := range t.Wraps {
		if generation := proof.KeyGeneration(w.Generation); len(w.DataKey) > 0 {
			key, err := l.objectKey(object, generation)
			if err != nil {
				return nil, err
			}
			return seal.Open([]byte{}, t, object, generation, key, l.state.Load().secret.ObjectSecret(object))
		}
	}
	return nil, fmt.Errorf("%w: a committed request has no key", store.ErrCorrupt)
}

package records

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Page is one that a node has signed as the answer to a call.
type Page struct {
	*pb.RecordPage
	// Encoded is what Proof has the digest of.
	Encoded []byte
	Proof   *pb.Proof
}

// ErrBadPage means that a node has sent something other than a signed answer to the call.
var ErrBadPage = errors.New("a page of records fails its check")

// Fetch returns one page.
func (s Source) Fetch(ctx context.Context, call *pb.ReadRecords) (Page, error) {
	return s.fetch(ctx, call, func(time.Duration, error) error { return nil })
}

// fetch passes delayed on to Pool.AskPatiently.
func (s Source) fetch(ctx context.Context, call *pb.ReadRecords, delayed func(time.Duration, error) error) (Page, error) {
	reply, err := s.Pool.AskPatiently(ctx, &pb.Request{Call: &pb.Request_ReadRecords{ReadRecords: call}}, delayed)
	if reply.GetStatus() == pb.Reply_DIVERGED {
		return Page{}, fmt.Errorf("%w, or the cursor is from another restore of the cluster: %s", link.ErrRolledBack, link.Printable(reply.Detail))
	} else if err != nil {
		return Page{}, err
	}
	return verifyPage(s.Pool.Verify, call, reply)
}

func verifyPage(verify func(*pb.Proof) (proof.Statement, error), call *pb.ReadRecords, reply *pb.Reply) (Page, error) {
	if len(reply.Proofs) != 1 {
		return Page{}, ErrBadPage
	}
	signed, err := verify(reply.Proofs[0])
	if err != nil {
		return Page{}, fmt.Errorf("%w: %w", ErrBadPage, err)
	}
	page := new(pb.RecordPage)
	if signed.Kind != proof.Page || signed.Digest != sha256.Sum256(reply.RecordPage) || page.UnmarshalVTUnsafe(reply.RecordPage) != nil ||
		!page.Asked.EqualVT(call) || page.Next == nil {
		return Page{}, ErrBadPage
	}
	return Page{page, reply.RecordPage, reply.Proofs[0]}, nil
}

// longestWait is how long a shard is asked to hold a call. One that is lost on its way is noticed after about that time.
const longestWait = 20 * time.Second

var errInDoubt = errors.New("the shard may not be holding the call")

func endInDoubt(waited time.Duration, cause error) error {
	if waited > longestWait+troubleAfter || !errors.Is(cause, link.ErrNoReplyYet) {
		return errInDoubt
	}
	return nil
}

// Await returns once a call may bring more than an empty page, as it may after any fault. It costs an idle shard nothing.
func (s Source) Await(ctx context.Context, call *pb.ReadRecords) error {
	call = call.CloneVT()
	call.WaitMs = uint32(longestWait.Milliseconds())
	for {
		reply, err := s.Pool.AskPatiently(ctx, &pb.Request{Call: &pb.Request_ReadRecords{ReadRecords: call}}, endInDoubt)
		if errors.Is(err, errInDoubt) {
			return nil
		} else if err != nil {
			return err
		}
		if reply.RetryAfterMs > 0 { // The node holds too many such calls, so this caller has to poll.
			host.Sleep(ctx, s.Runtime, min(time.Duration(reply.RetryAfterMs)*time.Millisecond, longestWait))
		}
		if !reply.NoNewRecords {
			return nil
		}
	}
}

package transport

import (
	"context"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A handshake shows only that an online issuer's certificate is well-formed. So a listener passes no such connection on,
// resumed or not, until a Voucher has found it in the register. A listener without one takes none, and no applicant.

// Voucher says why a certificate of an online issuer does not count, or why it can't tell, or neither. It may wait.
type Voucher func(who pki.Identity) (refusal, unknown error)

// errUnregistered is how a dialer hears of a Voucher's refusal.
var errUnregistered = fmt.Errorf("%w", ErrCertificate)

// Vouched reports whether an accepted stream may be served. If not, it has told the peer of any refusal, and closed the stream.
func Vouched(ctx context.Context, rt host.Runtime, stream Stream, vouch Voucher) bool {
	who := stream.Peer()
	if who.Online == nil && who.Role != pki.Applicant {
		return true
	}
	if vouch != nil && who.Role == pki.Applicant {
		return true
	}
	if vouch != nil {
		switch refusal, unknown := vouch(who); {
		case refusal != nil:
			NewConn(rt, stream, &pb.Hello{Refusal: refusal.Error(), Unregistered: true}).Linger(ctx)
		case unknown == nil:
			return true
		}
	}
	_ = stream.Close()
	return false
}

func (l *tlsListener) Vouch(vouch Voucher) { l.vouch = vouch }

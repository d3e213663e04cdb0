package access

import (
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// checkLogOnly refuses the field that makes the decoder copy a head, with which a request could outgrow a frame
// when it is forwarded. The other fields that only the log has are neither forwarded nor admitted.
func checkLogOnly(request *pb.Request) error {
	if request.SeenIsExpected {
		return errors.New("seen_is_expected is only for the log")
	}
	return nil
}

// forwardingAdds is more than a request grows by when it is forwarded, beside its caller's name.
const forwardingAdds = 64

// sizeAsSent leaves out what another node may have added to a request, so that it gets the same answer through any node.
func sizeAsSent(from pki.Identity, call *frontend.Call) int {
	if from.Role != pki.Node {
		return call.Size
	}
	return call.Size - len(call.Request.Caller) - forwardingAdds
}

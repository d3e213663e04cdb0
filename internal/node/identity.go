package node

import (
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

// identity is what a node keeps about its own certificates.
type identity struct {
	knownSigner atomic.Pointer[pki.Credentials] // the signer that the verifier last learned
}

// signer returns what to sign with. A renewed certificate is learned first, since replies take it from the verifier.
func (n *node) signer() *pki.Credentials {
	current := n.Signer.Current()
	if current != n.knownSigner.Load() {
		if err := n.gate.Verifier.Learn(current.Certificate.Raw); err != nil {
			n.stop(err)
		}
		n.knownSigner.Store(current)
	}
	return current
}

func (n *node) describeIdentity() *pb.NodeIdentity {
	status := &pb.NodeIdentity{SignerExpiresMs: n.Signer.Current().Identity.Expires.UnixMilli()}
	for _, owner := range n.conns.Owners() {
		who := &owner.(*client).who
		if at := who.Expires.UnixMilli(); who.Role != pki.Node && at > 0 && (status.ClientExpiresMs == 0 || at < status.ClientExpiresMs) {
			status.ClientExpiresMs, status.Client = at, who.Name
		}
	}
	n.describeRoots(status)
	return status
}

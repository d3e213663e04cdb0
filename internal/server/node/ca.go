package node

import (
	"crypto/ed25519"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// describeCA adds to a status what an admin needs for replacing the CA.
func (n *node) describeCA(status *pb.NodeIdentity) {
	const shown = 5
	former := transport.FormerClients(n.config.Listener)
	status.FormerClients, status.FormerClientNames = uint32(len(former)), former[:min(len(former), shown)]
	status.SignerKey, _ = n.config.Signer.Current().Certificate.PublicKey.(ed25519.PublicKey)
}

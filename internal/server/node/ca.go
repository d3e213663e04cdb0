package node

import (
	"crypto/ed25519"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// formerClient looks a client of a CA that has been replaced up in its successor's list.
func (n *node) formerClient(ca ed25519.PublicKey, key pki.ClientKey) (listed, whole bool) {
	return n.Access.View().Table.FormerClient(ca, key)
}

// describeCA adds to a status what an admin needs for replacing the CA.
func (n *node) describeCA(status *pb.NodeIdentity) {
	const shown = 5
	former := transport.FormerClients(n.config.Listener)
	status.FormerClients, status.FormerClientNames = uint32(len(former)), former[:min(len(former), shown)]
	status.SignerKey, _ = n.config.Signer.Current().Certificate.PublicKey.(ed25519.PublicKey)
}

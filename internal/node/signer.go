package node

import (
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// treeSize is about the most statements under one signature. It bounds the length of a proof.
const treeSize = 256

// sign attests all the statements that are ready, across shards, and sends their replies.
// It has no timer: the more it has to do, the more each signature covers.
func (n *node) sign() {
	var proofs []*pb.Proof
	for n.signing.Wait(n.ctx, host.Forever) && n.ctx.Err() == nil {
		for calls := n.signing.Take(); len(calls) > 0; {
			count := 0
			for proofs = proofs[:0]; count < len(calls) && len(proofs) < treeSize; count++ {
				proofs = append(proofs, calls[count].reply.Proofs...)
			}
			if len(proofs) > 0 {
				proof.Attest(n.signer(), proofs)
			}
			now := n.Runtime.Elapsed()
			for _, c := range calls[:count] {
				n.timed(c, c.reply, now)
				c.answer(c.reply)
			}
			calls = calls[count:]
		}
	}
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

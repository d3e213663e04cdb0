package pki

import (
	"crypto/ed25519"
	"net/url"
	"slices"
	"strings"
)

// A removed node's certificates stay valid, and its folder may be in a thief's hands. So the CA disowns the node by its name,
// which is never used again. Clients get the signed names from the other nodes. Whoever verifies files gets them in the CA's certificate.
// See journal/bugs/removed-node-keeps-its-keys.md.

// disownedNode is the role under which a CA's certificate lists such a name.
const disownedNode Role = "disowned"

// disownedMessage can't be the start of a certificate or of a statement. No name has a zero byte.
func disownedMessage(names []string) []byte {
	return []byte("ledgerlock disowned nodes\x00" + strings.Join(names, "\x00"))
}

// SignDisowned signs the names of the nodes that the CA disowns.
func (i *Issuer) SignDisowned(names []string) []byte {
	return ed25519.Sign(i.Key, disownedMessage(names))
}

// SignedDisowned reports whether the CA has signed such names.
func (ca *CA) SignedDisowned(names []string, signature []byte) bool {
	return ed25519.Verify(ca.Key(), disownedMessage(names), signature)
}

// Disowning returns the same CA with a certificate that lists exactly these names as disowned.
func (i *Issuer) Disowning(names []string) (*CA, error) {
	if slices.Equal(names, i.CA.Disowned) {
		return i.CA, nil
	}
	list := slices.DeleteFunc(slices.Clone(i.CA.Certificate.URIs), func(uri *url.URL) bool { return Role(uri.Host) == disownedNode })
	for _, name := range names {
		// Every release refuses an entry without a key, and a dead node's is unknown. So the CA's own stands in.
		list = append(list, Holder{disownedNode, name, i.CA.Key()}.uri())
	}
	return i.relisted(list)
}

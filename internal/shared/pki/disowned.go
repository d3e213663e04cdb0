package pki

import (
	"crypto/ed25519"
	"crypto/x509/pkix"
	"encoding/base64"
	"net/url"
	"slices"
	"strings"
)

// A removed node's certificates stay valid, and its folder may be in a thief's hands. So the CA disowns the node by its name,
// which is never used again. Clients get the signed names from the other nodes. A new client finds them in its own certificate,
// in case the thief is the first that it dials. Whoever verifies files gets them in the CA's certificate.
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

// SignedDisowned reports whether the CA has signed such names, or else the key that it has endorsed as its successor's. Those two may be nil.
func (ca *CA) SignedDisowned(names []string, signature, successor, endorsement []byte) bool {
	return ed25519.Verify(ca.Key(), disownedMessage(names), signature) ||
		endorses(ca.Key(), successor, endorsement) && ed25519.Verify(successor, disownedMessage(names), signature)
}

// subjectOf is the subject of a certificate. Its locality has an encoded pb.DisownedNodes, unless that is empty.
func subjectOf(name string, disowned []byte) pkix.Name {
	subject := pkix.Name{CommonName: name}
	if len(disowned) > 0 {
		subject.Locality = []string{base64.RawURLEncoding.EncodeToString(disowned)}
	}
	return subject
}

// Disowned returns the encoded pb.DisownedNodes of the time when the certificate was made, which may be empty. It checks no signature.
func (c *Credentials) Disowned() []byte {
	disowned, _ := base64.RawURLEncoding.DecodeString(strings.Join(c.Certificate.Subject.Locality, "")) // No signature fits a malformed one.
	return disowned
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

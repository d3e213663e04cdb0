package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"net/url"
	"slices"
)

// An appliance that has joined takes a new CA on the word of a node that the old one has certified. A cluster that is restored
// during the replacement has no such node. So the old CA also signs its successor's key, which a thief could do no more easily.

// A successor also lists the endorsements that its predecessor had, for an appliance that has missed several replacements.

// endorsement names that signature, in the first entry of a successor's list, and in those of the role earlierCA.
const (
	endorsement      = "endorsement"
	earlierCA   Role = "earlier-ca"
)

// ancestor is an earlier CA's key, with its signature of the next one's.
type ancestor struct {
	key         ed25519.PublicKey
	endorsement []byte
}

func (a ancestor) query() string {
	return "&" + endorsement + "=" + base64.RawURLEncoding.EncodeToString(a.endorsement)
}

func endorses(key, successor ed25519.PublicKey, signature []byte) bool {
	return len(successor) == ed25519.PublicKeySize && ed25519.Verify(key, endorsementMessage(successor), signature)
}

// addAncestor takes the next such entry of the CA's list. One that has not endorsed the last is left out.
func (ca *CA) addAncestor(key ed25519.PublicKey, uri *url.URL) {
	next := ca.Key()
	if len(ca.ancestors) > 0 {
		next = ca.ancestors[len(ca.ancestors)-1].key
	}
	signature, _ := base64.RawURLEncoding.DecodeString(uri.Query().Get(endorsement)) // A malformed one does not verify.
	if endorses(key, next, signature) {
		ca.ancestors = append(ca.ancestors, ancestor{key, signature})
	}
}

func endorsementMessage(successor ed25519.PublicKey) []byte {
	return append([]byte("ledgerlock successor\x00"), successor...)
}

// Endorse returns a CA that Successor has made, with this one's signature in its certificate.
func (i *Issuer) Endorse(next *Issuer) (*Issuer, error) {
	list := slices.Clone(next.CA.Certificate.URIs)
	former := *list[0]
	former.RawQuery += ancestor{endorsement: ed25519.Sign(i.Key, endorsementMessage(next.CA.Key()))}.query()
	list[0] = &former
	for _, a := range i.CA.ancestors {
		uri := Holder{Role: earlierCA, Key: a.key}.uri()
		uri.RawQuery += a.query()
		list = append(list, uri)
	}
	ca, err := next.relisted(list)
	return &Issuer{CA: ca, Key: next.Key}, err
}

// relisted returns the same CA with a certificate that has another list.
func (i *Issuer) relisted(list []*url.URL) (*CA, error) {
	template := *i.CA.Certificate
	template.URIs = list
	der, err := x509.CreateCertificate(rand.Reader, &template, &template, i.CA.Key(), i.Key)
	if err != nil {
		return nil, err
	}
	return ParseCA(der)
}

// EndorsedBy reports whether another CA has signed this one's key as that of its successor, or the key of one that has.
func (ca *CA) EndorsedBy(earlier *CA) bool {
	return slices.ContainsFunc(ca.ancestors, func(a ancestor) bool { return a.key.Equal(earlier.Key()) })
}

// Endorsement returns the former CA's signature of this one's key, or nil.
func (ca *CA) Endorsement() []byte {
	if len(ca.ancestors) == 0 {
		return nil
	}
	return ca.ancestors[0].endorsement
}

// ReplacedIssuerOf returns the key of the replaced CA that a certificate is from, or nil. That CA's thief may have made it.
func (ca *CA) ReplacedIssuerOf(cert *x509.Certificate) ed25519.PublicKey {
	id, online := OnlineIdentity(cert)
	for _, a := range append([]ancestor{{key: ca.Former}}, ca.ancestors...) {
		if a.key != nil && (online && a.key.Equal(id.Online.CA) || ed25519.Verify(a.key, cert.RawTBSCertificate, cert.Signature)) {
			return a.key
		}
	}
	return nil
}

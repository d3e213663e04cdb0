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

// endorsement names that signature, in the first entry of a successor's list.
const endorsement = "endorsement"

func endorsementMessage(successor ed25519.PublicKey) []byte {
	return append([]byte("ledgerlock successor\x00"), successor...)
}

// Endorse returns a CA that Successor has made, with this one's signature in its certificate.
func (i *Issuer) Endorse(next *Issuer) (*Issuer, error) {
	list := slices.Clone(next.CA.Certificate.URIs)
	former := *list[0]
	former.RawQuery += "&" + endorsement + "=" + base64.RawURLEncoding.EncodeToString(ed25519.Sign(i.Key, endorsementMessage(next.CA.Key())))
	list[0] = &former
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

// EndorsedBy reports whether another CA has signed this one's key, as that of its successor.
func (ca *CA) EndorsedBy(former *CA) bool {
	if !ca.Former.Equal(former.Key()) {
		return false
	}
	signature, _ := base64.RawURLEncoding.DecodeString(ca.Certificate.URIs[0].Query().Get(endorsement)) // A malformed one does not verify.
	return ed25519.Verify(ca.Former, endorsementMessage(ca.Key()), signature)
}

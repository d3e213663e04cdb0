package pki

import (
	"crypto"
	"crypto/x509"
	"encoding/base64"
	"net/url"
	"strings"
)

// Subject is all that a ClientKey stands for, as one word of text: a public key, and an identity without its dates.
// Unlike a ClientKey, it tells what the same key becomes with other rights.
type Subject string

// SubjectOf returns that of a key with an identity.
func SubjectOf(public crypto.PublicKey, id Identity) Subject {
	return Subject(base64.RawURLEncoding.EncodeToString(keyInfo(public)) + "," + id.uri().String())
}

// Parse returns what SubjectOf was given. It reports false if the text is empty or damaged.
func (s Subject) Parse() (public crypto.PublicKey, id Identity, ok bool) {
	key, text, _ := strings.Cut(string(s), ",")
	der, _ := base64.RawURLEncoding.DecodeString(key) // A malformed key does not parse.
	public, err := x509.ParsePKIXPublicKey(der)
	uri, malformed := url.Parse(text)
	if err != nil || malformed != nil {
		return nil, Identity{}, false
	}
	id, err = IdentityOf(&x509.Certificate{URIs: []*url.URL{uri}})
	return public, id, err == nil
}

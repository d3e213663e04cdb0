package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
)

// A CA that replaces a leaked one can't rely on that one's signatures, since the thief can make them too.
// So its own certificate lists the keys that the cluster's machines and signers had at the rotation, and the former CA's key.
//
//   - A certificate of a listed key counts, whoever has signed it. So the machines carry on, and old proofs verify.
//   - A node whose own certificate is still an old one also serves the former CA's listed clients (clientkey.go), who could accept no other.
//     Renewing its certificate retires the former CA on that node.
//
// See journal/replacing-the-ca.md.

// Holder is a machine or a signer, with its key.
type Holder struct {
	Role Role
	Name string
	Key  ed25519.PublicKey
}

// HolderOf reads a certificate, without checking it.
func HolderOf(cert *x509.Certificate) (Holder, error) {
	id, err := IdentityOf(cert)
	key, _ := cert.PublicKey.(ed25519.PublicKey)
	return Holder{id.Role, id.Name, key}, err
}

// Equal reports whether both have the same role, name and key.
func (h Holder) Equal(other Holder) bool {
	return h.Role == other.Role && h.Name == other.Name && h.Key.Equal(other.Key)
}

// formerCA is the role under which a CA lists the one that it has replaced.
const formerCA Role = "former-ca"

// listsClients marks that entry if the former CA's clients are listed too.
const listsClients = "clients"

// uri is the holder as a subject alternative name of the CA: ledgerlock://ROLE/NAME?key=BASE64URL.
func (h Holder) uri() *url.URL {
	return &url.URL{Scheme: scheme, Host: string(h.Role), Path: "/" + h.Name, RawQuery: "key=" + base64.RawURLEncoding.EncodeToString(h.Key)}
}

// readList fills in what a CA's certificate lists.
func (ca *CA) readList() error {
	for _, uri := range ca.Certificate.URIs {
		key, err := base64.RawURLEncoding.DecodeString(uri.Query().Get("key"))
		switch role := Role(uri.Host); {
		case err != nil || len(key) != ed25519.PublicKeySize:
			return errors.New("the CA's certificate lists a malformed key")
		case role == formerCA:
			ca.Former, ca.ListsClients = key, uri.Query().Has(listsClients)
			ca.addAncestor(key, uri)
		case role == earlierCA:
			ca.addAncestor(key, uri)
		case role == disownedNode:
			ca.Disowned = append(ca.Disowned, strings.TrimPrefix(uri.Path, "/"))
		case role == Node || role == Anchor || role == Signer:
			ca.Listed = append(ca.Listed, Holder{role, strings.TrimPrefix(uri.Path, "/"), key})
		}
	}
	return nil
}

// Successor makes the CA that replaces this one. It lists these holders, and the signers that this one lists under any name but the dropped ones.
func (ca *CA) Successor(holders []Holder, now time.Time, dropped ...string) (*Issuer, error) {
	goes := func(h Holder) bool { return h.Role != Signer || slices.Contains(dropped, h.Name) }
	list := slices.Concat(holders, slices.DeleteFunc(slices.Clone(ca.Listed), goes))
	slices.SortFunc(list, func(a, b Holder) int { return strings.Compare(a.uri().String(), b.uri().String()) })
	uris := []*url.URL{Holder{Role: formerCA, Key: ca.Key()}.uri()}
	uris[0].RawQuery += "&" + listsClients + "=listed"
	for _, h := range slices.CompactFunc(list, Holder.Equal) {
		uris = append(uris, h.uri())
	}
	return newIssuer(ca.Cluster, ca.Rehearsal(), uris, now)
}

// Key is the CA's public key.
func (ca *CA) Key() ed25519.PublicKey {
	key, _ := ca.Certificate.PublicKey.(ed25519.PublicKey)
	return key
}

// SameCluster reports whether both CAs are one cluster's, which a rehearsal is not. One may have replaced the other.
func (ca *CA) SameCluster(other *CA) bool {
	return ca.Cluster == other.Cluster && ca.Rehearsal() == other.Rehearsal()
}

// Follow makes Check go by another CA of the same cluster, in a process that runs through a rotation.
func (ca *CA) Follow(next *CA) {
	if !ca.Current().Certificate.Equal(next.Certificate) {
		ca.successor.Store(next)
	}
}

// Current returns the CA that Check goes by.
func (ca *CA) Current() *CA { return cmp.Or(ca.successor.Load(), ca) }

// lists reports whether a certificate is of a listed key, with that key's role and name.
func (ca *CA) lists(cert *x509.Certificate) bool {
	if len(ca.Listed) == 0 {
		return false
	}
	holder, err := HolderOf(cert)
	return err == nil && slices.ContainsFunc(ca.Listed, holder.Equal)
}

// Issued reports whether this very CA has signed a certificate.
func (ca *CA) Issued(cert *x509.Certificate) bool {
	return cert.CheckSignatureFrom(ca.Certificate) == nil
}

// FormerIssued reports whether a certificate has the signature of the CA that this one replaced. That may be a thief's.
func (ca *CA) FormerIssued(cert *x509.Certificate) bool {
	return ca.Former != nil && ed25519.Verify(ca.Former, cert.RawTBSCertificate, cert.Signature)
}

func errFormer(cert *x509.Certificate) error {
	return fmt.Errorf("the certificate of %q is from a CA that has been replaced, and was not listed at the rotation", cert.Subject.CommonName)
}

// ServesFormer reports whether the holder is a node that has yet to retire the former CA.
func (c *Credentials) ServesFormer() bool { return c.listed && c.Identity.Role == Node }

// CheckCaller is CA.Check for whoever dials the holder. It also returns the key of the CA by which the caller counts.
// An identity whose Online is set has yet to be found in the register.
func (c *Credentials) CheckCaller(cert *x509.Certificate) (Identity, ed25519.PublicKey, error) {
	if id, ok := OnlineIdentity(cert); ok && c.StillTrusts(id.Role, id.Online.CA) {
		return id, id.Online.CA, nil
	}
	if c.ServesFormer() && c.CA.FormerIssued(cert) {
		if id, err := IdentityOf(cert); err == nil && id.Role == Client {
			return id, c.CA.Former, nil
		}
	}
	id, err := c.CA.check(cert)
	return id, c.CA.Key(), err
}

// StillTrusts reports whether a caller that counted by a CA's key may keep its connection.
func (c *Credentials) StillTrusts(role Role, issuer ed25519.PublicKey) bool {
	return issuer.Equal(c.CA.Key()) || role == Client && c.ServesFormer() && issuer.Equal(c.CA.Former)
}

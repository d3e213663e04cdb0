package pki

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"
	"time"
)

// ClusterID names a cluster. It is random, and stands in the CA's certificate.
type ClusterID [16]byte

func (c ClusterID) String() string { return hex.EncodeToString(c[:]) }

// CA is the public half of a cluster's certificate authority.
type CA struct {
	Cluster     ClusterID
	Certificate *x509.Certificate
	// Former is the key of the CA that this one has replaced, or nil. Listed are those who count without this one's signature.
	Former ed25519.PublicKey
	Listed []Holder
	// ancestors are the earlier CAs that have each endorsed the next, back from Former.
	ancestors []ancestor
	// ListsClients means that the former CA counts only for the clients on this one's list. An earlier release made no such list.
	ListsClients bool
	// Disowned has the names of the removed nodes whose proofs a thief may have made. Check does not look at them.
	Disowned []string

	successor atomic.Pointer[CA]
}

// ParseCA reads a CA's certificate, in DER.
func ParseCA(der []byte) (*CA, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	id, err := hex.DecodeString(cert.Subject.SerialNumber)
	if err != nil || len(id) != len(ClusterID{}) || !cert.IsCA {
		return nil, errors.New("not the CA certificate of a Ledgerlock cluster")
	}
	ca := &CA{Cluster: ClusterID(id), Certificate: cert}
	return ca, ca.readList()
}

// ErrOtherCA is for a certificate that claims to be from another CA of the same cluster.
var ErrOtherCA = errors.New("if the CA has been replaced, get the new ca.pem, or a new profile")

// Check returns the identity in a certificate that this CA issued, or whose key it lists. It reads no clock.
func (ca *CA) Check(cert *x509.Certificate) (Identity, error) { return ca.Current().check(cert) }

func (ca *CA) check(cert *x509.Certificate) (Identity, error) {
	if !ca.lists(cert) && !ca.Issued(cert) {
		if ca.FormerIssued(cert) {
			return Identity{}, errFormer(cert)
		}
		if tag := tagIn(&cert.Issuer, rehearsalMark); tag != ca.Rehearsal() && tag != "" {
			return Identity{}, fmt.Errorf("the certificate of %q is from rehearsal %s, which counts for no other cluster", cert.Subject.CommonName, tag)
		} else if tag != ca.Rehearsal() {
			return Identity{}, fmt.Errorf("the certificate of %q was not issued by rehearsal %s", cert.Subject.CommonName, ca.Rehearsal())
		}
		if id, ok := OnlineIdentity(cert); ok && id.Online.CA.Equal(ca.Key()) {
			return Identity{}, fmt.Errorf("the certificate of %q is from the online issuer, so only the running cluster can check or renew it", cert.Subject.CommonName)
		}
		if cert.Issuer.SerialNumber == ca.Cluster.String() {
			return Identity{}, fmt.Errorf("the certificate of %q was not issued by cluster %s under this CA: %w", cert.Subject.CommonName, ca.Cluster, ErrOtherCA)
		}
		return Identity{}, fmt.Errorf("the certificate of %q was not issued by cluster %s", cert.Subject.CommonName, ca.Cluster)
	}
	return IdentityOf(cert)
}

// Credentials are a certificate, its private key, and the CA behind it.
type Credentials struct {
	CA          *CA
	Certificate *x509.Certificate
	Key         crypto.Signer // This is nil if only the holder has the key.
	Identity    Identity
	// Enrolled is the CA's own certificate, if this one was renewed from that by the online issuer. Otherwise it is nil.
	Enrolled *x509.Certificate
	// Renewed returns what has replaced these credentials since they were loaded, or nil. It may be nil itself.
	Renewed func() *Credentials

	listed bool // The certificate counts only because the CA lists its key.
}

// Current returns the credentials to present now.
func (c *Credentials) Current() *Credentials {
	if c.Renewed == nil {
		return c
	}
	return cmp.Or(c.Renewed(), c)
}

// SameHolder reports whether other credentials have this cluster, role and name.
func (c *Credentials) SameHolder(other *Credentials) bool {
	return c.CA.SameCluster(other.CA) && c.Identity.Role == other.Identity.Role && c.Identity.Name == other.Identity.Name
}

// NewCredentials checks that a certificate, in DER, belongs to the CA, and to the key unless that is nil.
func NewCredentials(ca *CA, der []byte, key crypto.Signer) (*Credentials, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	id, err := ca.checkOwn(cert)
	if err != nil {
		return nil, err
	}
	if err := CheckKey(id.Role, cert.PublicKey); err != nil {
		return nil, err
	}
	if key != nil && !SameKey(cert.PublicKey, key.Public()) {
		return nil, fmt.Errorf("the private key does not belong to the certificate of %s", id)
	}
	return &Credentials{CA: ca, Certificate: cert, Key: key, Identity: id, listed: ca.lists(cert) && !ca.Issued(cert)}, nil
}

// Issuer is a CA with its private key.
type Issuer struct {
	CA  *CA
	Key ed25519.PrivateKey
	// Restore is the tag of the restored cluster that it issues for, if any. Admins' certificates get it.
	Restore string
	// Disowned is the encoded pb.DisownedNodes that its certificates carry, or nil.
	Disowned []byte
}

const (
	caLifetime = 100 * 365 * 24 * time.Hour
	// Lifetime is the default for all other certificates.
	Lifetime = 10 * 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind the issuer's accept a new certificate.
	backdate = 24 * time.Hour
)

// NewIssuer makes the CA of a new cluster.
func NewIssuer(now time.Time) (*Issuer, error) {
	var cluster ClusterID
	rand.Read(cluster[:])
	return newIssuer(cluster, "", nil, now)
}

func newIssuer(cluster ClusterID, rehearsal string, list []*url.URL, now time.Time) (*Issuer, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   marked(pkix.Name{CommonName: "Ledgerlock CA", SerialNumber: cluster.String()}, rehearsalMark, rehearsal),
		NotBefore: now.Add(-backdate), NotAfter: now.Add(caLifetime), URIs: list,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		return nil, err
	}
	ca, err := ParseCA(der)
	return &Issuer{CA: ca, Key: key}, err
}

// Issue makes a key and a certificate for an identity. One with no expiry gets the default.
func (i *Issuer) Issue(id Identity, now time.Time) (*Credentials, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	c, err := i.Certify(id, public, now)
	if err == nil {
		c.Key = key
	}
	return c, err
}

// Certify is Issue for a key that stays with its holder.
func (i *Issuer) Certify(id Identity, public crypto.PublicKey, now time.Time) (*Credentials, error) {
	if err := CheckKey(id.Role, public); err != nil {
		return nil, err
	}
	subject := subjectOf(id.Name, i.Disowned)
	if id.Role == Admin {
		subject = marked(subject, restoreMark, i.Restore)
	}
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: subject, URIs: []*url.URL{id.uri()},
		NotBefore: now.Add(-backdate), NotAfter: cmp.Or(id.Expires, now.Add(Lifetime)), KeyUsage: x509.KeyUsageDigitalSignature,
	}, i.CA.Certificate, public, i.Key)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	id.Expires = cert.NotAfter
	return &Credentials{CA: i.CA, Certificate: cert, Identity: id}, nil
}

// Term is how long a certificate was made to last.
func (c *Credentials) Term() time.Duration {
	return max(c.Certificate.NotAfter.Sub(c.Certificate.NotBefore)-backdate, time.Second)
}

// Renew makes a certificate that differs from an old one only in its dates. So a revoked one stays revoked.
// The old one may be the former CA's, if its holder can be revoked. The caller must know that no thief has made it.
func (i *Issuer) Renew(old *Credentials, now, expires time.Time) (*Credentials, error) {
	id, err := i.CA.Check(old.Certificate)
	if former, malformed := IdentityOf(old.Certificate); malformed == nil && former.Revocable() && i.CA.FormerIssued(old.Certificate) {
		id, err = former, nil
	}
	if err != nil {
		return nil, err
	}
	id.Expires = expires
	same := Issuer{CA: i.CA, Key: i.Key, Restore: old.Restore(), Disowned: i.Disowned}
	if same.Disowned == nil {
		same.Disowned = old.Disowned()
	}
	return same.Certify(id, old.Certificate.PublicKey, now)
}

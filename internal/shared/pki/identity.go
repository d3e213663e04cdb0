// Package pki makes and checks the cluster's certificates, and says what each holder may do.
package pki

import (
	"cmp"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Role is what a certificate's holder is.
type Role string

// The roles. A Signer's certificate is a node's second one: it attests statements, and opens no connection.
const (
	Admin    Role = "admin"
	Node     Role = "node"
	Anchor   Role = "anchor"
	Client   Role = "client"
	Operator Role = "operator"
	Archiver Role = "archiver"
	Signer   Role = "signer"
)

// Identity is what a certificate says about its holder.
type Identity struct {
	Role Role
	Name string
	// Read and Write are the object prefixes of a client. Writing includes reading.
	Read, Write []string
	// Follow has the prefixes under which a client learns of each version, but not of its contents. Reading includes following.
	Follow []string
	// Rollouts lets a writer give a rollout's ID its plan, or abort it. An ID has no owner, so that is a right over every ID.
	Rollouts bool
	// Enrolled is the number of the last revocation of a client's name before it was enrolled, or 0.
	// Only later ones concern it. A renewal keeps it.
	Enrolled uint64
	// Expires is when machines stop accepting connections from the holder.
	Expires time.Time
	// Named marks an admin who was enrolled, and so can be revoked.
	Named bool
	// Recorded means that the certificate was checked against the register when it was issued. The first release had none.
	Recorded bool
	// NewAfter is the last accepted loss or restore before the name was first enrolled, if there was one. A renewal keeps it.
	NewAfter Loss
	// NoRenewal means that only an admin can renew the certificate.
	NoRenewal bool
	// Online is set if the certificate is from an online issuer.
	Online *Online
	// NewCA is the key of the CA by which a caller counts, if that is the listener's own, and has replaced another. No certificate has this field.
	NewCA []byte
	// ApplicantKey is the public key of an Applicant.
	ApplicantKey crypto.PublicKey
}

// Loss names an accepted loss or a restore.
type Loss struct {
	// Restore is the tag of the restore that made its cluster, or empty. Two clusters' epochs can't be compared.
	Restore string
	Epoch   uint32
}

func (id Identity) String() string { return fmt.Sprintf("%s %q", id.Role, id.Name) }

// CanWrite reports whether the holder may commit to, fence and resolve the object.
// A node may, because it forwards for clients that it has checked.
func (id Identity) CanWrite(object string) bool {
	return id.Role == Admin || id.Role == Node || id.Role == Client && covers(id.Write, object)
}

// CanRead reports whether the holder may read the object and have its keys.
func (id Identity) CanRead(object string) bool {
	return id.CanWrite(object) || id.Role == Client && covers(id.Read, object)
}

func covers(prefixes []string, object string) bool {
	return slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(object, p) })
}

const scheme = "ledgerlock"

// namedAdmin is the role in a named admin's certificate. A node of the first release can't revoke admins,
// so it must not take the holder for one. It refuses a role that it does not know.
const namedAdmin Role = "named-admin"

// uri is the identity as a subject alternative name: ledgerlock://ROLE/NAME?enrolled=N&read=PREFIX&write=PREFIX.
func (id Identity) uri() *url.URL {
	query := url.Values{"read": id.Read, "write": id.Write, "follow": id.Follow}
	if id.Enrolled != 0 {
		query.Set("enrolled", strconv.FormatUint(id.Enrolled, 10))
	}
	if id.Recorded {
		query.Set("recorded", "1")
	}
	if id.NoRenewal {
		query.Set("renewal", "none")
	}
	if id.Rollouts {
		query.Set("plans", "1")
	}
	if id.NewAfter.Epoch != 0 {
		query.Set("after", strconv.FormatUint(uint64(id.NewAfter.Epoch), 10))
		query.Set("in", id.NewAfter.Restore)
	}
	if id.Named {
		id.Role = namedAdmin
	}
	return &url.URL{Scheme: scheme, Host: string(id.Role), Path: "/" + id.Name, RawQuery: query.Encode()}
}

// IdentityOf reads a certificate's identity, without checking the certificate.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != scheme {
		return Identity{}, errors.New("the certificate names no Ledgerlock role")
	}
	uri := cert.URIs[0]
	query := uri.Query()
	enrolled, err := strconv.ParseUint(cmp.Or(query.Get("enrolled"), "0"), 10, 64)
	after, malformed := strconv.ParseUint(cmp.Or(query.Get("after"), "0"), 10, 32)
	id := Identity{
		Role: Role(uri.Host), Name: strings.TrimPrefix(uri.Path, "/"), Read: query["read"], Write: query["write"], Follow: query["follow"],
		Enrolled: enrolled, Expires: cert.NotAfter, Recorded: query.Has("recorded"), NewAfter: Loss{query.Get("in"), uint32(after)},
		NoRenewal: query.Has("renewal"), Rollouts: query.Has("plans"),
	}
	if id.Role == namedAdmin {
		id.Role, id.Named = Admin, true
	}
	if err = cmp.Or(err, malformed); err == nil {
		id.Online, err = onlineOf(cert, id)
	}
	return id, err
}

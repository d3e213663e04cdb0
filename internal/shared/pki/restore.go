package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// A restored cluster keeps the CA, so that clients keep their profiles. Its admins' certificates carry its tag.
//
// A rehearsal keeps the cluster's ID, which every stored hash covers, but has a CA of its own. So no machine, client
// or verifier of the real cluster, of any release, accepts a certificate or a proof of it. That CA's name carries
// the tag, and stands in every certificate that it issues, its signers' included.

const (
	restoreMark   = "restore"
	rehearsalMark = "rehearsal"
)

// markPattern admits only tags that are safe in a path and on a terminal.
var markPattern = regexp.MustCompile(`^([a-z]+) ([a-z0-9]{1,16})$`)

// marked returns a name with a mark and a tag, or as it is if the tag is empty.
func marked(name pkix.Name, mark, tag string) pkix.Name {
	if tag != "" {
		name.OrganizationalUnit = []string{mark + " " + tag}
	}
	return name
}

// tagIn returns the tag of a name that has a mark, or nothing.
func tagIn(name *pkix.Name, mark string) string {
	for _, unit := range name.OrganizationalUnit {
		if match := markPattern.FindStringSubmatch(unit); match != nil && match[1] == mark {
			return match[2]
		}
	}
	return ""
}

// NewRehearsalIssuer makes the CA for a rehearsed restore of a cluster.
func NewRehearsalIssuer(cluster ClusterID, tag string, now time.Time) (*Issuer, error) {
	return newIssuer(cluster, tag, nil, now)
}

// Rehearsal is the tag of the rehearsal that the CA was made for. It is empty for a real cluster.
func (ca *CA) Rehearsal() string { return tagIn(&ca.Certificate.Subject, rehearsalMark) }

// FileTag names the cluster in an admin's files. A rehearsal has the real cluster's ID, and must share none of those with it.
func (ca *CA) FileTag() string {
	return strings.TrimSuffix(ca.Cluster.String()+"-"+ca.Rehearsal(), "-")
}

// Kindred reports whether a certificate says that it is of this cluster, under any of its CAs, and not of another rehearsal. It verifies nothing.
func (ca *CA) Kindred(cert *x509.Certificate) bool {
	return cert.Issuer.SerialNumber == ca.Cluster.String() && tagIn(&cert.Issuer, rehearsalMark) == ca.Rehearsal()
}

// Restore is the tag of the restored cluster in which an admin was enrolled. It is empty for anyone else.
func (c *Credentials) Restore() string { return tagIn(&c.Certificate.Subject, restoreMark) }

// StateDir returns where this CA's clients keep their state, given the directory that the user has named.
// A rehearsal's get a directory inside it, so that they never mix their proofs and intents with the real cluster's.
func (ca *CA) StateDir(named string) string {
	if tag := ca.Rehearsal(); tag != "" {
		return filepath.Join(named, rehearsalMark+"-"+tag)
	}
	return named
}

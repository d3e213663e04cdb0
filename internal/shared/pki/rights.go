package pki

import (
	"fmt"
	"slices"
	"strings"
)

// FirstAdminName is the name of the admin that a cluster is made with.
const FirstAdminName = "admin"

// FirstAdmin reports whether the holder is the admin that the cluster was made with. It alone issues certificates.
func (id Identity) FirstAdmin() bool { return id.Role == Admin && !id.Named }

// Revocable reports whether revoking the holder's name shuts it out. Machines are removed instead,
// and the first admin has the CA's key, with which it could make itself another certificate.
func (id Identity) Revocable() bool { return id.Role == Client || id.Role == Operator || id.Named }

// Covers reports whether the holder may do all that another may.
func (id Identity) Covers(other Identity) bool {
	return id.Role == Admin || id.Role == other.Role &&
		!slices.ContainsFunc(other.Write, func(prefix string) bool { return !id.CanWrite(prefix) }) &&
		!slices.ContainsFunc(other.Read, func(prefix string) bool { return !id.CanRead(prefix) })
}

// Rights describes what the holder may do.
func (id Identity) Rights() string {
	if id.Role != Client {
		return string(id.Role)
	}
	var rights []string
	for _, prefix := range id.Write {
		rights = append(rights, fmt.Sprintf("write %q", prefix))
	}
	for _, prefix := range id.Read {
		rights = append(rights, fmt.Sprintf("read %q", prefix))
	}
	return strings.Join(rights, ", ")
}

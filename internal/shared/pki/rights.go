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
func (id Identity) Revocable() bool {
	return id.Role == Client || id.Role == Operator || id.Role == Archiver || id.Named
}

// CanFollow reports whether the holder may learn of every version under a prefix.
func (id Identity) CanFollow(prefix string) bool {
	return id.CanRead(prefix) || id.Role == Client && covers(id.Follow, prefix)
}

// CanSee reports whether the holder may learn an object's name, heads and verdicts, and what agents report on it.
func (id Identity) CanSee(object string) bool { return id.Role == Operator || id.CanRead(object) }

// CanClose reports whether the holder may close an ID on an object, as an abort does.
func (id Identity) CanClose(object string) bool { return id.Role == Operator || id.CanWrite(object) }

// CanPlan reports whether the holder may plan and abort rollouts. A writer of every object can close any ID anyway.
func (id Identity) CanPlan() bool { return id.Rollouts || id.CanWrite("") }

// SameRights reports whether two certificates list the same role and rights.
func (id Identity) SameRights(other Identity) bool {
	return id.Role == other.Role && id.Rollouts == other.Rollouts &&
		slices.Equal(id.Read, other.Read) && slices.Equal(id.Write, other.Write) && slices.Equal(id.Follow, other.Follow)
}

// WithRights returns the identity with another's role and rights.
func (id Identity) WithRights(other Identity) Identity {
	id.Role, id.Read, id.Write, id.Follow = other.Role, other.Read, other.Write, other.Follow
	id.Rollouts = other.Rollouts
	return id
}

// Covers reports whether the holder may do all that another may.
func (id Identity) Covers(other Identity) bool {
	return id.Role == Admin || id.Role == other.Role && (!other.Rollouts || id.CanPlan()) &&
		!slices.ContainsFunc(other.Write, func(prefix string) bool { return !id.CanWrite(prefix) }) &&
		!slices.ContainsFunc(other.Read, func(prefix string) bool { return !id.CanRead(prefix) }) &&
		!slices.ContainsFunc(other.Follow, func(prefix string) bool { return !id.CanFollow(prefix) })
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
	for _, prefix := range id.Follow {
		rights = append(rights, fmt.Sprintf("follow %q", prefix))
	}
	if id.Rollouts {
		rights = append(rights, "plan rollouts")
	}
	return strings.Join(rights, ", ")
}

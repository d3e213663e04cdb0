package admin

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Holder is a name that has been enrolled or revoked.
type Holder struct {
	Name string `json:"name"`
	// Role is client, admin or operator. It is empty, like the rights, for a revoked name that the register lacks.
	Role    string    `json:"role,omitempty"`
	Read    []string  `json:"read,omitempty"`
	Write   []string  `json:"write,omitempty"`
	Expires time.Time `json:"expires_at,omitzero"` // Expires is when the holder's latest certificate expires.
	// Revoked means that the name has been revoked, and not readmitted since.
	Revoked bool `json:"revoked"`
	// MaybeRevoked is set in its place if the first release may have enrolled the name again, which left no record. Revoke it again to be sure.
	MaybeRevoked bool      `json:"maybe_revoked,omitempty"`
	RevokedAt    time.Time `json:"revoked_at,omitzero"` // RevokedAt is when the name was last revoked, even if it has been readmitted.
}

// Clients lists the enrolled and the revoked names that start with a prefix, in order.
// A name that only the first release has enrolled is missing until it is enrolled again, or revoked.
func (c *Client) Clients(ctx context.Context, prefix string) ([]Holder, error) {
	m, err := c.pool.ChangeMap(ctx, new(pb.MapChange))
	if err != nil {
		return nil, err
	}
	all := map[string]Holder{}
	for _, id := range register.All(m) {
		all[id.Name] = Holder{Name: id.Name, Role: string(id.Role), Read: id.Read, Write: id.Write, Expires: id.Expires, Revoked: m.Revoked(id.Name) > id.Enrolled}
	}
	for _, v := range m.ValuesUnder(pb.RevokedPrefix) {
		name := strings.TrimPrefix(v.Name, pb.RevokedPrefix)
		holder, enrolled := all[name]
		holder.Name, holder.RevokedAt = name, time.Unix(int64(m.Revoked(name)), 0).UTC()
		if !enrolled {
			holder.Revoked, holder.MaybeRevoked = m.RevokedOnRecord(name), !m.RevokedOnRecord(name)
		}
		all[name] = holder
	}
	maps.DeleteFunc(all, func(name string, _ Holder) bool { return !strings.HasPrefix(name, prefix) })
	return slices.SortedFunc(maps.Values(all), func(a, b Holder) int { return strings.Compare(a.Name, b.Name) }), nil
}

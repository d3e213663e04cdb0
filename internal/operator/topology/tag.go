package topology

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// TagLength is the length of the tag that a restore adds to each name.
const TagLength = 6

// Tag adds a restore's tag to the name of every machine.
func (t *Topology) Tag(tag string) {
	for at, m := range t.machines {
		m.Name = addTag(cmp.Or(m.Name, defaultName(at.table, at.index)), tag)
	}
}

func addTag(name, tag string) string {
	const longestName = 63
	return fmt.Sprintf("%.*s-%s", longestName-1-len(tag), name, tag)
}

// nameIn returns what a cluster calls a new machine. One that was restored adds the tag that all its machines have.
func nameIn(m *pb.ClusterMap, name string) string {
	tag := m.RestoreTag()
	if tag == "" {
		return name
	}
	return addTag(strings.TrimSuffix(name, "-"+tag), tag)
}

// tagged reports whether a name could be what a restore has made of another.
func tagged(name, original string) bool {
	tag, ok := strings.CutPrefix(name, original+"-")
	return ok && len(tag) == TagLength
}

// CheckRenamed returns an error if no machine has a name, but one has it with a restore's tag.
func CheckRenamed(m *pb.ClusterMap, name string) error {
	if m.NodeNamed(name) != nil || m.Anchor(name) != nil {
		return nil
	}
	for _, machine := range Of(m).machines {
		if tagged(machine.Name, name) {
			return fmt.Errorf("the cluster has no machine %q: did you mean %s?", name, machine.Name)
		}
	}
	return nil
}

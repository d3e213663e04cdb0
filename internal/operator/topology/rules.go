package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// minInterval is the shortest rotation period, election time-out or retention.
const minInterval = 50 * time.Millisecond

var (
	// machineName is safe as a folder's name and in a shell.
	machineName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostName    = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]*$`)
)

// ErrAutoResume refuses a setting of release 0.5.
var ErrAutoResume = errors.New("auto_resume has been removed, since only an admin can rule out a rollback. Take it out, and after a total power cut run: ledgerlock resume")

// Complete fills in the defaults, and checks that the cluster can keep its promises.
func (t *Topology) Complete() error {
	switch {
	case len(t.Nodes) == 0:
		return errors.New("it has no [[node]]")
	case len(t.Anchors) == 0:
		return errors.New("it has no [[anchor]]")
	}
	for _, step := range []func() error{t.completeMachines, t.completeAnchorSets, t.checkHosts, t.completeSettings, t.checkLeaderZone} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// All yields the nodes and then the anchors, each with its role.
func (t *Topology) All(yield func(pki.Role, *Machine) bool) {
	t.machines(func(at entry, m *Machine) bool { return yield(pki.Role(at.table), m) })
}

// machines yields the nodes, then the anchors.
func (t *Topology) machines(yield func(entry, *Machine) bool) {
	for i := range t.Nodes {
		if !yield(entry{"node", i}, &t.Nodes[i]) {
			return
		}
	}
	for i := range t.Anchors {
		if !yield(entry{"anchor", i}, &t.Anchors[i]) {
			return
		}
	}
}

func (t *Topology) completeMachines() error {
	names := map[string]bool{profile.AdminFile: true, profile.CAFile: true, profile.CAKeyFile: true, profile.RegisterDir: true, adminrecord.DevelopmentDir: true}
	owners := map[string]string{}
	for at, m := range t.machines {
		m.unnamed = m.unnamed || m.Name == ""
		m.Name, m.Listen = cmp.Or(m.Name, defaultName(at.table, at.index)), cmp.Or(m.Listen, m.Address)
		name, address := strings.ToLower(m.Name), strings.ToLower(m.Address)
		switch {
		case !machineName.MatchString(m.Name):
			return at.errorf("name", "%q is not 1 to 63 letters, digits, dots, dashes and underscores", m.Name)
		case names[name]:
			return at.errorf("name", "%q is taken", m.Name)
		case owners[address] != "":
			return at.errorf("address", "%s can't be the address of both %s and %s", m.Address, owners[address], m.Name)
		}
		if err := checkAddress(m.Address); err != nil {
			return at.errorf("address", "%v", err)
		}
		if _, err := HostOf(m.Listen); err != nil {
			return at.errorf("listen", "%v", err)
		}
		names[name], owners[address] = true, m.Name
	}
	for _, address := range t.Addresses {
		if err := checkAddress(address); err != nil {
			return entry{}.errorf("addresses", "%v", err)
		}
	}
	if len(t.Addresses) == 0 {
		for _, m := range t.Nodes {
			t.Addresses = append(t.Addresses, m.Address)
		}
	}
	return nil
}

// HostOf is pb.HostIn, and refuses a malformed address.
func HostOf(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if n, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || n == 0 {
		return "", fmt.Errorf("%q is not host:port", address)
	}
	if _, err := netip.ParseAddr(host); err != nil && host != "" && !hostName.MatchString(host) {
		return "", fmt.Errorf("%q is not a host name or an IP address", host)
	}
	return pb.HostIn(address), nil
}

// IsLoopback reports whether only its own machine can reach an address.
func IsLoopback(address string) bool {
	host, _ := HostOf(address)
	return host == "localhost"
}

// checkAddress says why others could not dial an address.
func checkAddress(address string) error {
	if address == "" {
		return errors.New("it is missing: give host:port")
	}
	host, err := HostOf(address)
	if err == nil && host == "" {
		return fmt.Errorf("%q names no host that others can dial", address)
	}
	return err
}

// AnchorsIn returns the names of the anchors in a set.
func (t *Topology) AnchorsIn(set string) (names []string) {
	for _, a := range t.Anchors {
		if a.AnchorSet == set {
			names = append(names, a.Name)
		}
	}
	return names
}

func (t *Topology) allows(copies int) bool {
	return copies == 3 || copies == 5 || copies == 1 && t.Development
}

func (t *Topology) completeAnchorSets() error {
	var sets []string
	spare := len(t.Anchors) // This is the fewest anchors that any set has beyond a majority.
	for i, a := range t.Anchors {
		if slices.Contains(sets, a.AnchorSet) {
			continue
		}
		members := t.AnchorsIn(a.AnchorSet)
		if !t.allows(len(members)) && len(members) != 6 && len(members) != 9 {
			return entry{"anchor", i}.errorf("anchor_set", "a set has 3, 5, 6 or 9 anchors, and this one has %d: %s", len(members), strings.Join(members, ", "))
		}
		sets, spare = append(sets, a.AnchorSet), min(spare, (len(members)-1)/2)
	}
	for i := range t.Nodes {
		n := &t.Nodes[i]
		if n.AnchorSet == "" && !slices.Contains(sets, "") {
			n.AnchorSet = sets[i%len(sets)]
		}
		if !slices.Contains(sets, n.AnchorSet) {
			return entry{"node", i}.errorf("anchor_set", "no anchor is in the set %q", n.AnchorSet)
		}
	}
	if t.AnchorBudget == nil {
		t.AnchorBudget = new(min(1, spare))
	}
	if least := min(1, spare); *t.AnchorBudget < least || *t.AnchorBudget > spare {
		return entry{}.errorf("anchor_budget", "it is %d, and the smallest anchor set allows %d to %d", *t.AnchorBudget, least, spare)
	}
	return nil
}

// checkHosts refuses a layout in which one restored host would take back two anchors of one set. An anchor may share a node's host:
// after a restore it is cold, and fills itself from its peers before it answers. See journal/anchors-on-the-nodes-hosts.md.
func (t *Topology) checkHosts() error {
	if t.Development || t.SharesHosts {
		return nil
	}
	type hostInSet struct{ host, set string }
	anchors := map[hostInSet]string{}
	for i, a := range t.Anchors {
		at := hostInSet{pb.HostIn(a.Address), a.AnchorSet}
		if other := anchors[at]; other != "" {
			return entry{"anchor", i}.errorf("address", "%s shares the host %s with %s, so one snapshot would roll back both. "+
				"A host has at most one anchor of a set: use another host, or set development = true", a.Name, at.host, other)
		}
		anchors[at] = a.Name
	}
	return nil
}

func (t *Topology) completeSettings() error {
	if t.AutoResume {
		return ErrAutoResume
	}
	var top entry
	if t.Replicas == 0 && t.Development && len(t.Nodes) == 1 {
		t.Replicas = 1
	}
	t.Replicas = cmp.Or(t.Replicas, 3)
	switch {
	case !t.allows(t.Replicas):
		return top.errorf("replicas", "a shard has 3 or 5, not %d", t.Replicas)
	case t.Replicas > len(t.Nodes):
		return top.errorf("replicas", "%d replicas need as many nodes, and there are %d", t.Replicas, len(t.Nodes))
	case t.Shards < 0 || t.Shards > control.MaxShards:
		return top.errorf("shards", "a cluster has 1 to %d, not %d", control.MaxShards, t.Shards)
	}
	for _, interval := range []struct {
		key string
		Duration
	}{
		{"rotate_every", t.RotateEvery}, {"election_timeout", t.ElectionTimeout},
		{"contents_retention", t.ContentsRetention}, {"history_retention", t.HistoryRetention},
	} {
		if interval.malformed != nil {
			return top.errorf(interval.key, "%v", interval.malformed)
		}
		if d := interval.Duration.Duration; d != 0 && d < minInterval {
			return top.errorf(interval.key, "%s is under the least of %s", d, minInterval)
		}
	}
	return nil
}

package topology

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
)

// Topology describes a cluster that is yet to be made. Zero values mean the defaults.
type Topology struct {
	// Development allows a set of anchors on one host, a single replica and a single anchor.
	Development bool `toml:"development"`
	// Record is the directory or the bucket for the admins' record. In a file, a relative path starts beside that file.
	Record            string   `toml:"record"`
	Shards            int      `toml:"shards"`
	Replicas          int      `toml:"replicas"`
	RotateEvery       Duration `toml:"rotate_every"`
	ElectionTimeout   Duration `toml:"election_timeout"`
	ContentsRetention Duration `toml:"contents_retention"`
	HistoryRetention  Duration `toml:"history_retention"`
	AnchorBudget      *int     `toml:"anchor_budget"`
	// LeaderZone is where the groups prefer to have their leaders.
	LeaderZone string `toml:"leader_zone"`
	// AutoResume is read only to refuse it by name.
	AutoResume bool `toml:"auto_resume"`
	// SharesHosts lets a cluster that is not for development run on one host. It is for tests, and no file can set it.
	SharesHosts bool `toml:"-"`
	// Addresses go into profiles. The default is every node's.
	Addresses []string  `toml:"addresses"`
	Nodes     []Machine `toml:"node"`
	Anchors   []Machine `toml:"anchor"`
}

// Machine is a node or an anchor.
type Machine struct {
	Name    string `toml:"name"`    // the default is node-1, node-2, ... or anchor-1, anchor-2, ...
	Address string `toml:"address"` // Other machines dial this.
	Listen  string `toml:"listen"`  // The default is Address.
	Zone    string `toml:"zone"`
	// AnchorSet is the set that an anchor is in, or that a node uses.
	// Nodes that name none are spread over the sets.
	AnchorSet string `toml:"anchor_set"`

	unnamed bool // The name is a default, which follows from the machine's place in the list.
}

// Duration is written with its unit, as in "10m".
type Duration struct {
	time.Duration
	malformed error // This is kept for the checks, which can name its line.
	given     bool
}

// Given reports whether a file has set the duration, even to 0.
func (d Duration) Given() bool { return d.given }

// UnmarshalText reads a duration.
func (d *Duration) UnmarshalText(text []byte) error {
	var err error
	d.given = true
	if d.Duration, err = ParseDuration(string(text)); err != nil {
		d.malformed = fmt.Errorf(`%q is not a duration such as "500ms", "10m", "24h" or "30d"`, text)
	}
	return nil
}

// ParseDuration is time.ParseDuration that also takes whole days, as in "30d".
func ParseDuration(text string) (time.Duration, error) {
	number, inDays := strings.CutSuffix(text, "d")
	if !inDays {
		return time.ParseDuration(text)
	}
	days, err := strconv.ParseUint(number, 10, 16)
	return time.Duration(days) * 24 * time.Hour, err
}

// Loopback returns a development topology whose first addresses are nodes, and whose others are anchors.
func Loopback(addresses []string, nodes int) *Topology {
	t := &Topology{Development: true}
	for i, address := range addresses {
		if i < nodes {
			t.Nodes = append(t.Nodes, Machine{Name: defaultName("node", i), Address: address})
		} else {
			t.Anchors = append(t.Anchors, Machine{Name: defaultName("anchor", i-nodes), Address: address})
		}
	}
	return t
}

func defaultName(table string, index int) string { return fmt.Sprintf("%s-%d", table, index+1) }

// Load reads and checks a topology file.
func Load(path string) (*Topology, error) {
	return loadWith(path, func(t *Topology) error { return cmp.Or(t.Complete(), t.checkZoneSpellings()) })
}

func loadWith(path string, complete func(*Topology) error) (*Topology, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("topology: %w", err)
	}
	t := new(Topology)
	if err = profile.DecodeTOML(data, t); err == nil {
		err = complete(t)
	}
	if t.Record != "" && !filepath.IsAbs(t.Record) && !strings.Contains(t.Record, ":") && !strings.HasPrefix(t.Record, "~") {
		t.Record = filepath.Dir(path) + string(filepath.Separator) + t.Record
	}
	if fault, ok := errors.AsType[*fieldError](err); ok {
		if line := fault.line(data); line > 0 {
			err = fmt.Errorf("line %d: %w", line, err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("topology %s: %w", path, err)
	}
	return t, nil
}

// entry is a place in a topology: a table such as the second [[node]], or the top if it is zero.
type entry struct {
	table string
	index int
}

// fieldError is what is wrong with one field of a topology.
type fieldError struct {
	entry
	key, cause string
}

func (e entry) errorf(key, format string, args ...any) error {
	return &fieldError{e, key, fmt.Sprintf(format, args...)}
}

func (f *fieldError) Error() string {
	if f.table == "" {
		return fmt.Sprintf("%s: %s", f.key, f.cause)
	}
	return fmt.Sprintf("%s of %s %d: %s", f.key, f.table, f.index+1, f.cause)
}

// line returns the line that sets the field, or else the one that starts its table, or else 0.
func (f *fieldError) line(data []byte) (line int) {
	var parser unstable.Parser
	parser.Reset(profile.Text(data))
	var current entry
	seen := map[string]int{}
	for parser.NextExpression() {
		expression := parser.Expression()
		keys := expression.Key()
		keys.Next()
		key := strings.ToLower(string(keys.Node().Data))
		starts := expression.Kind != unstable.KeyValue
		if starts {
			current = entry{key, seen[key]}
			seen[key]++
		}
		if current == f.entry && (starts || key == f.key) {
			line = parser.Shape(keys.Node().Raw).Start.Line
		}
	}
	return line
}

package register

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
	"unique"

	"github.com/RaduBerinde/btreemap"

	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Only an admin's change and a join give a name labels. A name may have them before it joins, and is still vacant then.
// They belong to the name, and so outlast its keys.

// Labels returns those of a name, and whether it has any or the register knows it otherwise.
func (t *Table) Labels(name string) (set label.Set, known bool) {
	if _, set, found := t.labels.Get(name); found {
		return set.Value(), true
	}
	_, known = t.get(name)
	return "", known
}

// Edition is the same in two tables only if Labels and IsRevoked say the same of every name. A renewal does not change it,
// so it lasts where a large fleet's log grows every few seconds.
func (t *Table) Edition() []byte { return t.edition[:] }

// IsRevoked reports whether a name has been revoked, and has been neither readmitted nor replaced since.
func (t *Table) IsRevoked(name string) bool {
	r, _ := t.get(name)
	return r.revoked > r.enrolled && (r.rights != 0 || !r.unsure)
}

// AllLabels yields the names that Labels knows, which start with a prefix and come after a name, in order.
func (t *Table) AllLabels(prefix, after string) iter.Seq2[string, label.Set] {
	// A simulated task can't run a coroutine, so the two trees are merged a piece at a time.
	const atOnce = 1024
	return func(yield func(string, label.Set) bool) {
		for {
			from := btreemap.GE(max(prefix, after+"\x00"))
			var rows []string
			for name := range t.rows.Ascend(from, btreemap.Max[string]()) {
				if len(rows) == atOnce || !strings.HasPrefix(name, prefix) {
					break
				}
				rows = append(rows, name)
			}
			isLast, to := len(rows) < atOnce, btreemap.Max[string]()
			if !isLast {
				after = rows[atOnce-1]
				to = btreemap.LE(after)
			}
			for name, set := range t.labels.Ascend(from, to) {
				if !strings.HasPrefix(name, prefix) {
					break
				}
				for ; len(rows) > 0 && rows[0] <= name; rows = rows[1:] {
					if rows[0] != name && !yield(rows[0], "") {
						return
					}
				}
				if !yield(name, set.Value()) {
					return
				}
			}
			if slices.ContainsFunc(rows, func(name string) bool { return !yield(name, "") }) || isLast {
				return
			}
		}
	}
}

func (t *Table) applyLabels(change *pb.AccessChange) {
	for _, c := range change.GetCertified() {
		if _, r, _ := t.tokens.Get(c.Token); c.Joins && r.token.GetLabels() != "" {
			t.relabel(c.Terms.Names, func(own label.Set) label.Set { return label.Set(r.token.Labels).With(own) })
		}
	}
	for _, l := range change.GetLabels() {
		t.relabel(l.Names, func(own label.Set) label.Set { return own.With(label.Set(l.Set), l.Remove...) })
	}
}

func (t *Table) relabel(names []string, change func(label.Set) label.Set) {
	changed := map[label.Set]unique.Handle[label.Set]{} // A fleet has few sets.
	t.edited = true
	for _, name := range names {
		own, _ := t.Labels(name)
		set, found := changed[own]
		if !found {
			set = unique.Make(change(own))
			changed[own] = set
		}
		if set.Value() == "" {
			t.labels.Delete(name)
		} else {
			t.labels.ReplaceOrInsert(name, set)
		}
	}
}

// LostLabels returns what some encoded changes, which a log has lost, add up to for the labels. It leaves out each key of a name
// that the log's own changes since then have set or removed. Each batch fits in a change, and no name is in two.
func LostLabels(lost, since [][]byte) (batches [][]*pb.Labelling) {
	values := map[string]map[string]string{} // A key that was removed has an empty value.
	eachLabel(lost, func(name, key, value string) {
		if values[name] == nil {
			values[name] = map[string]string{}
		}
		values[name][key] = value
	})
	eachLabel(since, func(name, key, _ string) { delete(values[name], key) })
	size := MaxChange
	for _, name := range slices.Sorted(maps.Keys(values)) {
		l, set := &pb.Labelling{Names: []string{name}}, values[name]
		for _, key := range slices.Sorted(maps.Keys(set)) {
			if set[key] == "" {
				l.Remove = append(l.Remove, key)
				delete(set, key)
			}
		}
		if l.Set = string(label.Join(set)); len(set)+len(l.Remove) == 0 {
			continue
		}
		if size += l.SizeVT(); size > MaxChange {
			batches, size = append(batches, nil), l.SizeVT()
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], l)
	}
	return batches
}

func eachLabel(changes [][]byte, visit func(name, key, value string)) {
	for _, encoded := range changes {
		change := new(pb.AccessChange)
		_ = change.UnmarshalVT(encoded) // The log's reader has decoded it before.
		for _, l := range change.Labels {
			for _, name := range l.Names {
				for _, key := range l.Remove {
					visit(name, key, "")
				}
				for key, value := range label.Set(l.Set).All() {
					visit(name, key, value)
				}
			}
		}
	}
}

// maxLabelledName is longer than any name that can be enrolled.
const maxLabelledName = 1 << 10

// CheckLabelling refuses one that is malformed.
func CheckLabelling(l *pb.Labelling) error {
	err := label.Set(l.Set).Check()
	for _, key := range l.Remove {
		err = cmp.Or(err, label.CheckKey(key))
	}
	if slices.ContainsFunc(l.Names, func(name string) bool { return name == "" || len(name) > maxLabelledName || !utf8.ValidString(name) }) {
		return errors.New("a name to label is empty, too long, or not UTF-8")
	}
	return err
}

// LabelSameName reports whether two changes have an admin's labels for the same name.
func LabelSameName(a, b *pb.AccessChange) bool {
	if len(b.Labels) == 0 {
		return false
	}
	names := map[string]bool{}
	for _, l := range a.Labels {
		for _, name := range l.Names {
			names[name] = true
		}
	}
	return slices.ContainsFunc(b.Labels, func(l *pb.Labelling) bool {
		return slices.ContainsFunc(l.Names, func(name string) bool { return names[name] })
	})
}

package enrolment

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/label"
)

// LabelRow is what one line of a table says of a name. Rows with the same labels share their Set and Remove.
type LabelRow struct {
	Name string
	Line int
	// Set has the labels of the filled cells, and Remove the keys of the empty ones.
	Set    map[string]string
	Remove []string
}

// labelColumn is a place in a row, and the key of the label that it has.
type labelColumn struct {
	at  int
	key string
}

// ParseLabelTable reads a table as ParseNames does. The columns with some keys as their headings, in any case, have labels.
// Without keys, all have but that of the names. A name may be repeated only with the same labels.
func ParseLabelTable(data []byte, column string, keys []string) (all []LabelRow, _ error) {
	l, err := openList(data, column)
	if err != nil {
		return nil, err
	}
	columns, err := l.labelColumns(keys)
	if err != nil {
		return nil, fmt.Errorf("line %d: %w", l.skipped, err)
	}
	alike, first := map[string]LabelRow{}, map[string]int{}
	err = l.each(func(r listRow) error {
		values, err := l.labelValues(r, columns, len(keys) == 0)
		if err != nil {
			return err
		}
		text := strings.Join(values, ",")
		row, found := alike[text]
		if !found {
			row = labelRowOf(columns, values)
			alike[text] = row
		}
		if row.Name, row.Line = r.name, r.line; !r.isRepeat {
			first[r.name], all = len(all), append(all, row)
		} else if earlier := all[first[r.name]]; label.Join(earlier.Set) != label.Join(row.Set) {
			return fmt.Errorf("%q has other labels on line %d", r.name, earlier.Line)
		}
		return nil
	})
	return all, err
}

func (l *list) labelColumns(keys []string) (columns []labelColumn, _ error) {
	for at, heading := range l.headings {
		chosen := slices.IndexFunc(keys, func(key string) bool { return strings.EqualFold(key, heading) })
		switch {
		case chosen >= 0:
			heading = keys[chosen]
		case len(keys) > 0, at == l.at, heading == "":
			continue
		}
		if err := label.CheckKey(heading); err != nil {
			return nil, fmt.Errorf("column %d: %w. To take only some columns, give --keys", at+1, err)
		}
		if slices.ContainsFunc(columns, func(c labelColumn) bool { return strings.EqualFold(c.key, heading) }) {
			return nil, fmt.Errorf("column %d repeats the heading %q", at+1, heading)
		}
		columns = append(columns, labelColumn{at, heading})
	}
	for _, key := range keys {
		if !slices.ContainsFunc(columns, func(c labelColumn) bool { return c.key == key }) {
			return nil, fmt.Errorf("no column has the heading %q", key)
		}
	}
	switch {
	case len(columns) == 0:
		return nil, errors.New("it has no heading beside that of the names")
	case len(columns) > label.MaxLabels:
		return nil, fmt.Errorf("it has %d labels, and the limit is %d", len(columns), label.MaxLabels)
	}
	return columns, nil
}

// labelValues returns a row's value for each column. A row that is too short or too long has probably lost or gained a separator.
// With takesAll, no filled cell may lack a heading.
func (l *list) labelValues(r listRow, columns []labelColumn, takesAll bool) (values []string, _ error) {
	for at, cell := range r.cells {
		if cell != "" && (at >= len(l.headings) || takesAll && l.headings[at] == "") {
			return nil, fmt.Errorf("column %d has %.40q, and no heading", at+1, cell)
		}
	}
	for _, c := range columns {
		if c.at >= len(r.cells) {
			return nil, fmt.Errorf("it has no cell for %s: even an empty one needs its separator", c.key)
		}
		value := r.cells[c.at]
		if err := label.CheckValue(value); value != "" && err != nil {
			return nil, fmt.Errorf("column %d, %s: %w", c.at+1, c.key, err)
		}
		values = append(values, value)
	}
	return values, nil
}

func labelRowOf(columns []labelColumn, values []string) LabelRow {
	row := LabelRow{Set: map[string]string{}}
	for i, c := range columns {
		if values[i] == "" {
			row.Remove = append(row.Remove, c.key)
		} else {
			row.Set[c.key] = values[i]
		}
	}
	return row
}

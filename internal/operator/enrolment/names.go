package enrolment

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
)

// MaxList bounds a list of names, in bytes.
const MaxList = 256 << 20

var (
	// listedName is safe as a file's name, and lets no stray cell, title or 1.2E+11 pass for a client.
	listedName = regexp.MustCompile(`^[\pL\pN_][\pL\pM\pN_.:@-]*$`)
	// totals is what spreadsheets, in their usual languages, call a row that sums the others up.
	totals = regexp.MustCompile(`(?i)^((grand|sub)[-_ ]?)?(totals?|totale|totaal|sum|summe|gesamt|(gesamt)?ergebnis|count|anzahl):?$`)
	// comment is a line of prose, which need not be a well-formed row.
	comment = regexp.MustCompile(`(?m)^# +[^\d ,;\t|\r\n].*$`)
	// hashCell is a table's number or a spreadsheet's error, such as #1042 or #N/A, which starts no comment.
	hashCell = regexp.MustCompile(`^#(\d+|N/[AV]|NV|[\p{Lu}/0]+[!?]|#+)?$`)
	heading  = regexp.MustCompile(`(?i)^((host|appliance|client|device|machine)[-_]?)?(name|id|serial)?s?$`)
)

// maxListedName leaves room for a suffix in a file's name.
const maxListedName = 240

// ParseNames reads a list of clients' names: one a line, or the column with that heading in a table.
// It skips blank lines, lines that start with # and repeated names, and counts the last.
func ParseNames(data []byte, column string) (names []string, repeated int, _ error) {
	l, err := openList(data, column)
	if err == nil {
		err = l.each(func(r listRow) error {
			if r.isRepeat {
				repeated++
			} else {
				names = append(names, r.name)
			}
			return nil
		})
	}
	if err != nil {
		return nil, 0, err
	}
	return names, repeated, nil
}

// list is a list of names that is being read.
type list struct {
	column string
	// headings are those of a table, and at is the place of the names among them.
	headings []string
	at       int
	// rows has what follows so many skipped lines.
	rows    *csv.Reader
	skipped int
}

// listRow is a line that has a name. Its cells have been trimmed.
type listRow struct {
	name     string
	cells    []string
	line     int
	isRepeat bool
}

func openList(data []byte, column string) (*list, error) {
	text := norm.NFC.Bytes(profile.Text(data))
	if column == "" {
		rows := table(text, ',')
		rows.Comment = '#'
		return &list{rows: rows}, nil
	}
	return findColumn(text, column)
}

// each visits the rows in order, and adds the line to any error.
func (l *list) each(visit func(listRow) error) error {
	column, seen := l.column, map[string]string{}
	for {
		row, err := l.rows.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", l.skipped+syntax.StartLine, syntax.Err)
		}
		line, _ := l.rows.FieldPos(0)
		var name string
		if row = trimAll(row); l.at < len(row) {
			name = row[l.at]
		}
		cells := filledCells(row)
		filled := len(cells)
		earlier, found := seen[strings.ToLower(name)]
		switch {
		case filled == 0:
		case column != "" && strings.EqualFold(name, column) && slices.EqualFunc(cells, filledCells(l.headings), strings.EqualFold):
		case l.isComment(cells[0], filled) && (l.at == 0 || !listedName.MatchString(name)):
		case l.isComment(cells[0], filled):
			err = fmt.Errorf("it starts with # like a comment, but has the name %q: remove the line, or the #", name)
		case column != "" && (strings.EqualFold(name, column) || filled > 1 && l.repeatsHeadings(cells)):
			err = errors.New("it has the headings again, but not the same: give all rows the same columns")
		case column == "" && (filled > 1 || strings.ContainsAny(name, ";\t")):
			err = errors.New("it has several columns: give the heading of the names with --column")
		case name == "":
			err = errors.New("it has no name")
		case column == "" && len(seen) == 0 && len(name) > 1 && heading.MatchString(name):
			err = fmt.Errorf("%q looks like a heading: remove it, or give it with --column", name)
		case totals.MatchString(name), strings.Trim(name, "0123456789") == "" && totals.MatchString(cells[0]):
			err = errors.New("it looks like a row of totals: remove it, or start it with #")
		case len(name) > maxListedName || !listedName.MatchString(name):
			err = fmt.Errorf("%.60q is not a name: use up to %d bytes of letters, digits and . _ - : @", name, maxListedName)
		case found && earlier != name:
			err = fmt.Errorf("%q differs from %q only in case", name, earlier)
		default:
			seen[strings.ToLower(name)] = name
			err = visit(listRow{name, row, l.skipped + line, found})
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", l.skipped+line, err)
		}
	}
	if len(seen) == 0 {
		return errors.New("it holds no name")
	}
	return nil
}

// isComment reports whether a row looks like a comment, by the first of its filled cells.
func (l *list) isComment(first string, filled int) bool {
	return strings.HasPrefix(first, "#") && (l.column == "" || filled == 1 && len(l.headings) > 1 || !hashCell.MatchString(first))
}

// repeatsHeadings reports whether a row has nothing but headings.
func (l *list) repeatsHeadings(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool {
		return !slices.ContainsFunc(l.headings, func(heading string) bool { return strings.EqualFold(heading, cell) })
	})
}

// ParseName reads one client's name. An accent has one spelling in it, so that revoke finds what enroll wrote.
func ParseName(text string) (string, error) {
	name := norm.NFC.String(text)
	return name, checkName(name)
}

func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

// trimAll works in place.
func trimAll(cells []string) []string {
	for i, cell := range cells {
		cells[i] = trim(cell)
	}
	return cells
}

func filledCells(row []string) []string {
	return slices.DeleteFunc(slices.Clone(row), func(cell string) bool { return cell == "" })
}

func table(text []byte, separator rune) *csv.Reader {
	rows := csv.NewReader(bytes.NewReader(text))
	rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = separator, -1, separator != '\t'
	return rows
}

// findColumn returns the table that starts at the first line with a heading.
func findColumn(text []byte, column string) (*list, error) {
	skipped := 0
	for line := range bytes.Lines(text) {
		text, skipped = text[len(line):], skipped+1
		for _, separator := range ",;\t|" {
			cells, _ := table(line, separator).Read() // A title need not be a well-formed row.
			if at := slices.IndexFunc(trimAll(cells), func(cell string) bool { return strings.EqualFold(cell, column) }); at >= 0 && !comment.Match(line) {
				return &list{column, cells, at, table(comment.ReplaceAll(text, nil), separator), skipped}, nil
			}
		}
	}
	return nil, fmt.Errorf("no line has the heading %q", column)
}

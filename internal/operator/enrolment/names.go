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
	totals  = regexp.MustCompile(`(?i)^((grand|sub)[-_ ]?)?(totals?|totale|totaal|sum|summe|gesamt|(gesamt)?ergebnis|count|anzahl):?$`)
	heading = regexp.MustCompile(`(?i)^((host|appliance|client|device|machine)[-_]?)?(name|id|serial)?s?$`)
)

// maxListedName leaves room for a suffix in a file's name.
const maxListedName = 240

// ParseNames reads a list of clients' names: one a line, or the column with that heading in a table.
// It skips blank lines, lines that start with # and repeated names, and counts the last.
func ParseNames(data []byte, column string) (names []string, repeated int, err error) {
	text := norm.NFC.Bytes(profile.Text(data))
	rows, at, skipped := table(text, ','), 0, 0
	if column != "" {
		if rows, at, skipped = findColumn(text, column); rows == nil {
			return nil, 0, fmt.Errorf("no line has the heading %q", column)
		}
	}
	seen := map[string]string{}
	for {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, 0, fmt.Errorf("line %d: %w", skipped+syntax.StartLine, syntax.Err)
		}
		var name string
		if at < len(cells) {
			name = trim(cells[at])
		}
		filled := len(slices.DeleteFunc(cells, func(cell string) bool { return trim(cell) == "" }))
		earlier, found := seen[strings.ToLower(name)]
		switch {
		case filled == 0, strings.HasPrefix(trim(cells[0]), "#"), column != "" && strings.EqualFold(name, column):
		case column == "" && (filled > 1 || strings.ContainsAny(name, ";\t")):
			err = errors.New("it has several columns: give the heading of the names with --column")
		case name == "":
			err = errors.New("it has no name")
		case column == "" && len(names) == 0 && len(name) > 1 && heading.MatchString(name):
			err = fmt.Errorf("%q looks like a heading: remove it, or give it with --column", name)
		case totals.MatchString(name), strings.Trim(name, "0123456789") == "" && totals.MatchString(trim(cells[0])):
			err = errors.New("it looks like a row of totals: remove it, or start it with #")
		case len(name) > maxListedName || !listedName.MatchString(name):
			err = fmt.Errorf("%.60q is not a name: use up to %d bytes of letters, digits and . _ - : @", name, maxListedName)
		case found && earlier != name:
			err = fmt.Errorf("%q differs from %q only in case", name, earlier)
		case found:
			repeated++
		default:
			seen[strings.ToLower(name)], names = name, append(names, name)
		}
		if err != nil {
			line, _ := rows.FieldPos(0)
			return nil, 0, fmt.Errorf("line %d: %w", skipped+line, err)
		}
	}
	if len(names) == 0 {
		return nil, 0, errors.New("it holds no name")
	}
	return names, repeated, nil
}

// ParseName reads one client's name. An accent has one spelling in it, so that revoke finds what enroll wrote.
func ParseName(text string) (string, error) {
	name := norm.NFC.String(text)
	return name, checkName(name)
}

func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

func table(text []byte, separator rune) *csv.Reader {
	rows := csv.NewReader(bytes.NewReader(text))
	rows.Comma, rows.Comment, rows.FieldsPerRecord, rows.TrimLeadingSpace = separator, '#', -1, separator != '\t'
	return rows
}

// findColumn returns the rows below the first line that has the heading, its place, and the number of lines above them.
func findColumn(text []byte, column string) (rows *csv.Reader, at, skipped int) {
	for line := range bytes.Lines(text) {
		text, skipped = text[len(line):], skipped+1
		for _, separator := range ",;\t|" {
			cells, _ := table(line, separator).Read() // A title need not be a well-formed row.
			if at = slices.IndexFunc(cells, func(cell string) bool { return strings.EqualFold(trim(cell), column) }); at >= 0 {
				return table(text, separator), at, skipped
			}
		}
	}
	return nil, 0, 0
}

package enrolment

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestATableOfLabelsIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	const plain = "serial,site,ring\na1,ber,\na2,muc,1\n"
	for _, text := range []string{
		plain,
		"\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"sep=;\r\nSerial;site;ring;;\r\n\"a1\";\"ber\";\"\";;\r\n;;;;\r\na2; muc\u00a0;1;;",
		"The fleet\n\nsite\tserial\tring\nber\ta1\t\n# a9\nmuc\ta2\t1\nber\ta1\t\n",
		must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, ",", "\t"))),
	} {
		var got string
		for _, row := range must.Get(ParseLabelTable([]byte(text), "serial", nil)) {
			got += fmt.Sprintln(row.Name, row.Set, row.Remove)
		}
		must.Equal(t, got, "a1 map[site:ber] [ring]\na2 map[ring:1 site:muc] []\n")
	}
	rows := must.Get(ParseLabelTable([]byte("serial,Site,Free text\na1,ber,\"two\nlines, here\"\na2,muc,\n"), "serial", []string{"site"}))
	must.Equal(t, fmt.Sprint(rows), "[{a1 2 map[site:ber] []} {a2 4 map[site:muc] []}]")
}

func TestABadTableOfLabelsIsRefusedWithItsPlace(t *testing.T) {
	for text, want := range map[string]string{
		"serial,site\na1,ber\na2,New York\n": `line 3: column 2, site: "New York" is no label's value`,
		"serial,site\na1,M\xfcnchen\n":       "line 2: column 2",
		"serial,site name\na1,ber\n":         "line 1: column 2",
		"serial,site,Site\na1,ber,ber\n":     "line 1: column 3 repeats",
		"serial,site\na1,1,5\n":              "line 2: column 3 has \"5\", and no heading",
		"serial,site,ring\na1,ber\n":         "line 2: it has no cell for ring",
		"serial,site\na1,ber\na1,muc\n":      "line 3: \"a1\" has other labels on line 2",
		"serial,site\n1.2E+11,ber\n":         "line 2: \"1.2E+11\" is not a name",
		"serial,site\n,ber\n":                "line 2: it has no name",
		"serial,site\na1,\"ber\n":            "line 2",
		"serial\na1\n":                       "no heading beside",
		"serial,site\n":                      "no name",
		"name,site\na1,ber\n":                `no line has the heading "serial"`,
	} {
		_, err := ParseLabelTable([]byte(text), "serial", nil)
		must.Fail(t, err, want)
	}
	_, err := ParseLabelTable([]byte("serial,site\na1,ber\n"), "serial", []string{"ring"})
	must.Fail(t, err, `no column has the heading "ring"`)
}

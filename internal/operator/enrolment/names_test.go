package enrolment

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestListsAsPeopleSaveThem(t *testing.T) {
	for _, c := range []struct{ text, column string }{
		{"a1\nb2\n", ""},
		{"\ufeffa1\r\n\r\n  b2\u00a0\r\na1", ""},
		{"a1\rb2\r", ""},
		{"\xff\xfea\x001\x00\r\x00\n\x00b\x002\x00", ""},
		{"# the \"north\", all of it\n\"a1\",,\n,,\n  # later\nb2,,\n", ""},
		{"name\na1\nb2\n", "name"},
		{"Fleet \"north\", 2027\n\nsite;Host Name\n\"x;\ny\";a1\n;\nsite;Host Name\n;b2\n", "host name"},
		{"site,name\nTotal,a1\nTotal,b2\n", "name"},
		{"site\tname\n\ta1\nx, y\tb2\n", "name"},
		{"store,name\n#1042,a1\n# the \"rest\", later\n\"#N/A\",b2\n", "name"},
		{"#;note;name\n;#REF!;a1\n#Total;;\n#2;;b2\n", "name"},
		{"name,site\na1,x\n#c3,x\nb2,x\n", "name"},
	} {
		if names, _, err := ParseNames([]byte(c.text), c.column); err != nil || strings.Join(names, " ") != "a1 b2" {
			t.Errorf("%q gave %q, %v", c.text, names, err)
		}
	}
}

func TestAnAccentHasOneSpelling(t *testing.T) {
	names, repeated, err := ParseNames([]byte("ko\u0308ln\nk\u00f6ln\n"), "")
	must.Do(err)
	must.Equal(t, repeated, 1)
	must.Equal(t, names[0], "k\u00f6ln")
	must.Equal(t, must.Get(ParseName("ko\u0308ln")), "k\u00f6ln")
}

func TestUnclearListNamesLineAndCause(t *testing.T) {
	for _, c := range []struct{ text, column, want string }{
		{"\n\n", "", "no name"},
		{"\nHostname\na1\n", "", `line 2: "Hostname" looks like a heading`},
		{"a1\nb2,north\n", "", "line 2: it has several columns"},
		{"a1;north\n", "", "line 1: it has several columns"},
		{"a1\r\n../b2\r\n", "", `line 2: "../b2" is not a name`},
		{"1.2E+11\n", "", "line 1: "},
		{"k\xf6ln\n", "", "line 1: "},
		{"a1\nA1\n", "", `line 2: "A1" differs from "a1" only in case`},
		{"a1\n\"b2\n", "", "line 2: "},
		{"title\nsite,name\nx,a1\ny\n", "name", "line 4: it has no name"},
		{"a1\nb2\nTotal\n", "", "line 3: it looks like a row of totals"},
		{"name,ports\na1,4\nTOTAL:,4\n", "name", "line 3: it looks like a row of totals"},
		{"site,name\nx,a1\nGrand Total,1\n", "name", "line 3: it looks like a row of totals"},
		{"site,name\nx,a1\n#ber,b2\n", "name", "line 3: it starts with # like a comment"},
		{"name,site\na1,x\n#N/A,x\n", "name", `line 3: "#N/A" is not a name`},
		{"name,site,ring\na1,x,1\nname,ring,site\nb2,1,x\n", "name", "line 3: it has the headings again"},
		{"site,name\nx,a1\nname,site\nb2,x\n", "name", "line 3: it has the headings again"},
		{"site,name\n", "host", `no line has the heading "host"`},
	} {
		_, _, err := ParseNames([]byte(c.text), c.column)
		must.Fail(t, err, c.want)
	}
}

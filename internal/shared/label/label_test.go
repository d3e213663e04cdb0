package label

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestSelectorsChooseAsInKubernetes(t *testing.T) {
	sets := []Set{"", "site=ber", "ring=1,site=ber", "ring=2,site=muc"}
	for text, want := range map[string]string{
		"site=ber": "12", "site == ber, ring": "2", "site!=ber": "03", "!ring": "01", "ring in (1, 2)": "23", "ring notin (1),site": "13", "ring>1": "3", "Site=ber": "",
	} {
		s, got := must.Get(Parse(text)), ""
		for i, set := range sets {
			if must.Equal(t, s.MatchesMap(set.Map()), s.Matches(set)); s.Matches(set) {
				got += fmt.Sprint(i)
			}
		}
		must.Equal(t, text+": "+got, text+": "+want)
		must.Equal(t, must.Get(Parse(s.String())).String(), s.String())
	}
}

func TestABadSelectorIsRefusedWithItsPlace(t *testing.T) {
	for text, want := range map[string]string{
		"": "term 1 of the selector, \"\", is empty", "a=b,": "term 2", "a=b,c=": "term 2 of the selector, \"c=\", has an empty value", "a!=": "empty value",
		"a in ()": "empty value", "a in (1,,2)": "empty value", "a in (1,2": "term 1", "a in (1,2),b=x y": "term 2", "site=münchen": "ASCII", "a=b\x00c": "term 1",
		"a=b;c=d": "term 1", strings.Repeat("a,", 9000): "at most",
	} {
		_, err := Parse(text)
		must.Fail(t, err, want)
	}
}

func TestOnlyASetInItsOneFormPassesTheCheck(t *testing.T) {
	must.Equal(t, Set("a=1,a.b/c=2,b=x_y").Check(), nil)
	for _, bad := range []Set{"b=1,a=1", "a=1,a=2", "a", "a=", "=1", "a=1,", "a=b=c", "a=<b>", Set("a=" + strings.Repeat("x", 64))} {
		must.Equal(t, bad.Check() != nil, true)
	}
	must.Equal(t, Set("a=1,b=2,c=3").With("b=9,d=4", "a", "z"), "b=9,c=3,d=4")
}

func TestALayoutFindsTheNameInAnObject(t *testing.T) {
	for _, test := range []struct{ template, prefix, object, name string }{
		{"", "fleet/", "fleet/a17/config", "a17"}, {"", "fleet/a1", "fleet/a17", "a17"}, {"", "", "a17/config", "a17"}, {"", "fleet/", "depot/a17/config", ""},
		{"fleet/*/{name}/config", "", "fleet/eu/a17/config", "a17"}, {"fleet/*/{name}/config", "", "fleet/eu/a17/logs", ""}, {"fleet/{name}/config", "", "fleet/a17", ""},
		{"cfg/host-{name}.toml", "", "cfg/host-a.b.toml", "a.b"}, {"cfg/host-{name}.toml", "", "cfg/a.toml", ""}, {"fleet/{name}/", "", "fleet/a17/x/y", "a17"},
	} {
		must.Equal(t, must.Get(ParseLayout(test.template, test.prefix)).NameOf(test.object), test.name)
	}
	for _, bad := range []string{"fleet/", "{name}/{name}", "fleet/{site}/{name}"} {
		_, err := ParseLayout(bad, "")
		must.Fail(t, err, "needs {name} once")
	}
}

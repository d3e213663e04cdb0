package register

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func tokenFor(prefixes ...string) *pb.Token {
	return &pb.Token{Key: make([]byte, 32), Ca: make([]byte, 32), Uses: 1, TermMs: 1000, Rights: Template(pki.Identity{Write: prefixes})}
}

func TestNoNameCanWidenATemplate(t *testing.T) {
	for _, prefix := range []string{"fleet/{name}", "fleet/{name}-config", "fleet/{name}.json", "{name}/", "a/{name}{name}/", "a/{name}/{name}"} {
		must.Fail(t, CheckToken(tokenFor(prefix)), "could choose a name")
	}
	must.Equal(t, CheckToken(tokenFor("", "shared/v1", "fleet/{name}/", "site-{name}/config", "a/{name}#")), nil)
	for _, name := range []string{"", "a/b", "a#", ".", "-a", "é", "\u212a", "a b", "a\n", "{name}", strings.Repeat("a", 129)} {
		must.Fail(t, CheckJoinedName(name), "can't join")
	}
}

func TestAJoinTakesNothingThatIsAnothers(t *testing.T) {
	table, token := NewTable(), tokenFor("fleet/{name}/", "fleet/shared/", "fleet/status/{name}/")
	table.Apply(&pb.AccessChange{Token: token})
	for name, prefix := range map[string]string{
		"aB1": "fleet/aB1/", "Ab2": "fleet/Ab2/", "ci": "fleet/", "store-17": "fleet/17/config", "9": "fleet/site-9/", "east/4": "fleet/east/4/", "e": "fleet/west/",
	} {
		table.Add(Entry{Identity: pki.Identity{Role: pki.Client, Name: name, Read: []string{prefix}}})
	}
	table.Add(Named("gone").Revoking(1))
	table.Add(Entry{Identity: pki.Identity{Name: "seen"}, Connected: true})
	for _, name := range strings.Fields("aB1 AB1 ab2 gone GONE seen shared status 17 site-9 east west") {
		must.Fail(t, table.CheckVacant(name, token.Rights), "the name")
	}
	for _, name := range strings.Fields("aB aB10 ab3 1 170 site-91 share eas") {
		must.Equal(t, table.CheckVacant(name, token.Rights), nil)
	}
}

func TestAForkEndsTheTokensThatItHasUsedOrRevoked(t *testing.T) {
	own, token := NewTable(), tokenFor("a/")
	own.Apply(&pb.AccessChange{Token: token, Issuer: []byte("key")})
	id := pki.KeyID(token.Key)
	for want, change := range map[string]*pb.AccessChange{
		"0 0": {}, "1 0": {RevokedTokens: []string{id}},
		"1 1": {RetiredIssuers: [][]byte{[]byte("key")}, Certified: []*pb.Certified{{Terms: new(pb.Enrolment), Keys: [][]byte{make([]byte, 16)}, Token: id, Joins: true}}},
	} {
		fork := NewTable()
		fork.Apply(change)
		ended := own.EndedIn(fork)
		must.Equal(t, fmt.Sprint(len(ended.RevokedTokens), len(ended.RetiredIssuers)), want)
	}
}

func TestAReadmissionEndsAReplacingTokenThatItDoesNotList(t *testing.T) {
	table, token := NewTable(), tokenFor("a/")
	token.Name, token.Replaces = "x", 6
	id := pki.KeyID(token.Key)
	enroll := func(number uint64) {
		table.Apply(&pb.AccessChange{Enrolments: []*pb.Enrolment{{Names: []string{"x"}, Role: token.Rights.Role, Enrolled: number}}})
	}
	enroll(0)
	table.Apply(&pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Names: []string{"x"}, Number: 5}}})
	table.Apply(&pb.AccessChange{Token: token})
	enroll(0)
	must.Equal(t, table.Token(id).Revoked, false)
	enroll(5)
	must.Equal(t, table.Token(id).Revoked, true)

	// A node of release 0.6 may have let the token be used, so a restore must still allow for that.
	must.Equal(t, len(table.EndReplaced()), 1)
}

// BenchmarkAMillionJoins folds the log of a fleet that has joined in rounds of 30, as a node does when it starts.
func BenchmarkAMillionJoins(b *testing.B) {
	var changes []*pb.AccessChange
	for i := range 1_000_000 / 30 {
		c := &pb.Certified{Terms: tokenFor("fleet/{name}/").Rights, Token: "token", Joins: true}
		for j := range 30 {
			name := pki.KeyID(fmt.Append(nil, i, j))
			c.Terms.Names, c.Keys = append(c.Terms.Names, name), append(c.Keys, []byte(name))
		}
		changes = append(changes, &pb.AccessChange{Certified: []*pb.Certified{c}})
	}
	for b.Loop() {
		table := NewTable()
		table.InBulk(func() {
			for _, change := range changes {
				table.Apply(change)
			}
		})
	}
}

func TestATokenThatHasEndedWithItsCAMayHaveReplacedNobody(t *testing.T) {
	table, token := NewTable(), tokenFor("a/")
	token.Name, token.Replaces = "a", 1
	table.Apply(&pb.AccessChange{Token: token})
	must.Equal(t, len(table.EndReplaced()), 1)
	table.Apply(ListClients(must.Get(pki.NewIssuer(time.Now())), nil)[0])
	must.Equal(t, len(table.EndReplaced()), 0)
}

package approval

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"
	"golang.org/x/text/encoding/unicode"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func keyOf(name string) ssh.Signer {
	seed := sha256.Sum256([]byte(name))
	return must.Get(ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(seed[:])))
}

// pubs returns the .pub files of some names, one after the other.
func pubs(names string) (text string) {
	for name := range strings.FieldsSeq(names) {
		text += strings.TrimSpace(string(ssh.MarshalAuthorizedKey(keyOf(name).PublicKey()))) + " " + name + "\n"
	}
	return text
}

func signed(text []byte, namespace, names string) Signed {
	s := Signed{Text: text}
	for name := range strings.FieldsSeq(names) {
		s.Signatures = append(s.Signatures, must.Get(sshsig.Sign(bytes.NewReader(text), keyOf(name), sshsig.HashSHA512, namespace)).Marshal())
	}
	return s
}

var roots = must.Get(ParseRoots([]byte("need 2\n" + pubs("r1 r2 r3"))))

func policyOf(number uint64, approvers string) Signed {
	file := "prefix fleet/\nneed 2\n" + pubs(approvers) + "prefix fleet/bank/\nneed 1\n" + pubs("banker")
	return signed(must.Get(NewPolicy(roots, number, []byte(file))).Text(), PolicyNamespace, "r1 r3")
}

var first = policyOf(1, "ann bob cy")

// change is a version that is made step by step, so that a test can spoil any step.
type change struct {
	policy, carried    Signed
	namespace, signers string
	date               int64
	final              bool
	prefix, match      string
	// It has a tree of these objects, unless they are nil. The version has the place of the one at an index.
	objects        []string
	index          int64
	payload, given string
}

func (c change) contents() []byte {
	s := Statement{Policy: sha256.Sum256(c.policy.Text), Date: time.UnixMilli(c.date), Final: c.final, Prefix: c.prefix, Match: c.match, Sum: sha256.Sum256([]byte(c.payload))}
	var at *Place
	if c.objects != nil {
		tree := NewTree(0)
		for i, object := range c.objects {
			tree.Add(Leaf(Salt{byte(i)}, object, []byte(c.payload)))
		}
		s.Objects, s.Sum, at = tree.Size, tree.Root(), new(tree.Place(c.index, Salt{byte(c.index)}))
	}
	return Wrap(must.Get(Seal(c.carried, signed(s.Text(), c.namespace, c.signers))), at, []byte(c.given))
}

var sound = change{policy: first, carried: first, namespace: Namespace, signers: "ann bob", date: 1000, prefix: "fleet/", payload: "p", given: "p"}

func grantOf(object string, contents []byte) Grant {
	e, _ := envelope.Open(contents)
	return (&Checker{Roots: roots}).Check(object, e).Grant
}

func refusalOf(m Memory, object string, contents []byte) string {
	g := grantOf(object, contents)
	return m.Seeing(g.Rule).Refusal(g)
}

func TestOnlyWhatEnoughApproversHaveSignedIsAllowed(t *testing.T) {
	thieves := must.Get(ParseRoots([]byte("need 2\n" + pubs("r1 x y"))))
	under := func(policy Signed) func(*change) {
		return func(c *change) { c.policy, c.carried, c.signers = policy, policy, "x y" }
	}
	own := policyOf(9, "x y").Text
	three := []string{"fleet/0", "fleet/1", "fleet/2"}
	for name, test := range map[string]struct {
		spoil func(*change)
		says  string
	}{
		"nothing":                    {func(*change) {}, ""},
		"a tree":                     {func(c *change) { c.objects, c.index = three, 1 }, ""},
		"a tree of one":              {func(c *change) { c.objects = three[1:2] }, ""},
		"a stranger besides":         {func(c *change) { c.signers = "x ann cy" }, ""},
		"other contents":             {func(c *change) { c.given = "q" }, "other contents"},
		"other contents in a tree":   {func(c *change) { c.objects, c.index, c.given = three, 1, "q" }, "other contents"},
		"another object's path":      {func(c *change) { c.objects, c.index = three, 2 }, "another object"},
		"another prefix":             {func(c *change) { c.prefix = "fleet/2" }, "another object"},
		"another pattern":            {func(c *change) { c.match = "fleet/*/x" }, "another object"},
		"one signer":                 {func(c *change) { c.signers = "ann" }, "1 of the 2"},
		"one signer twice":           {func(c *change) { c.signers = "ann ann" }, "1 of the 2"},
		"a stranger":                 {func(c *change) { c.signers = "ann x" }, "1 of the 2"},
		"the roots":                  {func(c *change) { c.signers = "r1 r2 r3" }, "0 of the 2"},
		"another prefix's approver":  {func(c *change) { c.signers = "ann banker" }, "1 of the 2"},
		"signatures for git":         {func(c *change) { c.namespace = "git" }, "0 of the 2"},
		"another policy":             {func(c *change) { c.carried = policyOf(2, "ann bob") }, "another policy"},
		"a policy of one root":       {under(signed(own, PolicyNamespace, "r1 r1 x")), "1 of the 2 signatures that it needs from the roots"},
		"a policy of approvers":      {under(signed(own, PolicyNamespace, "ann bob")), "from the roots"},
		"a policy signed as another": {under(signed(own, Namespace, "r1 r2")), "from the roots"},
		"an edited policy":           {under(Signed{own, first.Signatures}), "from the roots"},
		"other roots":                {under(signed(bytes.Replace(own, []byte(roots.Hash.String()), []byte(thieves.Hash.String()), 1), PolicyNamespace, "r1 r2 x")), "other roots"},
	} {
		c := sound
		test.spoil(&c)
		if got := refusalOf(Memory{}, "fleet/1", c.contents()); !strings.Contains(got, test.says) || test.says == "" && got != "" {
			t.Errorf("with %s, it says %q", name, got)
		}
	}
	must.Equal(t, refusalOf(Memory{}, "fleet/1", []byte("p")), "it has no approval")
	must.Equal(t, strings.Contains(refusalOf(Memory{}, "fleet/bank/1", sound.contents()), "0 of the 1"), true)
	wide := sound
	wide.prefix = "f"
	must.Equal(t, strings.Contains(refusalOf(Memory{}, "far/1", wide.contents()), "no approvers"), true)
}

func TestTheHighestPolicyJudgesEveryVersion(t *testing.T) {
	fourth, byCy := sound, sound
	fourth.policy, fourth.carried, byCy.signers = policyOf(4, "ann bob dee"), policyOf(4, "ann bob dee"), "ann cy"
	m := Memory{}.Seeing(grantOf("fleet/1", sound.contents()).Rule)
	must.Equal(t, refusalOf(m, "fleet/1", byCy.contents()), "")
	m = m.Seeing(grantOf("fleet/1", fourth.contents()).Rule) // It has missed two.
	must.Equal(t, refusalOf(m, "fleet/1", fourth.contents()), "")
	must.Equal(t, refusalOf(m, "fleet/1", sound.contents()), "")
	must.Equal(t, strings.Contains(refusalOf(m, "fleet/1", byCy.contents()), "approvers of policy 4"), true)
}

func TestARevertNeedsNoSignatureUnlessTheChangeWasFinal(t *testing.T) {
	var m Memory
	var held Rank
	offer := func(policy Signed, date int64, final bool) bool {
		c := sound
		c.policy, c.carried, c.date, c.final = policy, policy, date, final
		c.payload = fmt.Sprint(date, final)
		c.given = c.payload
		g := grantOf("fleet/1", c.contents())
		if m = m.Seeing(g.Rule); m.Refusal(g) != "" {
			return false
		}
		m, held = m.Passing(g.Rank, g.Payload, g.Final, held), g.Rank
		return true
	}
	const future = 1 << 45
	second := policyOf(2, "ann bob")
	got := []bool{
		offer(first, 1, false), offer(first, 2, false), offer(first, 3, false), offer(first, 1, false), offer(first, 2, false),
		offer(first, 4, false), offer(first, 2, false), offer(first, 5, true), offer(first, 4, false), offer(first, 5, true),
		offer(first, future, true), offer(first, 6, false), offer(second, 7, false), offer(second, 8, false), offer(first, future, true),
	}
	must.Equal(t, fmt.Sprint(got), "[true true true false true true true true false true true false true true false]")

	// A final change that has the date of the one that it replaces, or an earlier one, bars that too. It can still be gone back to.
	got = []bool{
		offer(second, 10, false), offer(second, 10, true), offer(second, 10, false),
		offer(second, 13, false), offer(second, 12, true), offer(second, 13, false), offer(second, 10, true),
		offer(second, 14, false), offer(second, 12, true), offer(second, 14, false), offer(second, 15, false), offer(second, 12, true),
	}
	must.Equal(t, fmt.Sprint(got), "[true true false true true false false true true true true false]")
}

// FuzzCheck requires that no change of a sound version's bytes gets other contents, or other terms, past the roots.
func FuzzCheck(f *testing.F) {
	tree := sound
	tree.objects, tree.index = []string{"fleet/0", "fleet/1", "fleet/2"}, 1
	for _, c := range []change{sound, tree} {
		f.Add(must.Get(envelope.Open(c.contents())).Approval, []byte(c.payload))
	}
	f.Fuzz(func(t *testing.T, approval, payload []byte) {
		contents := envelope.Approved(approval, payload)
		new(Checker).Summarize("fleet/1", contents)
		if g := grantOf("fleet/1", contents); (Memory{}).Seeing(g.Rule).Refusal(g) == "" {
			must.Equal(t, string(payload) == sound.payload && g.Rank == Rank{1, sound.date} && !g.Final, true)
		}
	})
}

func TestNoFlippedBitIsAllowed(t *testing.T) {
	c := sound
	c.objects, c.index = []string{"fleet/0", "fleet/1", "fleet/2"}, 1
	contents := c.contents()
	for at := range contents {
		flipped := slices.Clone(contents)
		flipped[at] ^= 1 << (at % 8)
		if refusalOf(Memory{}, "fleet/1", flipped) == "" {
			t.Errorf("byte %d of %d counts for nothing", at, len(contents))
		}
	}
}

func TestSignaturesOfEachKindFromSSHKeygenCount(t *testing.T) {
	if _, err := exec.LookPath("ssh-keygen"); err != nil {
		t.Skip("ssh-keygen is not installed")
	}
	for _, kind := range []string{"-t ed25519", "-t ecdsa -b 256", "-t ecdsa -b 384", "-t ecdsa -b 521", "-t rsa -b 2048", "-t rsa -b 1024"} {
		key := filepath.Join(t.TempDir(), "key")
		must.Do(exec.Command("ssh-keygen", append(strings.Fields(kind), "-q", "-N", "", "-f", key)...).Run())
		var q Quorum
		err := q.addLine(strings.TrimSpace(string(must.Get(os.ReadFile(key + ".pub")))))
		sign := exec.Command("ssh-keygen", "-Y", "sign", "-n", Namespace, "-f", key)
		sign.Stdin = strings.NewReader("text\n")
		armored := bytes.ReplaceAll(must.Get(sign.Output()), []byte("\n"), []byte("\r\n"))
		s := Signed{[]byte("text\n"), [][]byte{must.Get(Unarmor(armored))}}
		if strings.HasSuffix(kind, "1024") {
			must.Fail(t, err, "2048 bits")
			must.Equal(t, s.Signers(Namespace), "")
			continue
		}
		must.Equal(t, s.Signers(Namespace), q.Keys())
		must.Equal(t, strings.Contains(string(must.Get(exec.Command("ssh-keygen", "-l", "-f", key).Output())), string(q.Keys())), true)
		must.Equal(t, s.Signers(PolicyNamespace), "")
	}
}

func TestATrustFileIsReadAsPeopleSaveIt(t *testing.T) {
	plain := "need 2\n" + pubs("r1 r2 r3")
	for _, file := range []string{
		"\ufeff# The roots\r\n\r\n" + strings.ReplaceAll(plain, "\n", " \r\n"), strings.TrimSpace(plain), pubs("r3 r2") + "\ufeff" + pubs("r1") + "Need = 2",
		must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)), strings.ReplaceAll(plain, " ", "\t"),
	} {
		must.Equal(t, must.Get(ParseRoots([]byte(file))).Hash, roots.Hash)
	}
	for file, says := range map[string]string{
		"": "lacks a line", pubs("r1 r2"): "lacks a line", "need 0\n" + pubs("r1"): "line 1", plain + "need 1": "line 5", "need 4\n" + pubs("r1 r2 r3"): "has 3 keys",
		"need 2\n" + pubs("r1 r2"): "spare", plain + pubs("r1"): "twice", plain + "-----BEGIN OPENSSH " + "PRIVATE KEY-----": "its .pub file",
		strings.TrimSpace(plain) + pubs("r4"): "two keys", plain + "---- BEGIN SSH2 PUBLIC KEY ----": "ssh-keygen -i", plain + "cert-authority " + pubs("r4"): "line 5",
		plain[:len(plain)-20]: "line 4",
	} {
		_, err := ParseRoots([]byte(file))
		must.Fail(t, err, says)
	}
}

func TestAFileOfApproversIsChecked(t *testing.T) {
	keys := "need 2\n" + pubs("ann bob")
	for file, says := range map[string]string{
		"": "at least one prefix", keys: "begin with", "prefix fleet/*\n" + keys: "no quotes, pattern", "prefix a/\n" + keys + "prefix a/\n" + keys: "two sections",
		"prefix a/\n" + strings.Replace(keys, " bob", " ann", 1): "name of its own", "prefix a/\n" + strings.Replace(keys, " bob", "", 1): "name of its own",
		"prefix a/\n" + pubs("ann"): "lacks a line",
	} {
		_, err := NewPolicy(roots, 1, []byte(file))
		must.Fail(t, err, says)
	}
}

// Stored approvals must verify in every later release.
func TestTheSignedTextsNeverChange(t *testing.T) {
	c := sound
	c.objects, c.index, c.match, c.final = []string{"fleet/0", "fleet/1", "fleet/2"}, 1, "fleet/*", true
	must.Equal(t, refusalOf(Memory{}, "fleet/1", must.Get(os.ReadFile("testdata/format-1"))), "")
	must.Equal(t, string(c.contents()), string(must.Get(os.ReadFile("testdata/format-1"))))
}

func grantUnder(policy Signed, signers string) Grant {
	c := sound
	c.policy, c.carried, c.signers = policy, policy, signers
	return grantOf("fleet/1", c.contents())
}

func TestASecondPolicyWithTheSameNumberIsRefused(t *testing.T) {
	own, second := grantUnder(first, "ann bob"), grantUnder(policyOf(1, "bob cy"), "bob cy")
	m := Memory{}.Seeing(own.Rule).Seeing(second.Rule)
	must.Equal(t, strings.Contains(m.Refusal(second), "with a higher number"), true)
	must.Equal(t, m.Refusal(own), "")
}

func TestAnotherTeamsPolicyShutsNobodyOut(t *testing.T) {
	shops := signed(must.Get(NewPolicy(roots, 2, []byte("prefix shops/\nneed 2\n"+pubs("ann bob")))).Text(), PolicyNamespace, "r1 r3")
	own, other := grantUnder(first, "ann bob"), grantUnder(shops, "ann bob")
	m := Memory{}.Seeing(own.Rule).Seeing(other.Rule)
	must.Equal(t, m.Refusal(other), "policy 2 names no approvers for the object")
	must.Equal(t, m.Refusal(own), "")

	lockedBy06 := Memory{Rule: other.Rule, Highest: own.Rank}
	must.Equal(t, lockedBy06.Seeing(own.Rule).Refusal(own), "")
	lockedBy06.Highest.Policy++
	must.Equal(t, lockedBy06.Seeing(own.Rule).Refusal(own) == "", false)
}

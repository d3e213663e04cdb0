// Package approval lets an agent install only what people have signed, with SSH keys that the cluster never has.
//
// The roots, which an appliance's image names, sign a policy (policy.go). That names the approvers, who sign a statement
// about some objects' contents (statement.go). Each version carries both in its envelope, so checking it needs nothing else.
//
// A Checker finds the facts: which policy the roots have signed, and which keys have signed for these very contents.
// A Memory decides by them, and by what the appliance has seen before (memory.go). Neither does I/O, or reads a clock.
package approval

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// These are for ssh-keygen -Y sign -n. A signature for any other purpose, such as a git commit's, counts for nothing.
const PolicyNamespace, Namespace = "ledgerlock-policy", "ledgerlock-approval"

// MaxPayload leaves room for the approval.
const MaxPayload = envelope.MaxSize - 32<<10

// An approval has two parts. The first is the same for all of its objects: its length in three bytes, and then the policy and the
// statement, each as a list of its text and its signatures. A list has its length in three bytes, and an item its own in two.
// The second is the object's place in the tree, if there is one: the index in four bytes, the salt, and the path.

// Seal returns the first part.
func Seal(policy, statement Signed) ([]byte, error) {
	var b cryptobyte.Builder
	b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) {
		for _, s := range []Signed{policy, statement} {
			b.AddUint24LengthPrefixed(func(b *cryptobyte.Builder) {
				for _, item := range append([][]byte{s.Text}, s.Signatures...) {
					b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(item) })
				}
			})
		}
	})
	return b.Bytes()
}

// Wrap returns the contents to commit. The place is nil if the statement has no tree.
func Wrap(sealed []byte, at *Place, payload []byte) []byte {
	if at == nil {
		return envelope.Approved(sealed, payload)
	}
	b := cryptobyte.NewBuilder(make([]byte, 0, len(sealed)+(1+len(at.Path))*tlog.HashSize))
	b.AddBytes(sealed)
	b.AddUint32(uint32(at.Index))
	b.AddBytes(at.Salt[:])
	for _, hash := range at.Path {
		b.AddBytes(hash[:])
	}
	return envelope.Approved(b.BytesOrPanic(), payload)
}

var errDamaged = errors.New("its approval is damaged")

func parsePlace(rest cryptobyte.String) (at Place, ok bool) {
	var index uint32
	if rest.Empty() {
		return at, true
	} else if !rest.ReadUint32(&index) || !rest.CopyBytes(at.Salt[:]) || len(rest)%tlog.HashSize != 0 {
		return at, false
	}
	at.Index, at.Path = int64(index), make(tlog.RecordProof, len(rest)/tlog.HashSize)
	for i := range at.Path {
		rest.CopyBytes(at.Path[i][:])
	}
	return at, true
}

func parseSigned(from *cryptobyte.String) (s Signed, ok bool) {
	var list, item cryptobyte.String
	if !from.ReadUint24LengthPrefixed(&list) || !list.ReadUint16LengthPrefixed(&item) {
		return s, false
	}
	for s.Text = item; len(s.Signatures) < MaxKeys && list.ReadUint16LengthPrefixed(&item); {
		s.Signatures = append(s.Signatures, item)
	}
	return s, list.Empty()
}

// Checker checks approvals. It is safe for concurrent use, and verifies the signatures that many objects share only once.
type Checker struct {
	// Roots may be nil, to learn only what an approval claims. Anyone can make a policy that passes then.
	Roots *Roots
	// Remembers is how many statements it keeps.
	Remembers int

	mu      sync.Mutex
	checked map[string]*signatures
}

// signatures is what the first part of an approval proves.
type signatures struct {
	policy    *Policy // This is nil unless the roots have signed it.
	statement *Statement
	signers   Keys
	err       error
}

// Finding is what an approval proves about one version.
type Finding struct {
	Grant
	// Statement is nil, and Names is empty, if there is a Flaw. Names has the signers who are approvers in the approval's own policy.
	Statement *Statement
	Names     []string
}

// Check finds the facts about an object's contents.
func (c *Checker) Check(object string, e envelope.Envelope) (f Finding) {
	var first cryptobyte.String
	rest := cryptobyte.String(e.Approval)
	ok := rest.ReadUint24LengthPrefixed(&first)
	at, hasPlace := parsePlace(rest)
	if e.Header == nil {
		return Finding{Grant: Grant{Flaw: "it has no approval"}}
	} else if !ok || !hasPlace {
		return Finding{Grant: Grant{Flaw: errDamaged.Error()}}
	}
	s, payload := c.signaturesOf(first), proof.Hash(sha256.Sum256(e.Payload))
	if s.policy != nil {
		f.Rule = s.policy.RuleFor(object)
	}
	switch {
	case s.err != nil:
		f.Flaw = s.err.Error()
	case !s.statement.names(object, payload, at):
		f.Flaw = "its approval is for other contents, or for another object"
	default:
		f.Signers, f.Rank, f.Final = s.signers, Rank{s.policy.Number, s.statement.Date.UnixMilli()}, s.statement.Final
		f.Payload, f.Statement, f.Names = payload, s.statement, s.policy.For(object).Names(s.signers)
	}
	return f
}

func (c *Checker) signaturesOf(first []byte) *signatures {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.checked[string(first)]
	if s == nil {
		s = c.verify(first)
		if c.checked == nil || len(c.checked) >= c.Remembers {
			c.checked = map[string]*signatures{}
		}
		if c.Remembers > 0 {
			c.checked[string(first)] = s
		}
	}
	return s
}

func (c *Checker) verify(first cryptobyte.String) *signatures {
	policy, hasPolicy := parseSigned(&first)
	statement, hasStatement := parseSigned(&first)
	if !hasPolicy || !hasStatement || !first.Empty() {
		return &signatures{err: errDamaged}
	}
	var p *Policy
	var err error
	if c.Roots != nil {
		p, err = c.Roots.Accept(policy)
	} else {
		p, err = ParsePolicy(policy.Text)
	}
	if err != nil {
		return &signatures{err: err}
	}
	s := &signatures{policy: p}
	if s.statement, s.err = ParseStatement(statement.Text); s.err == nil && s.statement.Policy != proof.Hash(sha256.Sum256(policy.Text)) {
		s.err = errors.New("its approval was signed under another policy than the one that it carries")
	}
	if s.err == nil {
		s.signers = statement.Signers(Namespace)
	}
	return s
}

// Describe says, for a person, whether a version is approved by its own policy. An agent may have seen a later one.
func (c *Checker) Describe(f Finding) string {
	if why := (Memory{}).Seeing(f.Rule).Refusal(f.Grant); why != "" {
		return "not approved: " + why
	}
	s := f.Statement
	text := fmt.Sprintf("approved by %s under policy %d, dated %s", strings.Join(f.Names, ", "), f.Rule.Policy, s.Date.UTC().Format(time.RFC3339))
	if c.Roots == nil {
		text = "unchecked without --trust: it claims to be " + text
	}
	if s.Final {
		text += ", and final"
	}
	if s.Message != "" {
		text += fmt.Sprintf(": %q", s.Message)
	}
	return text
}

package approval

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// MaxPolicy bounds a policy's text, which every approved version carries.
const MaxPolicy = 16 << 10

// Policy says who may approve the changes of which objects. The roots sign it.
type Policy struct {
	Roots proof.Hash
	// Number orders the policies of the same roots. An agent goes by the highest that it has seen.
	Number   uint64
	Sections []Section
}

// Section has the approvers of the objects under a prefix, except for those under a longer prefix that has a section too.
type Section struct {
	Prefix string
	Quorum
}

// For returns an object's approvers. They are zero if it has none.
func (p *Policy) For(object string) (found Section) {
	for _, s := range p.Sections {
		if strings.HasPrefix(object, s.Prefix) && len(s.Prefix) >= len(found.Prefix) {
			found = s
		}
	}
	return found
}

// Under returns the sections that an object under a prefix may have.
func (p *Policy) Under(prefix string) (all []Section) {
	own := p.For(prefix)
	for _, s := range p.Sections {
		if s.Prefix == own.Prefix || strings.HasPrefix(s.Prefix, prefix) {
			all = append(all, s)
		}
	}
	return all
}

// RuleFor returns what an object's agent remembers of the policy.
func (p *Policy) RuleFor(object string) Rule {
	s := p.For(object)
	return Rule{p.Number, s.Need, s.Keys()}
}

// NewPolicy reads a file of approvers. Each section has a line such as "prefix fleet/", one such as "need 2", and public keys.
func NewPolicy(roots *Roots, number uint64, approvers []byte) (*Policy, error) {
	p := &Policy{Roots: roots.Hash, Number: number}
	err := eachLine(approvers, func(line string) error {
		if word := strings.Fields(line)[0]; strings.EqualFold(word, "prefix") {
			prefix := strings.TrimSpace(line[len(word):])
			if prefix == "" || strings.ContainsAny(prefix, `*"'=#`) {
				return errors.New(`give the start of the objects' names as it is, such as "prefix fleet/", with no quotes, pattern or comment`)
			}
			p.Sections = append(p.Sections, Section{Prefix: prefix})
			return nil
		} else if len(p.Sections) == 0 {
			return errors.New(`begin with a line such as "prefix fleet/"`)
		}
		return p.Sections[len(p.Sections)-1].addLine(line)
	})
	if err = cmp.Or(err, p.check()); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Policy) check() error {
	if len(p.Sections) == 0 || p.Number == 0 {
		return errors.New("a policy needs a number from 1, and the approvers of at least one prefix")
	} else if size := len(p.Text()); size > MaxPolicy {
		return fmt.Errorf("the policy would have %d bytes, and the limit is %d", size, MaxPolicy)
	}
	for i, s := range p.Sections {
		err := cmp.Or(checkText(s.Prefix), s.check())
		if slices.ContainsFunc(p.Sections[:i], func(other Section) bool { return other.Prefix == s.Prefix }) {
			err = errors.New("it has two sections")
		}
		for j, signer := range s.Signers {
			if err == nil && (signer.Name == "" || slices.ContainsFunc(s.Signers[:j], func(other Signer) bool { return other.Name == signer.Name })) {
				err = fmt.Errorf("each key counts as one person, so it needs a name of its own after it, and %s has %q", signer.Fingerprint, signer.Name)
			}
		}
		if err != nil {
			return fmt.Errorf("the prefix %q: %w", s.Prefix, err)
		}
	}
	return nil
}

// Text returns what the roots sign. It needs only fingerprints, since each signature has its key.
func (p *Policy) Text() []byte {
	text := fmt.Appendf(nil, "ledgerlock policy %d\nroots %s\nnumber %d\n", pb.EnvelopeFormat, p.Roots, p.Number)
	for _, s := range p.Sections {
		text = fmt.Appendf(text, "prefix %s\nneed %d\n", s.Prefix, s.Need)
		for _, signer := range s.Signers {
			text = fmt.Appendf(text, "approver %s %s\n", signer.Fingerprint, signer.Name)
		}
	}
	return text
}

var errPolicy = errors.New("the policy has been edited, or a later release has made it")

// ParsePolicy takes only what Text returns, so a policy can't read one way to a person and another to an agent.
func ParsePolicy(text []byte) (*Policy, error) {
	if len(text) > MaxPolicy {
		return nil, errPolicy
	}
	p, last := new(Policy), new(Section)
	for word, value := range fields(text) { // What does not parse here is not written again as it was.
		switch word {
		case "roots":
			_ = p.Roots.UnmarshalText([]byte(value))
		case "number":
			p.Number, _ = strconv.ParseUint(value, 10, 64)
		case "prefix":
			p.Sections = append(p.Sections, Section{Prefix: value})
			last = &p.Sections[len(p.Sections)-1]
		case "need":
			last.Need, _ = strconv.Atoi(value)
		case "approver":
			fingerprint, name, _ := strings.Cut(value, " ")
			last.Signers = append(last.Signers, Signer{fingerprint, name})
		}
	}
	if !bytes.Equal(p.Text(), text) || checkText(strings.ReplaceAll(string(text), "\n", "")) != nil {
		return nil, errPolicy
	}
	return p, p.check()
}

// fields yields the first word of each line, and the rest.
func fields(text []byte) func(yield func(word, value string) bool) {
	return func(yield func(word, value string) bool) {
		for line := range strings.Lines(string(text)) {
			if word, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); !yield(word, value) {
				return
			}
		}
	}
}

// Accept returns a policy if enough of the roots have signed it.
func (r *Roots) Accept(signed Signed) (*Policy, error) {
	p, err := ParsePolicy(signed.Text)
	if err != nil {
		return nil, err
	} else if p.Roots != r.Hash {
		return nil, fmt.Errorf("policy %d is for other roots than those of the trust file", p.Number)
	}
	if n := r.Keys().Count(signed.Signers(PolicyNamespace)); n < r.Need {
		return nil, fmt.Errorf("policy %d has %d of the %d signatures that it needs from the roots", p.Number, n, r.Need)
	}
	return p, nil
}

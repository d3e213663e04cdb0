// Package proposal is the directory in which a policy or a change collects its signatures.
//
// A policy's has the file "policy". A change's has a copy of that, its "statement", and its "contents": each object's payload.
// Any file whose name ends with .sig is a signature, as ssh-keygen -Y sign writes it. So people can sign side by side, and
// send back just that file. Nothing in a directory is trusted: each reader checks it against the roots.
package proposal

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const policyName, statementName, contentsName = "policy", "statement", "contents"

// Proposal is a directory that has been read.
type Proposal struct {
	Dir    string
	Policy *approval.Policy
	// Statement is nil in a policy's directory.
	Statement *approval.Statement
	// Strays names the signatures that are not for these texts.
	Strays []string

	roots             *approval.Roots
	policy, statement signedText
}

type signedText struct {
	text       []byte
	signatures map[approval.Keys][]byte
	files      map[string][]byte // These are the signatures as they were read, by their files' names.
}

// by returns the text with the signatures of some keys, in an order that depends only on those.
func (t signedText) by(keys approval.Keys) approval.Signed {
	s := approval.Signed{Text: t.text}
	for _, key := range slices.Sorted(maps.Keys(t.signatures)) {
		if key.Count(keys) > 0 {
			s.Signatures = append(s.Signatures, t.signatures[key])
		}
	}
	return s
}

func (t signedText) signers() (keys approval.Keys) {
	for key := range t.signatures {
		keys += key + " "
	}
	return keys
}

// readSmall undoes what git or an editor may have done to a text's line ends.
func readSmall(dir, name string) ([]byte, error) {
	path := filepath.Join(dir, name)
	if info, err := os.Stat(path); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() || info.Size() > 4*approval.MaxPolicy {
		return nil, fmt.Errorf("%s is not a small plain file", path)
	}
	data, err := os.ReadFile(path)
	return profile.Text(data), err
}

// Open reads a directory. A change's policy must have been signed by the roots.
func Open(dir string, roots *approval.Roots) (p *Proposal, err error) {
	p = &Proposal{Dir: dir, roots: roots}
	if p.policy.text, err = readSmall(dir, policyName); err != nil {
		return nil, fmt.Errorf("this is no directory from approve policy or approve new: %w", err)
	}
	if p.Policy, err = approval.ParsePolicy(p.policy.text); err != nil {
		return nil, err
	} else if p.Policy.Roots != roots.Hash {
		return nil, fmt.Errorf("policy %d is for other roots than those of the trust file", p.Policy.Number)
	}
	if p.statement.text, err = readSmall(dir, statementName); err == nil {
		p.Statement, err = approval.ParseStatement(p.statement.text)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := p.readSignatures(); err != nil || p.Statement == nil {
		return p, err
	}
	if p.Statement.Policy != sha256.Sum256(p.policy.text) {
		return nil, errors.New("the statement was made under another policy than the one beside it")
	}
	return p, p.CheckPolicy()
}

func (p *Proposal) readSignatures() error {
	entries, err := os.ReadDir(p.Dir)
	for _, t := range []*signedText{&p.policy, &p.statement} {
		t.signatures, t.files = map[approval.Keys][]byte{}, map[string][]byte{}
	}
	for _, e := range entries {
		if !strings.HasSuffix(e.Name(), ".sig") {
			continue
		}
		file, err := readSmall(p.Dir, e.Name())
		if err != nil {
			return err
		}
		signature, _ := approval.Unarmor(file) // What is no signature verifies for neither text.
		if key, err := approval.Verify(p.policy.text, signature, approval.PolicyNamespace); err == nil {
			p.policy.signatures[key], p.policy.files[e.Name()] = signature, file
		} else if key, err := approval.Verify(p.statement.text, signature, approval.Namespace); err == nil && p.Statement != nil {
			p.statement.signatures[key] = signature
		} else {
			p.Strays = append(p.Strays, e.Name())
		}
	}
	return err
}

// CheckPolicy refuses a policy that too few roots have signed.
func (p *Proposal) CheckPolicy() error {
	_, err := p.roots.Accept(p.policy.by(p.roots.Keys()))
	return err
}

// ToSign returns the text that the directory is for, and its namespace.
func (p *Proposal) ToSign() (text []byte, namespace string) {
	if p.Statement == nil {
		return p.policy.text, approval.PolicyNamespace
	}
	return p.statement.text, approval.Namespace
}

// Quorums returns those who may sign that text. A change has one for each section of the policy that its prefix reaches.
func (p *Proposal) Quorums() []approval.Section {
	if p.Statement == nil {
		return []approval.Section{{Quorum: p.roots.Quorum}}
	}
	return p.Policy.Under(p.Statement.Prefix)
}

// Signers returns the keys that have signed that text.
func (p *Proposal) Signers() approval.Keys {
	if p.Statement == nil {
		return p.policy.signers()
	}
	return p.statement.signers()
}

// AddSignature stores what ssh-keygen has printed, if the key is one of those that count. It returns the file's path.
func (p *Proposal) AddSignature(file []byte) (string, error) {
	text, namespace := p.ToSign()
	signature, err := approval.Unarmor(file)
	if err != nil {
		return "", err
	}
	key, err := approval.Verify(text, signature, namespace)
	if err != nil {
		return "", err
	}
	if !slices.ContainsFunc(p.Quorums(), func(s approval.Section) bool { return key.Count(s.Keys()) > 0 }) {
		return "", fmt.Errorf("the key %s is not one of those that may sign this", key)
	}
	t, name := &p.statement, statementName
	if p.Statement == nil {
		t, name = &p.policy, policyName
	}
	t.signatures[key] = signature
	path := filepath.Join(p.Dir, fmt.Sprintf("%s-%.6x.sig", name, sha256.Sum256([]byte(key))))
	return path, os.WriteFile(path, file, 0o666)
}

// Seal returns the part of the approval that all of a change's objects share.
func (p *Proposal) Seal() ([]byte, error) {
	var approvers approval.Keys
	for _, s := range p.Quorums() {
		approvers += s.Keys() + " "
	}
	return approval.Seal(p.policy.by(p.roots.Keys()), p.statement.by(approvers))
}

// Item is one object's payload. In a change that has one payload for all of its objects, it has no name.
type Item struct {
	Object  string
	Salt    approval.Salt
	Payload []byte
}

var errContents = errors.New("the contents are not those that the statement names: they have been cut short, or changed")

// Items passes on a change's items, in the order of their names. Only if it then returns no error were they the statement's.
func (p *Proposal) Items(each func(Item) error) (*approval.Tree, error) {
	file, err := os.Open(filepath.Join(p.Dir, contentsName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	s, input := p.Statement, bufio.NewReaderSize(file, 1<<20)
	tree := approval.NewTree(int(min(s.Objects, info.Size()/int64(len(approval.Salt{})))))
	var item Item
	for range max(s.Objects, 1) {
		last := item.Object
		item, err = readItem(input)
		if err != nil || s.Objects > 0 && (item.Object <= last || !s.Covers(item.Object) || proof.CheckObject(item.Object) != nil) ||
			s.Objects == 0 && (item.Object != "" || sha256.Sum256(item.Payload) != s.Sum) {
			return nil, errContents
		}
		if err := cmp.Or(checkPayload(item), each(item)); err != nil {
			return nil, err
		}
		tree.Add(approval.Leaf(item.Salt, item.Object, item.Payload))
	}
	if s.Objects > 0 && tree.Root() != s.Sum {
		return nil, errContents
	}
	return tree, nil
}

func checkPayload(item Item) error {
	e, err := envelope.Open(item.Payload)
	if len(item.Payload) > approval.MaxPayload {
		err = fmt.Errorf("it has %d bytes, and the limit is %d, which leaves room for the approval", len(item.Payload), approval.MaxPayload)
	} else if e.Header != nil {
		err = errors.New("it has an approval already")
	}
	if err != nil {
		return fmt.Errorf("%q can't be approved: %w", cmp.Or(item.Object, "the file"), err)
	}
	return nil
}

// An item is stored as the lengths of its name and its payload, in four bytes each, and then its salt, name and payload.
const itemHead = 8 + len(approval.Salt{})

func readItem(from io.Reader) (item Item, _ error) {
	var head [itemHead]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return item, err
	}
	name, payload := binary.BigEndian.Uint32(head[:]), binary.BigEndian.Uint32(head[4:])
	if name > proof.MaxObjectName || payload > envelope.MaxSize {
		return item, errContents
	}
	data := make([]byte, name+payload)
	_, err := io.ReadFull(from, data)
	return Item{string(data[:name]), approval.Salt(head[8:]), data[name:]}, err
}

// Create makes a directory, which appears only once fill has filled it. Only its owner may enter it, since contents may be secret.
func Create(dir string, fill func(temporary string) error) error {
	dir = filepath.Clean(dir)
	if _, err := os.Lstat(dir); err == nil {
		return &fs.PathError{Op: "create", Path: dir, Err: fs.ErrExist}
	}
	temporary, err := os.MkdirTemp(filepath.Dir(dir), ".ledgerlock-")
	if err != nil {
		return err
	}
	if err = fill(temporary); err == nil {
		err = os.Rename(temporary, dir)
	}
	if err != nil {
		_ = os.RemoveAll(temporary) // The first error is the one that matters.
	}
	return err
}

// CreatePolicy makes a policy's directory.
func CreatePolicy(dir string, policy *approval.Policy) error {
	return Create(dir, func(dir string) error { return os.WriteFile(filepath.Join(dir, policyName), policy.Text(), 0o666) })
}

// CreateChange makes a change's directory, under this policy, and completes the statement.
// The function items adds up to most objects in the order of their names, or else one payload with no name.
func (p *Proposal) CreateChange(dir string, s *approval.Statement, most int, items func(add func(object string, payload []byte) error) error) error {
	s.Policy = sha256.Sum256(p.policy.text)
	return Create(dir, func(dir string) error {
		file, err := os.OpenFile(filepath.Join(dir, contentsName), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		output, tree := bufio.NewWriterSize(file, 1<<20), approval.NewTree(most)
		err = items(func(object string, payload []byte) error {
			item := Item{Object: object, Payload: payload}
			if object == "" {
				s.Sum = sha256.Sum256(payload)
			} else {
				rand.Read(item.Salt[:])
				tree.Add(approval.Leaf(item.Salt, object, payload))
			}
			head := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(make([]byte, 0, itemHead+len(object)), uint32(len(object))), uint32(len(payload)))
			_, _ = output.Write(append(append(head, item.Salt[:]...), object...)) // The next write returns any error.
			_, err := output.Write(payload)
			return cmp.Or(checkPayload(item), err)
		})
		if err = cmp.Or(err, output.Flush(), file.Close()); err != nil {
			return err
		}
		if tree.Size > 0 {
			s.Objects, s.Sum = tree.Size, tree.Root()
		}
		files := map[string][]byte{policyName: p.policy.text, statementName: s.Text()}
		for _, signature := range p.policy.files { // They get names that no approver's signature is likely to replace.
			files[fmt.Sprintf("%s-%.6x.sig", policyName, sha256.Sum256(bytes.TrimSpace(signature)))] = signature
		}
		for name, data := range files {
			err = cmp.Or(err, os.WriteFile(filepath.Join(dir, name), data, 0o666))
		}
		return err
	})
}

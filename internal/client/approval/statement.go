package approval

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const maxMessage = 500

// Statement is what approvers sign. It names no cluster and no version, so an approval outlasts a restore, and a revert can repeat it.
type Statement struct {
	// Policy is the SHA-256 of the policy's text, so nobody can give the approval another rank by exchanging that.
	Policy proof.Hash
	// Date orders the approvals under one policy. No agent compares it with a clock.
	Date time.Time
	// Final forbids going back to any earlier approval.
	Final   bool
	Message string
	// The objects' names have the Prefix, and fit Match unless that is empty.
	Prefix, Match string
	// If Objects is 0, each of those objects may have the payload whose SHA-256 is Sum.
	// Otherwise Sum is the root of a Merkle tree, whose leaves give so many objects a payload each.
	Objects int64
	Sum     proof.Hash
}

// Text returns the bytes to sign.
func (s *Statement) Text() []byte {
	text := fmt.Appendf(nil, "ledgerlock approval %d\npolicy %s\ndate %s\nfinal %t\nprefix %s\n", pb.EnvelopeFormat, s.Policy, s.Date.UTC().Format(time.RFC3339Nano), s.Final, s.Prefix)
	for _, optional := range [][2]string{{"match", s.Match}, {"message", s.Message}} {
		if optional[1] != "" {
			text = fmt.Appendf(text, "%s %s\n", optional[0], optional[1])
		}
	}
	if s.Objects == 0 {
		return fmt.Appendf(text, "sha256 %s\n", s.Sum)
	}
	return fmt.Appendf(text, "objects %d\ntree %s\n", s.Objects, s.Sum)
}

// Check refuses what could not be read back.
func (s *Statement) Check() error {
	const maxObjects = 1 << 32
	switch _, err := path.Match(s.Match, ""); {
	case err != nil || s.Prefix == "" || max(len(s.Prefix), len(s.Match)) > proof.MaxObjectName:
		return errors.New("an approval needs a prefix of objects' names, and may have a pattern of them")
	case len(s.Message) > maxMessage:
		return fmt.Errorf("an approval's message has at most %d bytes", maxMessage)
	case s.Objects < 0 || s.Objects > maxObjects || s.Date.Unix() < 0:
		return errStatement
	}
	return cmp.Or(checkText(s.Prefix), checkText(s.Match), checkText(s.Message))
}

var errStatement = errors.New("the statement has been edited, or a later release has made it")

// ParseStatement takes only what Text returns.
func ParseStatement(text []byte) (*Statement, error) {
	s := new(Statement)
	for word, value := range fields(text) { // What does not parse here is not written again as it was.
		switch word {
		case "policy":
			_ = s.Policy.UnmarshalText([]byte(value))
		case "date":
			s.Date, _ = time.Parse(time.RFC3339Nano, value)
		case "final":
			s.Final = value == "true"
		case "prefix":
			s.Prefix = value
		case "match":
			s.Match = value
		case "message":
			s.Message = value
		case "objects":
			s.Objects, _ = strconv.ParseInt(value, 10, 64)
		case "sha256", "tree":
			_ = s.Sum.UnmarshalText([]byte(value))
		}
	}
	if !bytes.Equal(s.Text(), text) {
		return nil, errStatement
	}
	return s, s.Check()
}

// Covers reports whether an object is among those that the statement may speak of.
func (s *Statement) Covers(object string) bool {
	matched, _ := path.Match(s.Match, object) // Check has refused a bad pattern.
	return strings.HasPrefix(object, s.Prefix) && (s.Match == "" || matched)
}

// Salt keeps an appliance from testing guesses at its neighbour's contents against the hashes in its own path.
type Salt [16]byte

// Leaf is the hash by which a tree gives an object a payload.
func Leaf(salt Salt, object string, payload []byte) tlog.Hash {
	return leafOf(salt, object, sha256.Sum256(payload))
}

func leafOf(salt Salt, object string, sum proof.Hash) tlog.Hash {
	return tlog.RecordHash(append(append(append(make([]byte, 0, 128), salt[:]...), sum[:]...), object...))
}

// Tree is a Merkle tree as in RFC 6962. It takes 64 bytes for each leaf.
type Tree struct {
	Size   int64
	hashes []tlog.Hash
}

// NewTree returns an empty tree with room for so many leaves.
func NewTree(room int) *Tree { return &Tree{hashes: make([]tlog.Hash, 0, 2*room)} }

// ReadHashes makes the tree a tlog.HashReader. It never fails, so nor do the calls below.
func (t *Tree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, at := range indexes {
		hashes[i] = t.hashes[at]
	}
	return hashes, nil
}

// Add appends a leaf.
func (t *Tree) Add(leaf tlog.Hash) {
	hashes, _ := tlog.StoredHashesForRecordHash(t.Size, leaf, t)
	t.Size, t.hashes = t.Size+1, append(t.hashes, hashes...)
}

// Root returns the hash that stands for all leaves.
func (t *Tree) Root() proof.Hash {
	root, _ := tlog.TreeHash(t.Size, t)
	return proof.Hash(root)
}

// Place returns what proves that a leaf is in the tree.
func (t *Tree) Place(index int64, salt Salt) Place {
	path, _ := tlog.ProveRecord(t.Size, index, t)
	return Place{index, salt, path}
}

// Place is where an object is in a statement's tree. It is zero if the statement has none.
type Place struct {
	Index int64
	Salt  Salt
	Path  tlog.RecordProof
}

// names reports whether the statement gives an object the payload with some SHA-256.
func (s *Statement) names(object string, payload proof.Hash, at Place) bool {
	if s.Objects == 0 {
		return s.Covers(object) && payload == s.Sum
	}
	return s.Covers(object) && tlog.CheckRecord(at.Path, s.Objects, tlog.Hash(s.Sum), at.Index, leafOf(at.Salt, object, payload)) == nil
}

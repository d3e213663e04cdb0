package approval

import (
	"bytes"
	"cmp"
	"crypto/rsa"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const (
	// MaxKeys bounds the keys of a quorum, and so the signatures on one text.
	MaxKeys    = 32
	maxKeyName = 100
)

// Keys is a set of keys. It has their fingerprints, as ssh-keygen -l prints them, with spaces between. So it can be compared, and stored.
type Keys string

// Count returns how many of these keys are also among some others.
func (k Keys) Count(among Keys) (n int) {
	for key := range strings.FieldsSeq(string(k)) {
		if slices.Contains(strings.Fields(string(among)), key) {
			n++
		}
	}
	return n
}

// Signer is a key, with the name that its line gave it.
type Signer struct{ Fingerprint, Name string }

// Quorum is some different keys, and how many of them must sign.
type Quorum struct {
	Need    int
	Signers []Signer
}

// Keys returns the quorum's keys.
func (q Quorum) Keys() Keys {
	var all []string
	for _, s := range q.Signers {
		all = append(all, s.Fingerprint)
	}
	slices.Sort(all)
	return Keys(strings.Join(all, " "))
}

// Names returns the names of those keys that are in the quorum.
func (q Quorum) Names(keys Keys) (names []string) {
	for _, s := range q.Signers {
		if Keys(s.Fingerprint).Count(keys) > 0 {
			names = append(names, cmp.Or(s.Name, s.Fingerprint))
		}
	}
	return names
}

func (q Quorum) check() error {
	switch {
	case q.Need < 1:
		return errors.New(`it lacks a line such as "need 2", which says how many of the keys must sign`)
	case q.Need > len(q.Signers):
		return fmt.Errorf("it needs %d signatures, and has %d keys", q.Need, len(q.Signers))
	case len(q.Signers) > MaxKeys:
		return fmt.Errorf("it has %d keys, and the limit is %d", len(q.Signers), MaxKeys)
	}
	for i, s := range q.Signers {
		if slices.ContainsFunc(q.Signers[:i], func(other Signer) bool { return other.Fingerprint == s.Fingerprint }) {
			return fmt.Errorf("it has the key %s twice", s.Fingerprint)
		}
	}
	return nil
}

// addLine takes in a line "need N", or a public key as its .pub file has it. An error never quotes the line, which may be a private key's.
func (q *Quorum) addLine(line string) error {
	if fields := strings.Fields(strings.ReplaceAll(line, "=", " ")); len(fields) > 0 && strings.EqualFold(fields[0], "need") {
		n, err := strconv.Atoi(fields[len(fields)-1])
		if err != nil || len(fields) != 2 || n < 1 || q.Need != 0 {
			return errors.New(`give one line such as "need 2"`)
		}
		q.Need = n
		return nil
	}
	key, name, options, _, err := ssh.ParseAuthorizedKey([]byte(line))
	switch {
	case strings.Contains(line, "PRIVATE KEY") || strings.HasPrefix(line, "PuTTY-User-Key"):
		return errors.New("that is a private key: give its .pub file")
	case strings.Contains(line, "BEGIN SSH2 PUBLIC KEY"):
		return errors.New("that key is in PuTTY's format: convert it with ssh-keygen -i -f FILE")
	case err != nil || len(options) > 0:
		return errors.New(`give a line such as "need 2", or a public key on one line, as its .pub file has it`)
	case strings.Contains(name, " AAAA"): // A file without a last line end has been joined to the next.
		return errors.New("two keys are on one line")
	case len(name) > maxKeyName || checkText(name) != nil:
		return fmt.Errorf("a key's comment is its name, and must be plain text of at most %d bytes", maxKeyName)
	}
	q.Signers = append(q.Signers, Signer{ssh.FingerprintSHA256(key), name})
	return checkKey(key)
}

func checkKey(key ssh.PublicKey) error {
	const minRSABits = 2048
	switch key.Type() {
	case ssh.KeyAlgoED25519, ssh.KeyAlgoSKED25519, ssh.KeyAlgoECDSA256, ssh.KeyAlgoECDSA384, ssh.KeyAlgoECDSA521, ssh.KeyAlgoSKECDSA256:
		return nil
	case ssh.KeyAlgoRSA:
		if key.(ssh.CryptoPublicKey).CryptoPublicKey().(*rsa.PublicKey).N.BitLen() >= minRSABits {
			return nil
		}
	}
	return fmt.Errorf("a key must be Ed25519, ECDSA, or RSA of at least %d bits, and no certificate", minRSABits)
}

// checkText refuses what would not stay on its line.
func checkText(text string) error {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%.100q is not one line of plain UTF-8", text)
	}
	return nil
}

// eachLine passes on the lines of a file that a person has written, without its comments.
func eachLine(file []byte, take func(line string) error) error {
	for i, line := range strings.Split(string(profile.Text(file)), "\n") {
		// Each of several files that have been joined may have had a byte order mark.
		if line = strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")); line != "" && line[0] != '#' {
			if err := take(line); err != nil {
				return fmt.Errorf("line %d: %w", i+1, err)
			}
		}
	}
	return nil
}

// Roots are the keys that sign policies. They come with an appliance's image, and never from the cluster.
type Roots struct {
	Quorum
	// Hash stands for the keys and their threshold, whatever their order and their names are.
	Hash proof.Hash
}

// ParseRoots reads a trust file: a line such as "need 2", and the roots' public keys.
func ParseRoots(file []byte) (*Roots, error) {
	r := new(Roots)
	err := eachLine(file, r.addLine)
	if err = cmp.Or(err, r.check()); err != nil {
		return nil, err
	}
	if r.Need == len(r.Signers) {
		return nil, fmt.Errorf("it needs all of its %d keys, so losing one would take a visit to every appliance: add a spare key", r.Need)
	}
	r.Hash = sha256.Sum256(fmt.Appendf(nil, "ledgerlock roots: %d of %s", r.Need, r.Keys()))
	return r, nil
}

// Signed is a text with SSH signatures, in their binary form.
type Signed struct {
	Text       []byte
	Signatures [][]byte
}

// Signers returns the different keys that have signed the text for a purpose. Any other signature counts for nothing.
func (s Signed) Signers(namespace string) Keys {
	var keys []string
	for _, signature := range s.Signatures {
		if key, err := Verify(s.Text, signature, namespace); err == nil {
			keys = append(keys, string(key))
		}
	}
	slices.Sort(keys)
	return Keys(strings.Join(slices.Compact(keys), " "))
}

// Verify returns the key that has made a signature.
func Verify(text, signature []byte, namespace string) (Keys, error) {
	s, err := sshsig.ParseSignature(signature)
	if err == nil {
		err = checkKey(s.PublicKey)
	}
	if err == nil {
		err = sshsig.Verify(bytes.NewReader(text), s, s.PublicKey, s.HashAlgorithm, namespace)
	}
	if err != nil {
		return "", err
	}
	return Keys(ssh.FingerprintSHA256(s.PublicKey)), nil
}

// Unarmor returns the binary form of what ssh-keygen -Y sign writes.
func Unarmor(file []byte) ([]byte, error) {
	s, err := sshsig.Unarmor(profile.Text(file))
	if err != nil {
		return nil, err
	}
	return s.Marshal(), nil
}

package enrolment

import (
	"bufio"
	"bytes"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// If the CA's key is stolen, nothing in the cluster or in the admins' record can tell the owner's certificates from the thief's,
// who can sign for both. So the first admin notes the key of each client that it enrolls or renews on its own disk,
// in a file for that CA which only grows. A line has a pki.ClientKey in hex, and the client's name.
// The next has subjectMark and the key's pki.Subject, unless release 0.4 or an earlier one wrote it.
// For each token that it makes, a line has tokenMark and the token's ID.

// Notes are those files, in ca.register/ beside a profile. Only the first admin's file has any.
type Notes struct{ Admin *profile.Profile }

func (n Notes) kept() bool { return n.Admin.Path != "" && n.Admin.Credentials.Identity.FirstAdmin() }

func (n Notes) dir() string { return filepath.Join(filepath.Dir(n.Admin.Path), profile.RegisterDir) }

const tokenMark, subjectMark = "token", "subject"

// Issued is a client's certificate, as far as a replacement of the CA needs it. The zero value stands for none.
type Issued struct {
	Name string
	Key  pki.ClientKey
	// Subject is empty if only the key has been noted.
	Subject pki.Subject
}

func issuedOf(c *pki.Credentials) Issued {
	if c.Identity.Role != pki.Client {
		return Issued{}
	}
	return Issued{Name: c.Identity.Name, Key: pki.ClientKeyOf(c.Certificate, c.Identity), Subject: pki.SubjectOf(c.Certificate.PublicKey, c.Identity)}
}

const issuedInfix = ".issued-"

func (n Notes) issuedName(ca []byte) string {
	return fmt.Sprintf("%s%s%x", n.Admin.Credentials.CA.FileTag(), issuedInfix, ca[:8])
}

// issuedNames returns the files of all the cluster's CAs.
func (n Notes) issuedNames() ([]string, error) {
	if !n.kept() {
		return nil, nil
	}
	names, err := folder.ReadOnly(n.dir()).List()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool {
		ca, found := strings.CutPrefix(name, n.Admin.Credentials.CA.FileTag()+issuedInfix)
		return !found || strings.Contains(ca, ".")
	}), err
}

// HandOn copies those files beside a restored cluster's profile.
func (n Notes) HandOn(adminPath string) error {
	names, err := n.issuedNames()
	if err != nil || len(names) == 0 {
		return err
	}
	to, err := host.OpenUsersDir(filepath.Join(filepath.Dir(adminPath), profile.RegisterDir))
	if err != nil {
		return err
	}
	for _, name := range names {
		notes, failure := host.ReadFile(folder.ReadOnly(n.dir()), name)
		if failure == nil {
			failure = host.WriteUsersFile(to, name, name+".tmp", notes)
		}
		err = errors.Join(err, failure)
	}
	return err
}

func (n Notes) addIssued(ctx context.Context, all []Issued) error {
	var lines bytes.Buffer
	for _, issued := range all {
		if issued.Name != "" {
			fmt.Fprintf(&lines, "\n%x %s\n%s %s", issued.Key, issued.Name, subjectMark, issued.Subject) // A line that was cut short then spoils no other.
		}
	}
	return n.add(ctx, &lines)
}

// AddTokens notes the IDs of tokens.
func (n Notes) AddTokens(ctx context.Context, ids ...string) error {
	var lines bytes.Buffer
	for _, id := range ids {
		fmt.Fprintf(&lines, "\n%s %s", tokenMark, id)
	}
	return n.add(ctx, &lines)
}

func (n Notes) add(ctx context.Context, lines *bytes.Buffer) error {
	if lines.Len() == 0 || !n.kept() {
		return nil
	}
	dir, lock, err := adminrecord.LockRegisterDir(ctx, n.Admin)
	if err != nil {
		return err
	}
	defer lock.Close()
	name := n.issuedName(n.Admin.Credentials.CA.Key())
	f, err := dir.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return host.WriteUsersFile(dir, name, name+".tmp", lines.Bytes())
	} else if err != nil {
		return err
	}
	size, err := f.Size()
	if err == nil {
		_, err = f.WriteAt(lines.Bytes(), size)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// Issued returns the clients' certificates and the tokens that the admin has noted under the CA with a key.
func (n Notes) Issued(ca []byte) (all []Issued, tokens []string, _ error) {
	return n.readIssued(n.issuedName(ca))
}

// Tokens returns those that it has noted under its present CA.
func (n Notes) Tokens() ([]string, error) {
	_, tokens, err := n.Issued(n.Admin.Credentials.CA.Key())
	return tokens, err
}

// IssuedByOthers returns the certificates that it has noted under the cluster's earlier CAs, but for the one with a key.
func (n Notes) IssuedByOthers(ca []byte) (all []Issued, _ error) {
	names, err := n.issuedNames()
	for _, name := range names {
		if name != n.issuedName(ca) && name != n.issuedName(n.Admin.Credentials.CA.Key()) {
			some, _, failure := n.readIssued(name)
			all, err = append(all, some...), errors.Join(err, failure)
		}
	}
	return all, err
}

// EachKey visits the public keys that the admin has noted for some names, under any of the cluster's CAs, with their certificates' identities.
func (n Notes) EachKey(names []string, visit func(crypto.PublicKey, pki.Identity)) error {
	if len(names) == 0 {
		return nil
	}
	names = slices.Sorted(slices.Values(names))
	return n.eachKeyOf(func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	}, visit)
}

// KeysLacking returns the changes that give a register those of the noted keys which it lacks, so that it refuses each once that has ended.
func (n Notes) KeysLacking(t *register.Table) ([]*pb.AccessChange, error) {
	var lacking register.EarlierKeys
	err := n.eachKeyOf(func(string) bool { return true }, func(public crypto.PublicKey, id pki.Identity) { lacking.Add(t, id, pki.HashKey(public)) })
	if err != nil {
		return nil, fmt.Errorf("cannot read the keys that are noted in %s: %w", n.dir(), err)
	}
	return lacking.Changes, nil
}

func (n Notes) eachKeyOf(wanted func(name string) bool, visit func(crypto.PublicKey, pki.Identity)) error {
	files, err := n.issuedNames()
	if err != nil {
		return err
	}
	seen := map[pki.ClientKey]bool{} // Each renewal notes a key again.
	for _, file := range files {
		all, _, err := n.readIssuedOf(file, wanted)
		if err != nil {
			return err
		}
		for _, issued := range all {
			if public, id, ok := issued.Subject.Parse(); ok && !seen[issued.Key] {
				seen[issued.Key] = true
				visit(public, id)
			}
		}
	}
	return nil
}

// Exist reports whether the admin has noted anything in this directory.
func (n Notes) Exist() bool {
	names, _ := n.issuedNames() // A directory that can't be read has none.
	return len(names) > 0
}

func (n Notes) readIssued(file string) (all []Issued, tokens []string, _ error) {
	return n.readIssuedOf(file, func(string) bool { return true })
}

// readIssuedOf reads the subjects of only some names, since that is most of the work.
func (n Notes) readIssuedOf(file string, wanted func(name string) bool) (all []Issued, tokens []string, _ error) {
	f, err := folder.ReadOnly(n.dir()).Open(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	lines := bufio.NewScanner(io.NewSectionReader(f, 0, math.MaxInt64))
	lines.Buffer(nil, MaxList)
	for lines.Scan() {
		text, name, _ := strings.Cut(lines.Text(), " ")
		if key, err := hex.DecodeString(text); err == nil && len(key) == len(pki.ClientKey{}) { // The rotation counts any client that damage has cost.
			all = append(all, Issued{Name: name, Key: pki.ClientKey(key)})
		} else if text == tokenMark && name != "" {
			tokens = append(tokens, name)
		} else if text == subjectMark && len(all) > 0 && wanted(all[len(all)-1].Name) {
			// A subject that was cut short may have wider prefixes, so it must agree with its key.
			if public, id, ok := pki.Subject(name).Parse(); ok && pki.ClientKeyFor(public, id) == all[len(all)-1].Key {
				all[len(all)-1].Subject = pki.Subject(name)
			}
		}
	}
	return all, tokens, lines.Err()
}

// IssuedIn returns the clients' certificates at some paths, as for Certificates, that a check accepts. It passes over any other holder's.
func IssuedIn(ctx context.Context, paths []string, ca *pki.CA, accept func(*pki.Credentials) bool) ([]Issued, error) {
	files, err := Certificates(paths)
	if err != nil {
		return nil, err
	}
	all := make([]Issued, len(files))
	err = inParallel(ctx, len(files), func(i int) error {
		c, err := CertificateIn(files[i], ca)
		if err == nil && accept(c) {
			all[i] = issuedOf(c)
		}
		return err
	})
	return slices.DeleteFunc(all, func(issued Issued) bool { return issued.Name == "" }), err
}

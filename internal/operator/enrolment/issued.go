package enrolment

import (
	"bufio"
	"bytes"
	"context"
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
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// If the CA's key is stolen, nothing in the cluster can tell the owner's certificates from the thief's. So the first admin notes the key
// of each client that it enrolls or renews, in a file for that CA which only grows. A line has a pki.ClientKey in hex, and the client's name.
// For each token that it makes, a line has tokenMark and the token's ID.

const tokenMark = "token"

// Issued is a client's certificate, as far as a replacement of the CA needs it. The zero value stands for none.
type Issued struct {
	Name string
	Key  pki.ClientKey
	// Terms is set only for a certificate that was read from a file, which may be an older one of its name.
	Terms *pki.Identity
}

func issuedOf(c *pki.Credentials) Issued {
	if c.Identity.Role != pki.Client {
		return Issued{}
	}
	return Issued{Name: c.Identity.Name, Key: pki.ClientKeyOf(c.Certificate, c.Identity)}
}

func (r *Registrar) issuedName() string {
	return fmt.Sprintf("%s.issued-%x", filepath.Base(r.copyPath()), []byte(r.admin.Credentials.CA.Key()[:8]))
}

// noteIssued tells of a failure, which need not stop the command: the profiles themselves will do too.
func (r *Registrar) noteIssued(ctx context.Context, all ...Issued) {
	var lines bytes.Buffer
	for _, issued := range all {
		if issued.Name != "" {
			fmt.Fprintf(&lines, "\n%x %s", issued.Key, issued.Name) // A line that was cut short then spoils no other.
		}
	}
	if err := r.appendIssued(ctx, &lines); err != nil {
		r.note("keep these profiles, since their keys can't be noted in %s, and keys ca rotate would need them: %v", profile.RegisterDir, err)
	}
}

// NoteTokens is noteIssued for the IDs of tokens.
func (r *Registrar) NoteTokens(ctx context.Context, ids ...string) {
	var lines bytes.Buffer
	for _, id := range ids {
		fmt.Fprintf(&lines, "\n%s %s", tokenMark, id)
	}
	if err := r.appendIssued(ctx, &lines); err != nil {
		r.note("a token can't be noted in %s, so keys ca rotate would need it with --token: %v", profile.RegisterDir, err)
	}
}

func (r *Registrar) appendIssued(ctx context.Context, lines *bytes.Buffer) error {
	if lines.Len() == 0 {
		return nil
	}
	return r.withCopy(ctx, func(dir host.Dir) error {
		f, err := dir.Open(r.issuedName())
		if errors.Is(err, fs.ErrNotExist) {
			return host.WriteUsersFile(dir, r.issuedName(), r.issuedName()+".tmp", lines.Bytes())
		} else if err != nil {
			return err
		}
		size, err := f.Size()
		if err == nil {
			_, err = f.WriteAt(lines.Bytes(), size)
		}
		return errors.Join(err, f.Sync(), f.Close())
	})
}

// Issued returns the clients' certificates and the tokens that the admin has noted under its present CA.
func (r *Registrar) Issued() (all []Issued, tokens []string, _ error) {
	f, err := folder.ReadOnly(filepath.Dir(r.copyPath())).Open(r.issuedName())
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
			all[i].Terms = &c.Identity
		}
		return err
	})
	return slices.DeleteFunc(all, func(issued Issued) bool { return issued.Name == "" }), err
}

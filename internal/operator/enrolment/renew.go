package enrolment

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Certificates returns the files that hold the certificates at some paths. Each path is such a file,
// a machine's folder, or a directory of profiles and folders.
func Certificates(paths []string) (files []string, err error) {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		found := []string{path}
		if info.IsDir() {
			if found, err = certificatesIn(path); err != nil {
				return nil, err
			}
		}
		if len(found) == 0 {
			return nil, fmt.Errorf("%s holds no profile and no machine's certificate", path)
		}
		files = append(files, found...)
	}
	for i := range files { // A symbolic link stays a link.
		if files[i], err = filepath.EvalSymlinks(files[i]); err != nil {
			return nil, err
		}
	}
	slices.Sort(files)
	return slices.Compact(files), nil
}

func certificatesIn(dir string) ([]string, error) {
	files := machineCertificates(dir)
	if len(files) > 0 {
		return files, nil
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if path := filepath.Join(dir, e.Name()); filepath.Ext(path) == profileSuffix && !e.IsDir() {
			files = append(files, path)
		} else {
			files = append(files, machineCertificates(path)...)
		}
	}
	return files, err
}

func machineCertificates(home string) []string {
	return slices.DeleteFunc([]string{filepath.Join(home, folder.CertificateFile), filepath.Join(home, folder.SignerPrefix+folder.CertificateFile)},
		func(path string) bool {
			_, err := os.Stat(path)
			return err != nil
		})
}

// Renew replaces the certificate in each file with one of the current CA that expires later. A file is a profile, or a machine's
// certificate in PEM. It needs no holder's private key, and writes nothing unless all can be renewed.
// It passes over the profiles of clients that have joined, unless there are no other files.
// If term is 0, each lasts as long as the one that it replaces. It returns when the first expires.
//
// A client's renewal asks the cluster, and changes only dates if that fails.
// The cluster can't answer once its machines' certificates have expired. So those go ahead by themselves.
func (r *Registrar) Renew(ctx context.Context, files []string, term time.Duration, progress *Progress) (first time.Time, _ error) {
	if urgent := machinesExpiring(files, time.Now().Add(r.timeout)); !r.ClusterIsDown && len(urgent) > 0 && len(urgent) < len(files) {
		if _, err := r.renewAll(ctx, urgent, term, new(Progress)); err != nil {
			return first, err
		}
		r.note("the machines' certificates that had run out, or nearly, have been renewed first. If those files are copies, put them back now")
	}
	first, err := r.renewAll(ctx, files, term, progress)
	return first, r.unfinished(err)
}

// machinesExpiring returns those files that hold a machine's certificate which expires before a time.
func machinesExpiring(files []string, before time.Time) []string {
	return slices.DeleteFunc(slices.Clone(files), func(file string) bool {
		if !isMachines(file) {
			return true
		}
		der, _ := profile.ParseFile(file, profile.ParseCertificate) // renewAll says what is wrong with a file.
		cert, err := x509.ParseCertificate(der)
		return err != nil || cert.NotAfter.After(before)
	})
}

func isMachines(file string) bool { return filepath.Ext(file) == filepath.Ext(folder.CertificateFile) }

func (r *Registrar) renewAll(ctx context.Context, files []string, term time.Duration, progress *Progress) (first time.Time, _ error) {
	issuer, err := r.admin.Issuer()
	if err != nil {
		return first, err
	}
	now, renewed := time.Now().UTC().Truncate(time.Second), make([]pki.Identity, len(files))
	issued := make([]Issued, len(files))
	err = writeAll(ctx, len(files), progress, func(i int) (*newFile, error) {
		data, err := profile.ParseFile(files[i], func(text []byte) ([]byte, error) {
			if !isMachines(files[i]) {
				if _, err := profile.Inspect(files[i]); err != nil {
					return nil, errors.Unwrap(err)
				}
			}
			return profile.ReplaceCertificate(profile.ReplaceCA(profile.Text(text), issuer.CA), func(der []byte) (*pki.Credentials, error) {
				if isOnline(der) {
					return nil, errJoined
				}
				old, err := r.renewable(issuer.CA, der)
				if err != nil {
					return nil, err
				}
				c, err := r.renewWithGains(issuer, old, now, now.Add(cmp.Or(term, old.Term())))
				if err == nil {
					renewed[i], issued[i] = c.Identity, issuedOf(c)
				}
				return c, err
			})
		})
		if errors.Is(err, errJoined) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		info, err := os.Stat(files[i])
		return &newFile{files[i], data, info}, err
	}, func() error {
		issued = slices.DeleteFunc(issued, func(i Issued) bool { return i.Name == "" })
		if renewed = slices.DeleteFunc(renewed, func(id pki.Identity) bool { return id.Name == "" }); len(renewed) == 0 {
			return fmt.Errorf("%s: %w", files[0], errJoined)
		}
		first = slices.MinFunc(renewed, func(a, b pki.Identity) int { return a.Expires.Compare(b.Expires) }).Expires
		r.noteIssued(ctx, issued...)
		if err := r.renewed(ctx, renewed); err != nil || len(issued) == 0 || r.reach() != nil {
			return err
		}
		return r.vouch(ctx, issued)
	})
	return first, err
}

var errJoined = errors.New("its certificate is from the online issuer, where its client renews it by itself")

func isOnline(der []byte) bool {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return false
	}
	id, err := pki.IdentityOf(cert)
	return err == nil && id.Online != nil
}

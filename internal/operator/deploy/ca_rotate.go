package deploy

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Machines learn of a new CA only from their folders. The cluster itself can't carry the news, since a thief is an admin too.

const (
	// FormerSuffix marks the copy of the admin's profile that the machines without the new CA still serve.
	FormerSuffix = ".former"
	// pendingSuffix marks the new CA's key, until the profile that goes with it is in place.
	pendingSuffix = ".new"
)

// CARotation replaces a cluster's CA. Every step is safe to repeat after any failure.
type CARotation struct {
	// Admin is the first admin's profile. Rotate replaces it.
	Admin *profile.Profile
	// Dir holds the machines' folders that are at hand, and gets the files for the others.
	Dir string
	// Progress is called for each change of the access log that is read.
	Progress func()
	// LeftBehind is set by Rotate. It has the register's clients that have had no certificate since an earlier replacement.
	LeftBehind []string
	// Restored is set by Rotate if the last replacement is unfinished, though a restore has given the nodes new certificates.
	Restored bool

	lock io.Closer
}

// OpenCARotation keeps other rotations away from the first admin's profile. Dir is the profile's directory, unless it is given.
func OpenCARotation(admin *profile.Profile, dir string) (*CARotation, error) {
	if who := admin.Credentials.Identity; !who.FirstAdmin() {
		return nil, fmt.Errorf("%s %w: use the admin.toml that init wrote", who, profile.ErrNotIssuer)
	}
	if admin.Path == "" {
		return nil, errors.New("the profile is not a plain file")
	}
	lock, err := lockRotation(admin)
	if err != nil {
		return nil, err
	}
	r := &CARotation{Admin: admin, Dir: cmp.Or(dir, filepath.Dir(admin.Path)), Progress: func() {}, lock: lock}
	if err := r.finishKey(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// lockRotation keeps a rotation from replacing the first admin's profile.
func lockRotation(admin *profile.Profile) (io.Closer, error) {
	home, err := host.OpenUsersDir(filepath.Join(filepath.Dir(admin.Path), profile.RegisterDir, "rotation"))
	if err != nil {
		return nil, err
	}
	return home.Lock()
}

// Close releases the lock.
func (r *CARotation) Close() error { return r.lock.Close() }

// CAPath is the file beside the profile that has the CA's certificate.
func (r *CARotation) CAPath() string {
	return filepath.Join(filepath.Dir(r.Admin.Path), profile.CAFile)
}

// RotateOptions are an admin's choices for a rotation. Its paths are as for enrolment.Certificates.
type RotateOptions struct {
	// Keep names more certificates of machines and signers to list. Drop names signers that are to be listed no more.
	Keep, Drop []string
	// Clients names more certificates of clients to list. Force shuts out any other client that the admin has not noted.
	Clients []string
	Force   bool
	// Tokens are the IDs of more tokens whose clients are to be listed.
	Tokens []string
}

// Rotate makes the new CA, unless an earlier rotation has yet to be finished, and reports whether it did.
// It does not need the old CA's key.
func (r *CARotation) Rotate(ctx context.Context, o RotateOptions) (made bool, err error) {
	keep, drop := o.Keep, o.Drop
	survey, err := SurveyCA(ctx, r.Admin)
	if r.Admin.Credentials.CA.Former != nil && (err != nil || r.unfinished(survey)) {
		if len(keep)+len(drop) > 0 {
			return false, errors.Join(err, errors.New("the CA has been made already, and its list of keys can't be changed"))
		}
		return false, nil
	} else if err != nil {
		return false, err
	}
	holders, err := r.holders(survey, keep)
	if err != nil {
		return false, err
	}
	if drop, err = r.dropped(holders, drop); err != nil {
		return false, err
	}
	if err := r.checkOwnFiles(); err != nil {
		return false, err
	}
	pool := connect(r.Admin)
	defer pool.Close()
	m, err := manage.ChangeMap(ctx, pool, new(pb.MapChange))
	if err != nil {
		return false, err
	}
	if !survey.isOf(m) {
		return false, errors.New("nothing has changed, since the cluster's machines were changed meanwhile: run this again")
	}
	r.tryToRecord(ctx) // That also gives the register what release 0.5 enrolled offline.
	census, tokens, err := r.takeCensus(ctx, pool, o, false)
	if err != nil {
		return false, err
	}
	if r.Restored = census.table.RestoredBeforeRetiring(r.Admin.Credentials.CA.Key()); r.Restored {
		return false, nil
	}
	clients := census.list(time.Now())
	if err := clients.checkListed(); err != nil && !o.Force {
		return false, err
	}
	r.LeftBehind = clients.leftBehind
	issuer, err := r.Admin.Credentials.CA.Successor(holders, time.Now(), drop...)
	if old, lost := r.Admin.Issuer(); err == nil && lost == nil {
		issuer, err = old.Endorse(issuer)
	}
	if err == nil { // The list ends every token, so whatever can be written before it is.
		err = r.prepareFiles(issuer)
	}
	if err == nil {
		err = listClients(ctx, pool, issuer, clients.keys)
	}
	if err != nil {
		return false, err
	}
	r.tryToRecord(ctx) // A restore under the new profile needs the list.
	if err := r.replace(issuer); err != nil {
		return true, err
	}
	return true, r.noteTokens(ctx, tokens)
}

// dropped adds to the signers that the admin has named those of the nodes that have gone since the last rotation, whose keys may have leaked.
func (r *CARotation) dropped(holders []pki.Holder, named []string) ([]string, error) {
	listed := r.Admin.Credentials.CA.Listed
	for _, name := range named {
		if !slices.ContainsFunc(listed, func(h pki.Holder) bool {
			return h.Role == pki.Signer && h.Name == name && !slices.ContainsFunc(holders, h.Equal)
		}) {
			return nil, fmt.Errorf("cannot drop %q: the CA lists no such signer, or its node is still in the cluster, or --keep names it", name)
		}
	}
	for _, h := range listed {
		if h.Role == pki.Node && !slices.ContainsFunc(holders, h.Equal) {
			named = append(named, h.Name)
		}
	}
	return named, nil
}

// unfinished reports whether a machine may still go by the former CA. A silent node's folder may tell.
func (r *CARotation) unfinished(survey CASurvey) bool {
	return slices.ContainsFunc(survey, func(m CAMachine) bool {
		if m.State == Silent && m.Role == pki.Node {
			cert, err := readCertificate(filepath.Join(r.Dir, m.Name, folder.CertificateFile))
			return err == nil && !r.Admin.Credentials.CA.Issued(cert)
		}
		return m.State == LacksCA || m.State == ServesFormer
	})
}

// holders returns the keys to list. Each comes from its machine's folder or from the certificates to keep, and never from the
// network alone, since the thief can answer under any machine's name. A key that a machine has shown must agree with those.
func (r *CARotation) holders(survey CASurvey, keep []string) (holders []pki.Holder, err error) {
	files, err := enrolment.Certificates(keep)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		holder, err := r.holderIn(file)
		if err != nil {
			return nil, err
		}
		holders = append(holders, holder)
	}
	kept := slices.Clone(holders)
	var missing, contradicted []string
	add := func(shown pki.Holder, file string) {
		own := kept
		if found, err := r.holderIn(filepath.Join(r.Dir, shown.Name, file)); err == nil {
			own = append([]pki.Holder{found}, kept...)
		}
		own = slices.DeleteFunc(slices.Clone(own), func(h pki.Holder) bool { return h.Role != shown.Role || h.Name != shown.Name })
		switch {
		case len(own) == 0:
			missing = append(missing, shown.Name)
		case len(shown.Key) == 0:
			holders = append(holders, own[len(own)-1])
		case slices.ContainsFunc(own, shown.Equal):
			holders = append(holders, shown)
		default:
			contradicted = append(contradicted, shown.Name)
		}
	}
	for _, m := range survey {
		if add(pki.Holder{Role: m.Role, Name: m.Name, Key: m.key}, folder.CertificateFile); m.Role == pki.Node {
			add(pki.Holder{Role: pki.Signer, Name: m.Name, Key: m.signer}, folder.SignerPrefix+folder.CertificateFile)
		}
	}
	if len(contradicted) > 0 {
		return nil, fmt.Errorf("what answers as %s has other keys than its folder, and may be an impostor, so nothing has changed: "+
			"check its address in status. If the folder is only out of date, give the current one with --keep", strings.Join(slices.Compact(contradicted), ", "))
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("cannot learn the keys of %s, so nothing has changed: an impostor could answer for a machine, so give a copy of "+
			"each one's folder, or of its certificates, with --keep. Remove any machine that is not yours",
			strings.Join(slices.Compact(missing), ", "))
	}
	return holders, nil
}

// holderIn reads the certificate of a machine or a signer of this cluster.
func (r *CARotation) holderIn(path string) (pki.Holder, error) {
	cert, err := readCertificate(path)
	if err != nil {
		return pki.Holder{}, err
	}
	id, err := r.Admin.Credentials.CA.Check(cert)
	if err != nil && !cert.IsCA {
		return pki.Holder{}, fmt.Errorf("%s: %w", path, err)
	}
	if id.Role != pki.Node && id.Role != pki.Anchor && id.Role != pki.Signer {
		return pki.Holder{}, fmt.Errorf("%s can't be listed: only machines and signers can", path)
	}
	return pki.HolderOf(cert)
}

func readCertificate(path string) (*x509.Certificate, error) {
	return profile.ParseFile(path, func(text []byte) (*x509.Certificate, error) {
		der, err := profile.ParseCertificate(text)
		if err != nil {
			return nil, err
		}
		return x509.ParseCertificate(der)
	})
}

// checkOwnFiles refuses to replace a key or a certificate that may be another cluster's.
func (r *CARotation) checkOwnFiles() error {
	ca := r.Admin.Credentials.CA
	if key, err := profile.ParseFile(r.Admin.CAKeyPath(), profile.UnmarshalCAKey); !errors.Is(err, fs.ErrNotExist) && (err != nil || !ca.Key().Equal(key.Public())) {
		return errors.Join(err, fmt.Errorf("%s is not this CA's key, or can't be read, and is not replaced: move it away first", r.Admin.CAKeyPath()))
	}
	if found, err := profile.ParseFile(r.CAPath(), profile.ParseCA); !errors.Is(err, fs.ErrNotExist) && (err != nil || !found.SameCluster(ca)) {
		return fmt.Errorf("%s is not this cluster's CA, and is not replaced: move it away first", r.CAPath())
	}
	return nil
}

// prepareFiles writes the new CA's pending key, and the copy of the present profile. Neither counts until the profile is replaced.
func (r *CARotation) prepareFiles(issuer *pki.Issuer) error {
	if err := writeCAKey(r.Admin.CAKeyPath()+pendingSuffix, issuer.Key); err != nil {
		return err
	}
	return writeFile(r.Admin.Path+FormerSuffix, r.Admin.Marshal())
}

// replace writes a profile with a new key of its own, and puts the new CA's key in its place. Replacing the profile is the step that counts.
func (r *CARotation) replace(issuer *pki.Issuer) (err error) {
	old := r.Admin
	issuer.Restore = old.Credentials.Restore()
	admin := &profile.Profile{Addresses: old.Addresses, Path: old.Path}
	if admin.Credentials, err = issuer.Issue(pki.Identity{Role: pki.Admin, Name: old.Credentials.Identity.Name}, time.Now()); err != nil {
		return err
	}
	if err := writeFile(old.Path, admin.Marshal()); err != nil {
		return err
	}
	r.Admin = admin
	return r.finishKey()
}

// finishKey puts a pending key in its place, if it is that of the profile's CA.
func (r *CARotation) finishKey() error {
	path := r.Admin.CAKeyPath()
	key, err := profile.ParseFile(path+pendingSuffix, profile.UnmarshalCAKey)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !r.Admin.Credentials.CA.Key().Equal(key.Public()) {
		return nil
	} else if err != nil {
		return err
	}
	if err := writeCAKey(path, key); err != nil {
		return err
	}
	return os.Remove(path + pendingSuffix)
}

// Install writes the CA's certificate beside the profile, and in each listed machine's folder that is in Dir. It returns those folders.
func (r *CARotation) Install() (folders []string, err error) {
	ca := r.Admin.Credentials.CA
	// A file that has this CA already may also name nodes that it has disowned since.
	if found, err := profile.ParseFile(r.CAPath(), profile.ParseCA); err != nil || !found.Key().Equal(ca.Key()) {
		if err := writeFile(r.CAPath(), profile.CertificatePEM(ca.Certificate)); err != nil {
			return nil, err
		}
	}
	for _, h := range ca.Listed {
		path := filepath.Join(r.Dir, h.Name)
		if found, err := r.holderIn(filepath.Join(path, folder.CertificateFile)); err != nil || !found.Equal(h) {
			continue
		}
		if err := writeFile(filepath.Join(path, profile.CAFile), profile.CertificatePEM(ca.Certificate)); err != nil {
			return nil, err
		}
		folders = append(folders, path)
	}
	return folders, nil
}

// writeFile replaces a file atomically and durably, through any link, and keeps its access. Only its owner can read a new one.
func writeFile(path string, data []byte) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	old, _ := os.Stat(path) // It is nil for a new file.
	return enrolment.ReplaceFile(path, data, old)
}

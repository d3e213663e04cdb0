package enrolment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

const (
	maxClientName = 253 // Any host name fits.
	// maxCertificate keeps a client's certificate well inside what a TLS handshake carries.
	maxCertificate = 32 << 10
)

// NamePlace stands for a client's name in a prefix or a path.
const NamePlace = register.NamePlace

// Enroll makes the profile of a client that may read and write the objects under these prefixes.
// The empty prefix covers every object. It touches neither the disk nor the cluster.
func Enroll(admin *profile.Profile, name string, read, write []string) (*profile.Profile, error) {
	return (&Enrolment{Admin: admin, Read: read, Write: write}).profile(name, "")
}

// EnrollPlanner is Enroll for a writer that may also plan rollouts.
func EnrollPlanner(admin *profile.Profile, name string, write []string) (*profile.Profile, error) {
	return (&Enrolment{Admin: admin, Write: write, Rollouts: true}).profile(name, "")
}

// Enrolment is the terms on which clients are enrolled. Its prefixes and paths may hold NamePlace.
type Enrolment struct {
	Admin       *profile.Profile
	Role        pki.Role // Empty means a client.
	Read, Write []string
	Follow      []string
	Expires     time.Time // Zero means the default.
	// Registrar knows the earlier certificates, and records the new ones. Save and SaveAll need it.
	Registrar *Registrar
	// Readmit lets revoked names back in. Their requests must be for new keys.
	Readmit bool
	// Joined vouches that the appliances which have joined under these names are to get the same rights.
	Joined bool
	// NoRenewal keeps the clients from renewing by themselves.
	NoRenewal bool
	// Rollouts lets the clients plan and abort rollouts.
	Rollouts bool
	// OpenPrefix allows a prefix such as fleet/a1, which covers fleet/a10 too.
	OpenPrefix bool
	// Request is the path of the client's certificate request, and KeyFile that of its key, on its own machine.
	// Without a request, the profile gets a new key.
	Request, KeyFile string

	latestLoss pki.Loss // This is set by lookUp, if some name may be new.
}

func checkName(name string) error {
	if name == "" || len(name) > maxClientName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("a client's name is 1 to %d bytes of UTF-8, without control characters", maxClientName)
	}
	return nil
}

func fill(pattern, name string) string { return strings.ReplaceAll(pattern, NamePlace, name) }

func (e *Enrolment) role() pki.Role { return cmp.Or(e.Role, pki.Client) }

func (e *Enrolment) identity(name string) (pki.Identity, error) {
	id := pki.Identity{Role: e.role(), Name: name, Enrolled: e.enrolled(name), Expires: e.Expires, Named: e.Role == pki.Admin, Recorded: e.Registrar != nil}
	for _, prefix := range e.Read {
		id.Read = append(id.Read, fill(prefix, name))
	}
	for _, prefix := range e.Write {
		id.Write = append(id.Write, fill(prefix, name))
	}
	for _, prefix := range e.Follow {
		id.Follow = append(id.Follow, fill(prefix, name))
	}
	if id.Role == pki.Client && len(id.Read)+len(id.Write)+len(id.Follow) == 0 {
		return id, errors.New("a client needs at least one prefix to read, write or follow")
	}
	for _, prefix := range slices.Concat(id.Read, id.Write, id.Follow) {
		if err := proof.CheckObject(prefix); prefix != "" && err != nil {
			return id, fmt.Errorf("a prefix matches no object: %w", err)
		}
	}
	return id, checkName(name)
}

// profile makes the profile that is to be written to a path.
func (e *Enrolment) profile(name, path string) (*profile.Profile, error) {
	issuer, err := e.Admin.Issuer()
	if err != nil {
		return nil, err
	}
	id, err := e.identity(name)
	if err != nil {
		return nil, err
	}
	id.NewAfter, id.NoRenewal, id.Rollouts = e.newAfter(name, path), e.NoRenewal, e.Rollouts
	if e.Registrar != nil {
		issuer.Disowned = e.Registrar.cluster.Value(pb.DisownedValue)
	}
	p := &profile.Profile{Addresses: e.Admin.Addresses}
	if e.Request == "" {
		p.Credentials, err = issuer.Issue(id, time.Now())
	} else {
		p.KeyFile = fill(e.KeyFile, name)
		p.Credentials, err = profile.ParseFile(fill(e.Request, name), func(text []byte) (*pki.Credentials, error) {
			public, err := profile.ParseRequest(text, name)
			if err != nil {
				return nil, err
			}
			return issuer.Certify(id, public, time.Now())
		})
	}
	if err != nil {
		return nil, err
	}
	if size := len(p.Credentials.Certificate.Raw); size > maxCertificate {
		return nil, fmt.Errorf("the prefixes make a certificate of %d bytes, over the limit of %d", size, maxCertificate)
	}
	return p, nil
}

// Save enrolls a client, and writes its profile. The only file that it replaces is an earlier profile of that client.
// See also manage.ErrMayBeChanged.
func (e *Enrolment) Save(ctx context.Context, name, path string) error {
	return e.Registrar.unfinished(e.save(ctx, name, path))
}

func (e *Enrolment) save(ctx context.Context, name, path string) error {
	old, err := e.earlierProfile(path, name)
	if err == nil { // A mistake is refused with no wait for the cluster.
		_, err = e.identity(name)
	}
	if err == nil {
		err = e.lookUp(ctx, []string{name})
	}
	if err != nil {
		return err
	}
	p, err := e.profile(name, path)
	if err != nil {
		return err
	}
	if err := e.checkPrefixes(ctx, []string{name}); err != nil {
		return err
	}
	if err := e.checkEarlier(p, old); err != nil {
		return err
	}
	if err := e.record(ctx, []register.Entry{entryOf(p.Credentials)}); err != nil {
		return err
	}
	if err := e.noteIssued(ctx, issuedOf(p.Credentials)); err != nil {
		return err
	}
	return (&newFile{path: path, data: p.Marshal()}).write()
}

// noteIssued follows the recording of some certificates. A key from a request may be one that the former CA had certified.
func (e *Enrolment) noteIssued(ctx context.Context, all ...Issued) error {
	if e.Registrar.noteIssued(ctx, all...); e.Request == "" {
		return nil
	}
	return e.Registrar.vouch(ctx, all)
}

// earlierProfile returns the profile of the same client that is at path, or nil if nothing is. Anything else is an error.
func (e *Enrolment) earlierProfile(path, name string) (*profile.Profile, error) {
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist) && path != "" && !strings.HasSuffix(path, "/"):
		return nil, nil
	case err != nil || !info.Mode().IsRegular():
		return nil, fmt.Errorf("%q is not a plain file", path)
	case info.Size() == 0: // mktemp leaves an empty file.
		return nil, nil
	}
	switch old, err := profile.Inspect(path); {
	case err != nil:
		return nil, fmt.Errorf("%s exists and is not a profile, so it is not replaced", path)
	case old.Credentials.Identity.FirstAdmin():
		return nil, fmt.Errorf("%s is the profile that goes with a CA's key, and is not replaced", path)
	case !old.Credentials.CA.SameCluster(e.Admin.Credentials.CA) || old.Credentials.Identity.Name != name:
		return nil, fmt.Errorf("%s is the profile of %s in cluster %s, and is not replaced", path, old.Credentials.Identity, old.Credentials.CA.Cluster)
	default:
		return old, nil
	}
}

// Request returns a certificate request for the key in a file. If the file is missing, it makes a key of that type.
func Request(name, keyPath, keyType string) (request []byte, made bool, err error) {
	if name, err = ParseName(name); err != nil {
		return nil, false, err
	}
	key, err := profile.ParseSecret(keyPath, profile.ParseClientKey)
	if made = errors.Is(err, fs.ErrNotExist); made {
		if key, err = profile.NewKey(keyType); err == nil {
			err = (&newFile{path: keyPath, data: profile.KeyPEM(key)}).write()
		}
	} else if err == nil {
		err = profile.CheckKeyType(keyPath, key, keyType)
	}
	if err != nil {
		return nil, false, err
	}
	request, err = profile.RequestPEM(name, key)
	return request, made, err
}

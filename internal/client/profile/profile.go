// Package profile reads and writes profiles: one TOML file with all that a client or an admin needs
// to reach a cluster.
package profile

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Format numbers the profile's layout.
const Format = pb.ProfileFormat

// Profile is an identity, and where its cluster is.
type Profile struct {
	Credentials *pki.Credentials
	// Addresses are nodes, or load balancers in front of them, as host:port.
	Addresses []string
	// CAKey is the CA's private key, in an admin's profile that the first release wrote. Otherwise it is nil.
	CAKey ed25519.PrivateKey
	// KeyFile is where the private key is, unless it is in the profile. A relative path starts beside the profile.
	KeyFile string
	// Path is the file that the profile was loaded from, with links followed. It is empty if that was no plain file.
	Path string

	renewal *Renewal // This is nil unless a client's profile was read.
	// file is nil unless the profile was loaded from a plain file.
	file *loadedFile
	// state is nil unless a command has named the state directory that goes with the profile.
	state *commandState
}

// commandState is a state directory, whose list of nodes is that of the cluster at some addresses.
type commandState struct {
	dir       string
	addresses []string
}

// SetStateDir names the state directory of the command that has loaded a profile. The empty name stands for the default one.
func SetStateDir(p *Profile, dir string) { p.state = &commandState{dir, slices.Clone(p.Addresses)} }

// StateDirOf returns that directory, unless the profile has been given other addresses since, which may be another cluster's.
func StateDirOf(p *Profile) (dir string, found bool) {
	if p.state == nil || !slices.Equal(p.Addresses, p.state.addresses) {
		return "", false
	}
	return p.state.dir, true
}

// loadedFile is a profile's file as it was loaded.
type loadedFile struct {
	path      string
	addresses []string
}

type file struct {
	Format      int      `toml:"format"`
	Addresses   []string `toml:"addresses"`
	CA          string   `toml:"ca,multiline"`
	Certificate string   `toml:"certificate,multiline"`
	Key         string   `toml:"key,multiline,omitempty"`
	KeyFile     string   `toml:"key_file,omitempty"`
	CAKey       string   `toml:"ca_key,multiline,omitempty"`
}

// Load reads a profile from a file. Each new connection looks at the file again, and takes
// a certificate that has replaced this one, if it is for the same cluster and name. A dial that fails is followed by a look at its addresses.
func Load(path string) (*Profile, error) { return LoadWithKey(path, nil) }

// LoadWithKey is Load with a key of the caller's in place of the profile's, unless it is nil.
func LoadWithKey(path string, key crypto.Signer) (*Profile, error) {
	p, data, err := read(path, filepath.Dir(path), key)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return p.ShareRenewal(), nil // A pipe can't be read twice.
	}
	if path, err = host.Abs(path); err != nil {
		return nil, err
	}
	if p.Path, err = filepath.EvalSymlinks(path); err != nil {
		p.Path = "" // This happens for /dev/stdin, if that is a file which has been deleted.
	}
	p.file = &loadedFile{path, slices.Clone(p.Addresses)}
	loaded := p.Credentials
	loaded.Renewed = func() *pki.Credentials {
		if now, err := os.ReadFile(path); err == nil && !bytes.Equal(now, data) {
			if renewed, err := parse(now, filepath.Dir(path), key); err == nil && loaded.SameHolder(renewed.Credentials) && renewed.makePrivate(path) == nil {
				return renewed.Credentials
			}
		}
		return nil
	}
	return p.ShareRenewal(), nil
}

// AddressesOf returns a function that reads the addresses which a profile's file has by then. That gives none if the file can't be used,
// or is another holder's. The result is nil if the profile has no file, or if its program has chosen other addresses.
func AddressesOf(p *Profile) func() []string {
	if p.file == nil || !slices.Equal(p.Addresses, p.file.addresses) {
		return nil
	}
	path, holder := p.file.path, p.Credentials
	return func() []string {
		data, err := ReadFile(path, MaxFile)
		if err != nil {
			return nil
		}
		now, err := parse(data, "", nil)
		if err != nil || !holder.SameHolder(now.Credentials) {
			return nil
		}
		return now.Addresses
	}
}

// Inspect is Load for an admin, who does not have the key that a profile may point to.
func Inspect(path string) (*Profile, error) {
	p, _, err := read(path, "", nil)
	return p, err
}

func read(path, keyDir string, key crypto.Signer) (*Profile, []byte, error) {
	if path == "" {
		return nil, nil, errors.New("profile: its path is empty")
	}
	data, err := ReadFile(path, MaxFile)
	if err != nil {
		return nil, nil, fmt.Errorf("profile: %w", err)
	}
	p, err := parse(data, keyDir, key)
	if err == nil {
		err = p.makePrivate(path)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("profile %s: %w", path, err)
	}
	return p, data, nil
}

// makePrivate protects the profile's file, if that holds a key.
func (p *Profile) makePrivate(path string) error {
	if p.KeyFile == "" || p.CAKey != nil {
		return makePrivate(path)
	}
	return nil
}

// Parse reads a profile, and checks that its certificates and keys belong together.
// A relative key_file starts in the working directory.
func Parse(data []byte) (*Profile, error) { return ParseWithKey(data, nil) }

// ParseWithKey is Parse with a key of the caller's in place of the profile's, unless it is nil.
func ParseWithKey(data []byte, key crypto.Signer) (*Profile, error) {
	p, err := parse(data, ".", key)
	return p.ShareRenewal(), err
}

// parse looks for a key_file from keyDir, or not at all if that is empty.
func parse(data []byte, keyDir string, key crypto.Signer) (*Profile, error) {
	var f file
	err := DecodeTOML(data, &f)
	switch {
	case f.Format > Format: // This comes before err, which may only say that a later format has more fields.
		return nil, fmt.Errorf("it has format %d, and this release reads format %d", f.Format, Format)
	case err != nil:
		return nil, err
	}
	p, field, err := f.check(keyDir, key)
	if err != nil {
		return nil, locate(data, field, err)
	}
	return p, nil
}

// check returns the profile, or the field at fault.
func (f *file) check(keyDir string, key crypto.Signer) (p *Profile, field string, err error) {
	if f.Format != Format {
		return nil, "format", fmt.Errorf("it must be %d", Format)
	}
	if len(f.Addresses) == 0 {
		return nil, "addresses", errors.New("name at least one node, as host:port")
	}
	if err := CheckAddresses(f.Addresses); err != nil {
		return nil, "addresses", err
	}
	ca, err := ParseCA([]byte(f.CA))
	if err != nil {
		return nil, "ca", err
	}
	if key == nil {
		if key, field, err = f.privateKey(keyDir); err != nil {
			return nil, field, err
		}
	}
	p = &Profile{Addresses: f.Addresses, KeyFile: f.KeyFile}
	der, err := ParseCertificate([]byte(f.Certificate))
	if err == nil {
		p.Credentials, err = pki.NewCredentials(ca, der, key)
	}
	if err != nil {
		return nil, "certificate", err
	}
	if p.Credentials = withRenewal(p.Credentials, []byte(f.Certificate)); f.CAKey == "" {
		return p, "", nil
	}
	if p.CAKey, err = parseCAKey([]byte(f.CAKey), ca); err != nil {
		return nil, "ca_key", err
	}
	return p, "", nil
}

// CheckAddresses refuses any that a profile can't have.
func CheckAddresses(addresses []string) error {
	for _, address := range addresses {
		_, port, err := net.SplitHostPort(address)
		if n, _ := strconv.ParseUint(port, 10, 32); err != nil || n == 0 || n > 65535 {
			return fmt.Errorf("%q is not host:port", address)
		}
	}
	return nil
}

func (f *file) privateKey(dir string) (key crypto.Signer, field string, err error) {
	switch path := f.KeyFile; {
	case path == "":
		key, err = ParseClientKey([]byte(f.Key))
		return key, "key", err
	case f.Key != "":
		err = errors.New("the profile has a key too; keep one of them")
	case dir == "":
	case filepath.IsAbs(path):
		key, err = ParseSecret(path, ParseClientKey)
	default:
		key, err = ParseSecret(filepath.Join(dir, path), ParseClientKey)
	}
	return key, "key_file", err
}

// locate adds to err the field and the line that sets it.
func locate(data []byte, field string, err error) error {
	for i, line := range strings.Split(string(Text(data)), "\n") {
		if name, _, ok := strings.Cut(line, "="); ok && strings.Trim(name, " \t\"'") == field {
			return fmt.Errorf("line %d: %s: %w", i+1, field, err)
		}
	}
	return fmt.Errorf("%s is missing", field)
}

// Marshal returns the profile's file, which may hold private keys. It has any certificate that a client has renewed since.
func (p *Profile) Marshal() []byte {
	c := p.Credentials
	if p.sharesRenewal() {
		c = c.Current()
	}
	f := file{
		Format: Format, Addresses: p.Addresses, CA: string(CertificatePEM(c.CA.Certificate)),
		Certificate: string(certificatesPEM(c)), KeyFile: p.KeyFile,
	}
	if p.KeyFile == "" && isEncodable(c.Key) {
		f.Key = string(KeyPEM(c.Key))
	} else if p.KeyFile == "" {
		f.KeyFile = "held-by-the-program"
	}
	if p.CAKey != nil {
		f.CAKey = string(KeyPEM(p.CAKey))
	}
	body, err := toml.Marshal(f)
	if err != nil {
		panic(err) // The fields are numbers and strings, so this can't happen.
	}
	header := fmt.Appendf(nil, "# Ledgerlock profile of %s in cluster %s. Keep it private.\n", c.Identity, c.CA.Cluster)
	return append(header, body...)
}

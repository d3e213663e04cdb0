package folder

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// A machine's folder. The machine keeps all its state under DataDir.
const (
	DataDir         = "data"
	ConfigFile      = "machine.toml"
	CertificateFile = "certificate.pem"
	keyFile         = "key.pem"
	// SetFile is in the folder of an anchor, unless a release before 0.4 has written that.
	SetFile = "anchors.json"
	// Nodes only:
	SignerPrefix = "signer-"
	MapFile      = "cluster.json"
	RootKeysFile = "root-keys"
)

// folderFormat numbers the layout of a folder, outside its data directory.
const folderFormat = pb.FolderFormat

var asJSON = protojson.MarshalOptions{Multiline: true, UseProtoNames: true}

// Folder is all that a machine needs to run, apart from its data.
type Folder struct {
	Listen      string
	Credentials *pki.Credentials
	// Set is an anchor's set as it was when the folder was written. It is nil if the folder has no SetFile.
	Set *pb.AnchorSet
	// AsksForAutoResume says that the folder has a setting of release 0.5, which is ignored.
	AsksForAutoResume bool
	// Only a node has the rest.
	NoDatagrams bool
	Packets     uint32 // The network carries so many a second for the fleet. It is 0 for no limit.
	Signer      *pki.Credentials
	Map         *pb.ClusterMap
	Commander   string // This is set in place of the map while the node awaits a restore (awaiting.go).
	RootKeys    seal.RootKeys
	formerRoots seal.RootKeys // These were in the folder earlier in this run.
}

// Write writes the folder's files at a path.
func (f *Folder) Write(path string) error {
	dir, err := host.OpenDir(path)
	if err != nil {
		return err
	}
	files := map[string][]byte{
		ConfigFile:      fmt.Appendf(nil, "# Ledgerlock %s\nformat = %d\nlisten = %q\n", f.Credentials.Identity, folderFormat, f.Listen),
		profile.CAFile:  profile.CertificatePEM(f.Credentials.CA.Certificate),
		CertificateFile: profile.CertificatePEM(f.Credentials.Certificate),
		keyFile:         profile.KeyPEM(f.Credentials.Key),
	}
	if f.Set != nil {
		if files[SetFile], err = MarshalSet(f.Set); err != nil {
			return err
		}
	}
	if f.Credentials.Identity.Role == pki.Node {
		files[SignerPrefix+CertificateFile] = profile.CertificatePEM(f.Signer.Certificate)
		files[SignerPrefix+keyFile] = profile.KeyPEM(f.Signer.Key)
		if f.Commander != "" {
			files[commanderFile] = []byte(f.Commander + "\n")
		} else if files[MapFile], err = asJSON.Marshal(f.Map); err != nil {
			return err
		}
	}
	if f.RootKeys != nil {
		if files[RootKeysFile], err = MarshalRootKeys(f.RootKeys); err != nil {
			return err
		}
	}
	for name, data := range files {
		if err := host.WriteFile(dir, name, data); err != nil {
			return err
		}
	}
	return nil
}

// MarshalSet returns the contents of a SetFile.
func MarshalSet(set *pb.AnchorSet) ([]byte, error) { return asJSON.Marshal(set) }

// Read reads the folder at a path, except for its root keys, which only Follow needs to decrypt.
func Read(path string) (f *Folder, err error) {
	if f, err = parseFile(path, ConfigFile, parseConfig); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not the folder of a node or an anchor: it has no %s", path, ConfigFile)
	} else if err != nil {
		return nil, err
	}
	switch err = f.readCertificates(path); {
	case err != nil:
	case f.Credentials.Identity.Role == pki.Anchor:
		f.Set, err = readSet(path, f.Credentials.Identity.Name)
	default:
		err = f.readMapOrCommander(path)
	}
	return f, err
}

// readSet returns nil if the folder has no such file.
func readSet(path, anchor string) (*pb.AnchorSet, error) {
	set, err := parseFile(path, SetFile, func(data []byte) (*pb.AnchorSet, error) {
		set := new(pb.AnchorSet)
		if err := protojson.Unmarshal(profile.Text(data), set); err != nil {
			return nil, err
		}
		if set.Place(anchor) < 0 {
			return nil, fmt.Errorf("it does not list %s", anchor)
		}
		return pb.NewAnchorSet(set.Anchors, set.Budget), nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return set, err
}

func readMap(path string) (*pb.ClusterMap, error) {
	const maxMapFile = 128 << 20 // The largest map takes far less, even as indented JSON.
	data, err := profile.ReadFile(path, maxMapFile)
	if err != nil {
		return nil, err
	}
	m := new(pb.ClusterMap)
	if err := protojson.Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// readCertificates reads the CA and the credentials, which may be replaced while the machine runs.
func (f *Folder) readCertificates(path string) error {
	ca, err := parseFile(path, profile.CAFile, profile.ParseCA)
	if err != nil {
		return err
	}
	if f.Credentials, err = readCredentials(path, "", ca, pki.Node, pki.Anchor); err != nil || f.Credentials.Identity.Role == pki.Anchor {
		return err
	}
	f.Signer, err = readCredentials(path, SignerPrefix, ca, pki.Signer)
	return err
}

// parseFile reads one file of a folder, and names it in any error.
func parseFile[T any](folder, name string, parse func([]byte) (T, error)) (T, error) {
	return profile.ParseFile(filepath.Join(folder, name), parse)
}

func parseConfig(data []byte) (*Folder, error) {
	var config struct {
		Format     int    `toml:"format"`
		Listen     string `toml:"listen"`
		AutoResume bool   `toml:"auto_resume"`
		Datagrams  *bool  `toml:"datagrams"`
		Packets    uint32 `toml:"packets_per_second"`
	}
	if err := profile.DecodeTOML(data, &config); err != nil && config.Format <= folderFormat {
		return nil, err
	}
	if config.Format != folderFormat {
		return nil, fmt.Errorf("it has format %d, and this release reads format %d", config.Format, folderFormat)
	}
	if _, err := topology.HostOf(config.Listen); err != nil {
		return nil, fmt.Errorf("listen: %w", err)
	}
	return &Folder{
		Listen: config.Listen, AsksForAutoResume: config.AutoResume, NoDatagrams: config.Datagrams != nil && !*config.Datagrams, Packets: config.Packets,
	}, nil
}

func readCredentials(path, prefix string, ca *pki.CA, roles ...pki.Role) (*pki.Credentials, error) {
	key, err := profile.ParseSecret(filepath.Join(path, prefix+keyFile), profile.ParseKey)
	if err != nil {
		return nil, err
	}
	return parseFile(path, prefix+CertificateFile, func(text []byte) (*pki.Credentials, error) {
		c, err := parseCredentials(text, ca, key)
		if err == nil && !slices.Contains(roles, c.Identity.Role) {
			return nil, fmt.Errorf("it belongs to %s, whose role is not one of %v", c.Identity, roles)
		}
		return c, err
	})
}

func parseCredentials(text []byte, ca *pki.CA, key ed25519.PrivateKey) (*pki.Credentials, error) {
	der, err := profile.ParseCertificate(text)
	if err != nil {
		return nil, err
	}
	return pki.NewCredentials(ca, der, key)
}

// List returns the names of the nodes and of the anchors whose folders are in dir.
func List(dir string) (nodes, anchors []string, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, nil, err
	}
	for _, e := range entries {
		path := filepath.Join(dir, e.Name())
		if _, err := os.Stat(filepath.Join(path, ConfigFile)); err != nil {
			continue
		}
		f, err := Read(path)
		switch {
		case err != nil:
			return nil, nil, err
		case f.Credentials.Identity.Role == pki.Node:
			nodes = append(nodes, e.Name())
		default:
			anchors = append(anchors, e.Name())
		}
	}
	return nodes, anchors, nil
}

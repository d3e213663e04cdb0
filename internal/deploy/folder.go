package deploy

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/profile"
	"github.com/ledgerlock/ledgerlock/internal/seal"
)

// The files that Init writes beside the machines' folders. Each folder has a copy of the CA's certificate too.
const (
	AdminProfile = "admin.toml"
	CAFile       = "ca.pem"
)

// A machine's folder. The machine writes only under DataDir.
const (
	DataDir         = "data"
	configFile      = "machine.toml"
	certificateFile = "certificate.pem"
	keyFile         = "key.pem"
	// Nodes only:
	signerPrefix = "signer-"
	mapFile      = "cluster.json"
	rootKeysFile = "root-keys"
)

// folderFormat numbers the layout of a folder, outside its data directory.
const folderFormat = 1

// folder is all that a machine needs to run, apart from its data.
type folder struct {
	listen      string
	credentials *pki.Credentials
	// Nodes only:
	signer      *pki.Credentials
	clusterMap  *pb.ClusterMap
	rootKeys    seal.RootKeys
	formerRoots seal.RootKeys // that were in the folder earlier in this run
}

func (f *folder) write(path string) error {
	dir, err := host.OpenDir(path)
	if err != nil {
		return err
	}
	files := map[string][]byte{
		configFile:      fmt.Appendf(nil, "# Ledgerlock %s\nformat = %d\nlisten = %q\n", f.credentials.Identity, folderFormat, f.listen),
		CAFile:          profile.CertificatePEM(f.credentials.CA.Certificate),
		certificateFile: profile.CertificatePEM(f.credentials.Certificate),
		keyFile:         profile.KeyPEM(f.credentials.Key),
	}
	if f.credentials.Identity.Role == pki.Node {
		files[signerPrefix+certificateFile] = profile.CertificatePEM(f.signer.Certificate)
		files[signerPrefix+keyFile] = profile.KeyPEM(f.signer.Key)
		for _, key := range f.rootKeys {
			files[rootKeysFile] = fmt.Appendf(files[rootKeysFile], "%s\n", key.Line())
		}
		if files[mapFile], err = (protojson.MarshalOptions{Multiline: true, UseProtoNames: true}).Marshal(f.clusterMap); err != nil {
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

func readFolder(path string) (f *folder, err error) {
	f = new(folder)
	if f.listen, err = parseFile(path, configFile, parseConfig); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not the folder of a node or an anchor: it has no %s", path, configFile)
	} else if err != nil {
		return nil, err
	}
	ca, err := parseFile(path, CAFile, profile.ParseCA)
	if err != nil {
		return nil, err
	}
	if err = f.readSecrets(path, ca); err != nil || f.credentials.Identity.Role == pki.Anchor {
		return f, err
	}
	f.clusterMap, err = parseFile(path, mapFile, func(data []byte) (*pb.ClusterMap, error) {
		m := new(pb.ClusterMap)
		return m, protojson.Unmarshal(data, m)
	})
	return f, err
}

// readSecrets reads the files that may be replaced while the machine runs.
func (f *folder) readSecrets(path string, ca *pki.CA) (err error) {
	if f.credentials, err = readCredentials(path, "", ca, pki.Node, pki.Anchor); err != nil || f.credentials.Identity.Role == pki.Anchor {
		return err
	}
	if f.signer, err = readCredentials(path, signerPrefix, ca, pki.Signer); err != nil {
		return err
	}
	f.rootKeys, err = parseFile(path, rootKeysFile, parseRootKeys)
	return err
}

// parseFile reads one file of a folder, and names it in any error.
func parseFile[T any](folder, name string, parse func([]byte) (T, error)) (T, error) {
	return profile.ParseFile(filepath.Join(folder, name), parse)
}

func parseConfig(data []byte) (listen string, err error) {
	var config struct {
		Format int    `toml:"format"`
		Listen string `toml:"listen"`
	}
	if err = profile.DecodeTOML(data, &config); err != nil && config.Format <= folderFormat {
		return "", err
	}
	if config.Format != folderFormat {
		return "", fmt.Errorf("it has format %d, and this release reads format %d", config.Format, folderFormat)
	}
	if _, err := hostOf(config.Listen); err != nil {
		return "", fmt.Errorf("listen: %w", err)
	}
	return config.Listen, nil
}

func readCredentials(path, prefix string, ca *pki.CA, roles ...pki.Role) (*pki.Credentials, error) {
	key, err := parseFile(path, prefix+keyFile, profile.ParseKey)
	if err != nil {
		return nil, err
	}
	return parseFile(path, prefix+certificateFile, func(text []byte) (*pki.Credentials, error) {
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

var comment = regexp.MustCompile(`#.*`)

// parseRootKeys reads one key a line, in hexadecimal. A # starts a comment.
func parseRootKeys(data []byte) (keys seal.RootKeys, err error) {
	for i, field := range strings.Fields(comment.ReplaceAllString(string(profile.Text(data)), "")) {
		key, err := hex.DecodeString(field)
		if err != nil || len(key) != seal.KeySize {
			return nil, fmt.Errorf("key %d is not %d hexadecimal digits", i+1, 2*seal.KeySize)
		}
		keys = append(keys, seal.RootKey(key))
	}
	if len(keys) == 0 {
		return nil, errors.New("it holds no key")
	}
	return keys, nil
}

// Folders returns the names of the nodes and of the anchors whose folders are in dir.
func Folders(dir string) (nodes, anchors []string, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, nil, err
	}
	for _, e := range entries {
		path := filepath.Join(dir, e.Name())
		if _, err := os.Stat(filepath.Join(path, configFile)); err != nil {
			continue
		}
		f, err := readFolder(path)
		switch {
		case err != nil:
			return nil, nil, err
		case f.credentials.Identity.Role == pki.Node:
			nodes = append(nodes, e.Name())
		default:
			anchors = append(anchors, e.Name())
		}
	}
	return nodes, anchors, nil
}

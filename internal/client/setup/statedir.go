package setup

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// OpenState returns the client's state, which opens its directory on first use.
func (s *Client) OpenState(cluster pki.ClusterID, own *pki.Credentials) *intent.Directory {
	if s.SharedState != nil {
		return s.SharedState
	}
	var open func() (host.Dir, error)
	if dir := s.stateDirOf(own); dir != nil {
		open = func() (host.Dir, error) { return dir(true) }
	}
	return intent.New(s.Runtime, cluster, open)
}

// stateDirOf returns the way to a client's state directory, or nil if it has none.
func (s *Client) stateDirOf(own *pki.Credentials) renewal.StateDir {
	dir, named := s.Dir, s.StateDir
	if dir == nil && named == "" && s.Intents != nil && s.Intents != (intent.None{}) {
		return nil
	}
	return func(create bool) (_ host.Dir, err error) {
		if dir != nil {
			return dir, nil
		}
		path := own.CA.StateDir(named)
		if named == "" {
			if path, err = DefaultStateDir(own); err != nil {
				return nil, err
			}
		}
		return dirAt(path, create)
	}
}

func dirAt(path string, create bool) (host.Dir, error) {
	if !create {
		return host.DirAt(path), nil
	}
	return host.OpenUsersDir(path)
}

// DefaultStateDir is the state directory of an identity that names none.
func DefaultStateDir(own *pki.Credentials) (string, error) {
	base := os.Getenv("XDG_STATE_HOME")
	if base == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("none was named, and there is no default: %w", err)
		}
		base = filepath.Join(home, ".local", "state")
	}
	name := url.PathEscape(string(own.Identity.Role) + "-" + own.Identity.Name)
	base = own.CA.StateDir(filepath.Join(base, "ledgerlock", own.CA.Cluster.String()))
	if tag := own.Restore(); tag != "" {
		base = filepath.Join(base, "restore-"+tag)
	}
	return filepath.Join(base, name), nil
}

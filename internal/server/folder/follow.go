package folder

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

const rereadEvery = time.Second

// Follow keeps a running machine's CA, certificates and root keys equal to those in its folder, until ctx ends.
// Files that can't be used change nothing, so a copy that is half done does no harm.
func (f *Folder) Follow(ctx context.Context, path string, log *slog.Logger) (seal.Roots, error) {
	if err := f.readRootKeys(path); err != nil {
		return nil, err
	}
	roots := new(latestRoots)
	latest := &roots.folder
	latest.Store(f)
	roots.trouble.Store(new(""))
	f.Credentials.Renewed = func() *pki.Credentials { return latest.Load().Credentials }
	if f.Signer != nil {
		f.Signer.Renewed = func() *pki.Credentials { return latest.Load().Signer }
	}
	go func() {
		for host.Sleep(ctx, host.Real, rereadEvery) {
			now := new(Folder)
			err := now.readCertificates(path)
			if err == nil {
				err = now.readRootKeys(path)
			}
			if err == nil && !now.Credentials.SameHolder(f.Credentials) {
				err = fmt.Errorf("%s belongs to %s of cluster %s", CertificateFile, now.Credentials.Identity, now.Credentials.CA.Cluster)
			}
			if err != nil {
				if err.Error() != roots.Unreadable() {
					log.Error("carrying on with the certificates and root keys in memory, but the next start would fail", "error", err)
				}
				roots.trouble.Store(new(err.Error()))
			} else if roots.trouble.Store(new("")); !now.sameSecrets(latest.Load()) {
				now.formerRoots = slices.DeleteFunc(roots.Current(), func(k seal.RootKey) bool { return slices.Contains(now.RootKeys, k) })
				latest.Store(now)
				f.Credentials.CA.Follow(now.Credentials.CA)
				log.Info("took new certificates or root keys from the folder", "expires", now.Credentials.Identity.Expires, "root_keys", len(now.RootKeys))
			}
		}
	}()
	return roots, nil
}

func (f *Folder) sameSecrets(other *Folder) bool {
	return f.Credentials.Certificate.Equal(other.Credentials.Certificate) && slices.Equal(f.RootKeys, other.RootKeys) &&
		f.Credentials.CA.Certificate.Equal(other.Credentials.CA.Certificate) &&
		(f.Signer == nil || f.Signer.Certificate.Equal(other.Signer.Certificate))
}

type latestRoots struct {
	folder  atomic.Pointer[Folder]
	trouble atomic.Pointer[string]
}

// Current keeps the keys that were taken out of the file, so that one wrong edit of every node's does not halt them all at once.
func (r *latestRoots) Current() seal.RootKeys {
	f := r.folder.Load()
	return slices.Concat(f.RootKeys, f.formerRoots)
}

func (r *latestRoots) Saved() seal.RootKeys { return r.folder.Load().RootKeys }

func (r *latestRoots) Unreadable() string { return *r.trouble.Load() }

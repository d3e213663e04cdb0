package deploy

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/seal"
)

const rereadEvery = time.Second

// follow keeps a running machine's certificates and root keys equal to those in its folder, until ctx ends.
// Files that can't be used change nothing, so a copy that is half done does no harm.
func (f *folder) follow(ctx context.Context, path string, log *slog.Logger) seal.Roots {
	var latest atomic.Pointer[folder]
	latest.Store(f)
	f.credentials.Renewed = func() *pki.Credentials { return latest.Load().credentials }
	if f.signer != nil {
		f.signer.Renewed = func() *pki.Credentials { return latest.Load().signer }
	}
	go func() {
		for trouble := ""; host.Sleep(ctx, host.Real, rereadEvery); {
			now := new(folder)
			err := now.readSecrets(path, f.credentials.CA)
			if err == nil && !now.credentials.SameHolder(f.credentials) {
				err = fmt.Errorf("%s belongs to %s", certificateFile, now.credentials.Identity)
			}
			if err != nil {
				if err.Error() != trouble {
					log.Error("carrying on with the certificates and root keys in memory, but the next start would fail", "error", err)
				}
				trouble = err.Error()
			} else if trouble = ""; !now.sameSecrets(latest.Load()) {
				now.formerRoots = slices.DeleteFunc(latestRoots{&latest}.Current(), func(k seal.RootKey) bool { return slices.Contains(now.rootKeys, k) })
				latest.Store(now)
				log.Info("took new certificates or root keys from the folder", "expires", now.credentials.Identity.Expires, "root_keys", len(now.rootKeys))
			}
		}
	}()
	return latestRoots{&latest}
}

func (f *folder) sameSecrets(other *folder) bool {
	return f.credentials.Certificate.Equal(other.credentials.Certificate) && slices.Equal(f.rootKeys, other.rootKeys) &&
		(f.signer == nil || f.signer.Certificate.Equal(other.signer.Certificate))
}

type latestRoots struct{ folder *atomic.Pointer[folder] }

// Current keeps the keys that were taken out of the file, so that one wrong edit of every node's does not halt them all at once.
func (r latestRoots) Current() seal.RootKeys {
	f := r.folder.Load()
	return slices.Concat(f.rootKeys, f.formerRoots)
}

func (r latestRoots) Saved() seal.RootKeys { return r.folder.Load().rootKeys }

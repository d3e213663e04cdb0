package deploy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Rescuer returns an admin for backups and losses. The time-out is for each wait for the record.
func Rescuer(admin *profile.Profile, timeout time.Duration, progress func(step string)) (*rescue.Admin, error) {
	if who := admin.Credentials.Identity; who.Role != pki.Admin {
		return nil, fmt.Errorf("%w: %s may not administer the cluster", link.ErrDenied, who)
	}
	return rescue.New(rescue.Config{
		Runtime: host.Real, Network: transport.ClientTLS(admin.Credentials), CA: admin.Credentials.CA, Addresses: admin.Addresses, Progress: progress,
		Signer: admin.Credentials.Current(),
		OnPool: func(pool *link.Pool) { setup.UseSavedNodes(pool, admin) },
		Record: func(ctx context.Context, pool *link.Pool, e *pb.RecordEntry) error {
			return (&adminrecord.Keeper{Admin: admin, Pool: pool, Timeout: timeout}).Add(ctx, e)
		},
		As: func(node string) (transport.Network, error) {
			issuer, err := admin.Issuer()
			if err != nil {
				return nil, err
			}
			credentials, err := issuer.Issue(pki.Identity{Role: pki.Node, Name: node}, time.Now())
			return transport.ClientTLS(credentials), err
		},
	}), nil
}

// Seed verifies the parts of a backup that a node had replicas of, puts them in its folder, and returns their shards.
func Seed(ctx context.Context, from backup.Place, path string, progress func(step string)) (shards []uint32, err error) {
	f, err := folder.Read(path)
	if err != nil {
		return nil, err
	}
	b, err := rescue.Load(from)
	if err != nil {
		return nil, err
	}
	if err := mustOwn(filepath.Join(path, folder.DataDir, folder.LogDir), filepath.Join(path, folder.DataDir), path); err != nil {
		return nil, err
	}
	self := f.Credentials.Identity
	if self.Role != pki.Node || !bytes.Equal(b.Parts[0].Cluster, f.Credentials.CA.Cluster[:]) || b.Map.NodeNamed(self.Name) == nil {
		return nil, fmt.Errorf("%s is not a node of the cluster that the backup was taken of", path)
	}
	pass := rescue.Pass{Runtime: host.Real, Progress: progress}
	for _, part := range b.Parts {
		if part.Shard.MemberOn(b.Map.NodeNamed(self.Name).GetId()) != nil {
			pass.Parts, shards = append(pass.Parts, part), append(shards, part.Shard.Id)
		}
	}
	if len(shards) == 0 {
		return nil, fmt.Errorf("%s had no replica of the backup's shards", self.Name)
	}
	if _, err := rescue.BackupIn(from).Verify(ctx, pass); err != nil {
		return nil, err
	}
	log, err := host.OpenDir(filepath.Join(path, folder.DataDir, folder.LogDir))
	if err != nil {
		return nil, err
	}
	return shards, pass.Copy(ctx, from, func(from backup.Place, part *pb.Part) error {
		return rescue.Seed(from, part, backup.InDir(log), part.Shard.Id)
	})
}

// mustOwn refuses a user whose files a node could not read. Even root's would not do. A directory may be missing.
func mustOwn(dirs ...string) error {
	for _, dir := range dirs {
		switch info, err := os.Stat(dir); {
		case errors.Is(err, os.ErrNotExist):
		case err != nil:
			return err
		case !slices.Contains([]int{0, os.Geteuid()}, host.OwnerOf(info)): // The root user may own the service's folder.
			return fmt.Errorf("run this as the user that owns %s, or its node could not read the seed", dir)
		}
	}
	return nil
}

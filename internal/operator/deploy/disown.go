package deploy

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Disown has the CA disown exactly the removed nodes whose folders may survive: in the map, for clients, and in the ca.pem
// beside the profile, for those who verify files. It needs the CA's key. It returns that file's path, if it has changed it.
func (r *Resizer) Disown(ctx context.Context) (changed string, err error) {
	if r.profile.Path == "" {
		return "", r.disownInMap(ctx, r.profile)
	}
	err = r.withLatestProfile(ctx, func(admin *profile.Profile) error {
		admin.Path = r.profile.Path // The CA's files lie beside it.
		if err := r.disownInMap(ctx, admin); err != nil {
			return err
		}
		changed, err = r.disownInFile(ctx, admin)
		return err
	})
	return changed, err
}

func (r *Resizer) disownInMap(ctx context.Context, admin *profile.Profile) error {
	issuer, err := admin.Issuer()
	if err != nil {
		return err
	}
	_, err = r.update(ctx, func(m *pb.ClusterMap) (*pb.MapChange, error) {
		value, err := disownedValue(issuer, m.ToDisown())
		if err != nil || slices.Equal(value.Data, m.Value(value.Name)) {
			return nil, err
		}
		return &pb.MapChange{Values: []*pb.Value{value}}, nil
	})
	return err
}

func disownedValue(issuer *pki.Issuer, names []string) (*pb.Value, error) {
	value := &pb.Value{Name: pb.DisownedValue}
	if len(names) > 0 {
		signed := &pb.DisownedNodes{Names: names, Signature: issuer.SignDisowned(names), Endorsement: issuer.CA.Endorsement()}
		if signed.Endorsement != nil {
			signed.Ca = issuer.CA.Key()
		}
		value.Data, _ = signed.MarshalVT() // It has no field that can fail.
	}
	if len(value.Data) > pb.MaxDisowned {
		return nil, fmt.Errorf("the names of %d removed nodes are over the limit of %d bytes: say which folders are destroyed", len(names), pb.MaxDisowned)
	}
	return value, nil
}

func (r *Resizer) disownInFile(ctx context.Context, admin *profile.Profile) (changed string, err error) {
	issuer, err := admin.Issuer()
	if err != nil {
		return "", err
	}
	m, err := r.send(ctx, nil)
	if err != nil {
		return "", err
	}
	path, names := filepath.Join(filepath.Dir(admin.Path), profile.CAFile), m.ToDisown()
	if found, err := profile.ParseFile(path, profile.ParseCA); err == nil {
		if !found.SameCluster(issuer.CA) {
			return "", fmt.Errorf("%s is not this cluster's CA, and is not replaced: move it away first", path)
		}
		// The file may name a node that a restored cluster has never known as removed.
		names = append(names, slices.DeleteFunc(slices.Clone(found.Disowned), func(name string) bool {
			return slices.Contains(names, name) || m.FolderDestroyed(name)
		})...)
		if found.Key().Equal(issuer.CA.Key()) && slices.Equal(names, found.Disowned) {
			return "", nil
		}
	}
	ca, err := issuer.Disowning(names)
	if err != nil {
		return "", err
	}
	return path, writeFile(path, profile.CertificatePEM(ca.Certificate))
}

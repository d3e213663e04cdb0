package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Retire gives the surveyed nodes certificates of the new CA, for the keys that it lists. A node that has them serves
// the former CA's clients no longer. It writes them in each node's folder in Dir, which it makes if need be, and returns those folders.
func (r *CARotation) Retire(ctx context.Context, survey CASurvey) (folders []string, err error) {
	issuer, err := r.Admin.Issuer()
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	for _, m := range survey {
		if m.Role != pki.Node || m.State == Settled {
			continue
		}
		home := filepath.Join(r.Dir, m.Name)
		for file, h := range map[string]pki.Holder{
			folder.CertificateFile:                       {Role: pki.Node, Name: m.Name, Key: m.key},
			folder.SignerPrefix + folder.CertificateFile: {Role: pki.Signer, Name: m.Name, Key: m.signer},
		} {
			path := filepath.Join(home, file)
			if files[path], err = r.reissue(issuer, h, path); err != nil {
				return nil, err
			}
		}
		files[filepath.Join(home, profile.CAFile)], folders = profile.CertificatePEM(issuer.CA.Certificate), append(folders, home)
	}
	if err := r.endList(ctx, issuer); err != nil {
		return nil, fmt.Errorf("no node has retired the old CA, since that must first be recorded: %w", err)
	}
	if len(folders) == 0 { // The nodes of a restored cluster need no certificate, and end the interim ones by that record alone.
		return nil, r.awaitShards(ctx)
	}
	for _, home := range folders {
		// A node that rereads its folder in between can use what it finds, and retires the former CA with the last file.
		for _, file := range []string{profile.CAFile, folder.SignerPrefix + folder.CertificateFile, folder.CertificateFile} {
			if err := writeFile(filepath.Join(home, file), files[filepath.Join(home, file)]); err != nil {
				return nil, err
			}
		}
	}
	return folders, nil
}

// KeepJoined lets the listed clients that have joined fetch the new CA after the former one is retired.
func (r *CARotation) KeepJoined(ctx context.Context) error {
	issuer, err := r.Admin.Issuer()
	if err != nil {
		return err
	}
	pool := connect(r.Admin)
	defer pool.Close()
	switch m, err := manage.ChangeMap(ctx, pool, new(pb.MapChange)); {
	case err != nil:
		return err
	case m.LevelInUse() < pb.Level4:
		return errors.New("nothing has changed, since the joined appliances can be kept only after finish-upgrade")
	}
	_, err = manage.AskAccess(ctx, pool, &pb.AccessCall{Call: &pb.AccessCall_Record{Record: register.ListRenewed(issuer, []pki.ClientKey{pki.AllJoined})[0]}})
	return err
}

// endList tells any later restore that the former CA's clients count no more.
func (r *CARotation) endList(ctx context.Context, issuer *pki.Issuer) error {
	if !issuer.CA.ListsClients {
		return nil
	}
	pool := connect(r.Admin)
	defer pool.Close()
	// The anchors keep this value for a restore that lacks the change below. That change is answered only once both are anchored.
	if _, err := manage.ChangeMap(ctx, pool, &pb.MapChange{Values: []*pb.Value{{Name: pb.SettledCA, Data: []byte(pki.KeyID(issuer.CA.Key()))}}}); err != nil {
		return err
	}
	if _, err := manage.AskAccess(ctx, pool, &pb.AccessCall{Call: &pb.AccessCall_Record{Record: register.EndList(issuer)}}); err != nil {
		return err
	}
	r.tryToRecord(ctx)
	return nil
}

// awaitShards waits until every shard turns back a request that was not checked against the access log as it is now.
func (r *CARotation) awaitShards(ctx context.Context) error {
	pool := connect(r.Admin)
	defer pool.Close()
	var goal *pb.KeyringStatus
	for {
		s, err := manage.ClusterStatus(ctx, pool)
		if err != nil {
			return fmt.Errorf("the old CA's end is recorded, but some shard may not enforce it until you run this again: %w", err)
		}
		goal = cmp.Or(goal, s.Keyring)
		if goal != nil && s.Keyring.GetInstalledRevision() >= goal.Revision {
			return nil
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// reissue returns the new certificate for a file. A holder that has shown no key gets the file's, or else the listed one.
func (r *CARotation) reissue(issuer *pki.Issuer, h pki.Holder, path string) ([]byte, error) {
	switch found, err := r.holderIn(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case len(h.Key) == 0 && found.Role == h.Role && found.Name == h.Name, found.Equal(h):
		h = found
	default:
		return nil, fmt.Errorf("%s is not the certificate of %s %q, and is not replaced", path, h.Role, h.Name)
	}
	i := slices.IndexFunc(issuer.CA.Listed, func(listed pki.Holder) bool {
		return listed.Equal(h) || len(h.Key) == 0 && listed.Role == h.Role && listed.Name == h.Name
	})
	if i < 0 {
		return nil, fmt.Errorf("the key of %s %q was not listed at the rotation: remove that node first", h.Role, h.Name)
	}
	c, err := issuer.Certify(pki.Identity{Role: h.Role, Name: h.Name}, issuer.CA.Listed[i].Key, time.Now())
	if err != nil {
		return nil, err
	}
	return profile.CertificatePEM(c.Certificate), nil
}

// ReportRetired tells the admin log that no machine serves the former CA any more.
func (r *CARotation) ReportRetired(ctx context.Context) error {
	pool := connect(r.Admin)
	defer pool.Close()
	if err := manage.Report(ctx, pool, register.RetiredCA(pki.KeyID(r.Admin.Credentials.CA.Key()))); err != nil {
		return fmt.Errorf("the old CA is retired, but the admin log may not say so until you run this again: %w", err)
	}
	return nil
}

// ForgetFormer deletes the admin's former profile, which no machine serves any more.
func (r *CARotation) ForgetFormer() error {
	if err := os.Remove(r.Admin.Path + FormerSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// checkRetired refuses a new node while others serve the former CA's clients, who could not verify what it signs.
func (r *Resizer) checkRetired(ctx context.Context) error {
	if r.profile.Credentials.CA.Former == nil {
		return nil
	}
	survey, err := SurveyCA(ctx, r.profile)
	if err == nil && len(survey.In(ServesFormer, LacksCA)) > 0 {
		err = errors.New("the CA is being replaced, and appliances with old profiles could not use a new node: run keys ca retire first")
	}
	return err
}

package deploy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Rescuer returns an admin for backups and losses.
func Rescuer(admin *profile.Profile, progress func(step string)) (*rescue.Admin, error) {
	if who := admin.Credentials.Identity; who.Role != pki.Admin {
		return nil, fmt.Errorf("%w: %s may not administer the cluster", link.ErrDenied, who)
	}
	return rescue.New(rescue.Config{
		Runtime: host.Real, Network: transport.ClientTLS(admin.Credentials), CA: admin.Credentials.CA, Addresses: admin.Addresses, Progress: progress,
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

// Restore is a verified backup, with all that it takes to make a cluster of it.
type Restore struct {
	Backup   *pb.Backup
	Censuses []rescue.Census // There is one for each of the backup's parts.
	// LastSeen has the machines as the admin last saw them. They may have moved or been added since the backup.
	LastSeen *pb.ClusterMap
	// Noted has the addresses that a status has shown the admin, or that it has moved machines to.
	Noted *pb.ClusterMap
	// Access is the newest that is left.
	Access *rescue.Access
	// SpareRootKeys are the IDs of the keys in the file that the backup does not need.
	SpareRootKeys []string
	// LaterRootKey is the ID of a key that the admin put in use after the backup, if the file lacks it.
	LaterRootKey string
	// RootKeyDoubt says why the admin has to name the root key. While it is set, nothing can be written.
	RootKeyDoubt error
	notes        rootNotes
	backedUpKey  string
	rehearsal    bool
	source       rescue.Source
	dir, request string
	seedsLock    io.Closer
	tag          string
	registrar    *enrolment.Registrar
	newCluster
	ending
}

// RestoreOptions are an admin's choices for a restore.
type RestoreOptions struct {
	// Dir is where Write will make the cluster. It is empty if the restore is only to be shown.
	Dir string
	// Request is the command's flags. Only a repeat with the same ones finishes a restore that was interrupted.
	Request string
	// Rehearsal gives the new cluster a CA of its own, so that it can neither pass for the real one nor harm it.
	Rehearsal bool
	// OldClusterIsOff is the admin's word that no machine of the old cluster will ever run again.
	OldClusterIsOff bool
	// RootKeysPath is a file with all the root keys that the backup needs.
	RootKeysPath string
	// UseRootKey is the ID of the key to go on under. If it is empty, that is the last one known to have been in use.
	UseRootKey string
	// UseReplacedCA goes on under the profile's CA, though another has replaced it.
	UseReplacedCA bool
	// These replace the backup's retentions, unless they are nil. A retention that was lengthened without this admin's knowledge
	// has to be given here, since the cluster starts to drop history before an admin could change it.
	ContentsRetention, HistoryRetention *time.Duration
	// Topology may set the periods, and lengthen the retentions. It may be the old cluster's, so it never shortens one. It may be nil.
	Topology *topology.Topology
	// Progress is called whenever the work on the backup has moved on. It may be nil.
	Progress func(step string)
}

// PrepareRestore checks that a backup is intact, and goes with an admin's profile and a file of root keys. The result must be closed.
func PrepareRestore(ctx context.Context, admin *profile.Profile, from rescue.Source, o RestoreOptions) (_ *Restore, err error) {
	r := &Restore{source: from, dir: o.Dir, request: o.Request, tag: strings.ToLower(rand.Text()[:topology.TagLength])}
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	r.record, r.OldClusterIsOff, r.rehearsal = lineageOf(admin), o.OldClusterIsOff, o.Rehearsal
	if r.issuer, err = restoreIssuer(admin, r.tag, o.Rehearsal); err != nil {
		return nil, err
	}
	if r.registrar, err = enrolment.OpenRegistrar(admin, func(string, ...any) {}); err != nil {
		return nil, err
	}
	if r.rootKeys, err = profile.ParseSecret(o.RootKeysPath, folder.ParseRootKeys); err != nil {
		return nil, err
	}
	if r.Backup, err = from.Load(); err != nil {
		return nil, err
	}
	if !bytes.Equal(r.Backup.Parts[0].Cluster, r.issuer.CA.Cluster[:]) {
		return nil, errors.New("the backup and the profile are of different clusters")
	}
	if r.Backup.Rehearsal && !o.Rehearsal {
		return nil, errors.New("the backup is of a rehearsal, so it can only be restored with --rehearsal")
	}
	if err := rescue.CheckWhole(r.Backup); err != nil {
		return nil, err
	}
	if err := r.verify(ctx, o.Progress); err != nil {
		return nil, err
	}
	if err := r.gatherAccess(); err != nil {
		return nil, err
	}
	if err := r.checkCA(admin.Credentials.CA, o); err != nil {
		return nil, err
	}
	if r.LastSeen, err = r.registrar.Machines(); err != nil {
		return nil, err
	}
	if r.Noted, err = r.registrar.Addresses(); err != nil {
		return nil, err
	}
	settings := r.Backup.Map.Settings
	if o.Topology != nil {
		r.takeSettings(o.Topology)
	}
	if o.ContentsRetention != nil {
		settings.ContentsRetentionMs = o.ContentsRetention.Milliseconds()
	}
	if o.HistoryRetention != nil {
		settings.HistoryRetentionMs = o.HistoryRetention.Milliseconds()
	}
	if err := r.chooseRootKey(admin, o); err != nil {
		return nil, err
	}
	if err := r.checkGivenUp(new(rescue.OldMachines)); err != nil {
		return nil, errors.Join(r.RootKeyDoubt, err)
	}
	return r, nil
}

// takeSettings gives the backup's map those that a topology file has set.
func (r *Restore) takeSettings(t *topology.Topology) {
	s := r.Backup.Map.Settings
	s.RotateEveryMs = cmp.Or(t.RotateEvery.Milliseconds(), s.RotateEveryMs)
	s.ElectionTimeoutMs = cmp.Or(t.ElectionTimeout.Milliseconds(), s.ElectionTimeoutMs)
	lengthen := func(millis *int64, to topology.Duration) {
		if to.Given() {
			*millis = pb.LongerRetention(*millis, to.Milliseconds())
		}
	}
	lengthen(&s.ContentsRetentionMs, t.ContentsRetention)
	lengthen(&s.HistoryRetentionMs, t.HistoryRetention)
}

// restoreIssuer returns the new cluster's CA. A rehearsal does without the key of the real one.
func restoreIssuer(admin *profile.Profile, tag string, rehearsal bool) (*pki.Issuer, error) {
	ca := admin.Credentials.CA
	if rehearsal {
		return pki.NewRehearsalIssuer(ca.Cluster, tag, time.Now())
	}
	if ca.Rehearsal() != "" {
		return nil, errors.New("the profile is a rehearsal's: use the real cluster's admin.toml, or add --rehearsal")
	}
	issuer, err := admin.Issuer()
	if err == nil {
		issuer.Restore = tag
	}
	return issuer, err
}

// chooseRootKey settles which key the new cluster uses, and checks that the file has all that are needed.
func (r *Restore) chooseRootKey(admin *profile.Profile, o RestoreOptions) error {
	if o.UseRootKey != "" && r.rootKeys.Named(o.UseRootKey) == nil { // The argument may be the key itself, so it is not shown.
		return fmt.Errorf("--use-root-key is not the ID of any key in %s", o.RootKeysPath)
	}
	later := r.loggedRootKey(r.laterRootKey(admin, o.RootKeysPath), o.RootKeysPath)
	if r.Backup.RootKey = cmp.Or(o.UseRootKey, later, r.backedUpKey, r.rootKeys[0].ID()); o.UseRootKey != "" {
		r.RootKeyDoubt = nil
	}
	needed := []string{r.Backup.RootKey}
	for i := range r.Censuses {
		needed = append(needed, r.Censuses[i].RootKeys()...)
	}
	for _, id := range needed {
		if r.rootKeys.Named(id) == nil {
			return fmt.Errorf("%s does not open the backup: it lacks the root key %s, which the nodes had when the backup was taken", o.RootKeysPath, id)
		}
	}
	for _, key := range r.rootKeys {
		if !slices.Contains(needed, key.ID()) {
			r.SpareRootKeys = append(r.SpareRootKeys, key.ID())
		}
	}
	inUse := r.rootKeys.Named(r.Backup.RootKey)
	r.rootKeys = append(inUse, slices.DeleteFunc(r.rootKeys, func(key seal.RootKey) bool { return key == inUse[0] })...)
	return nil
}

// laterRootKey returns the newest key in the file that has followed the backup's, by the notes beside the profile, or nothing.
func (r *Restore) laterRootKey(admin *profile.Profile, file string) string {
	var unread error
	if r.notes, unread = readRootNotes(admin); unread != nil {
		r.RootKeyDoubt = fmt.Errorf("the root key may have been changed after the backup: %w. Name the key with --use-root-key", unread)
	}
	taken := time.UnixMilli(r.Backup.TakenMs)
	earliest := taken
	if r.Backup.RootKey == "" && slices.ContainsFunc(r.Backup.Parts, func(p *pb.Part) bool { return !p.Current }) {
		// A salvage is dated when it was made, however old the disks were from which its key comes.
		earliest = time.UnixMilli(slices.MaxFunc(r.Censuses, func(a, b rescue.Census) int { return cmp.Compare(a.NewestMillis, b.NewestMillis) }).NewestMillis)
	}
	r.backedUpKey = rescue.RootKeyInUse(r.Backup, r.Censuses)
	later, unsure := r.notes.laterThan(r.backedUpKey, earliest, taken)
	if unsure {
		r.RootKeyDoubt = fmt.Errorf("the backup has the root key %s in use, the note beside the profile has %q, and either may be the later one. Name the key with --use-root-key",
			r.backedUpKey, r.notes.inUse.id)
	}
	for _, id := range later {
		if r.rootKeys.Named(id) != nil {
			return id
		}
		r.LaterRootKey = cmp.Or(r.LaterRootKey, id)
		r.RootKeyDoubt = fmt.Errorf("%s lacks the later root key %q, and an older one may have leaked. Add it, or name another with --use-root-key", file, r.LaterRootKey)
	}
	return ""
}

// Write makes the cluster, as Init does. Every name gets a tag of this restore's own. Names are what machines
// know each other by, so one of another restore, or of the old cluster, can't join this one even at the same address.
// Unless it is a rehearsal, FindOld must have been called, and it ends the old cluster once the backup has been copied.
// If ctx ends before that, it leaves nothing.
func (r *Restore) Write(ctx context.Context, t *topology.Topology) error {
	if r.RootKeyDoubt != nil {
		return r.RootKeyDoubt
	}
	if err := r.encryptKeys(); err != nil { // This must not fail once the old cluster has been ended.
		return err
	}
	t.Tag(r.tag)
	adminPath, noted := filepath.Join(r.dir, profile.AdminFile), false
	_, err := create(r.dir, t, func(scratch string) (c newCluster, err error) {
		c = r.newCluster
		if c.clusterMap, err = rescue.Restored(r.Backup, t.ClusterMap(), time.Now()); err != nil {
			return c, err
		}
		if err := r.placeSeeds(ctx, c.clusterMap, scratch); err != nil {
			return c, err
		}
		if c.issuer.CA.Rehearsal() == "" {
			if err := r.endOld(ctx); err != nil {
				return c, err
			}
			c.succeed = func(successor *lineage.Cluster) (*lineage.Lineage, error) {
				all, err := r.recordSuccessor(ctx, successor)
				if err != nil { // Some anchors may name it all the same.
					return nil, errors.Join(err, abandon(ctx, r.record, r.tag))
				}
				noted = false // The note stays from here on, since a repeat would finish this cluster.
				return all, nil
			}
			c.attempt = &Attempt{Tag: r.tag, Request: r.request, Machines: machineNames(t), Earlier: r.earlier, Unconfirmed: r.Access.NeedsConfirmation()}
			for _, a := range r.old.Anchors {
				c.attempt.Retired = append(c.attempt.Retired, a.AnchorInfo)
			}
		}
		if err := r.writeAccess(ctx, c.clusterMap, scratch, adminPath); err != nil {
			return c, err
		}
		// The note comes before the profile, which may be used to restore this backup again. It is dated no later than what it is made from.
		noted = true
		return c, r.notes.follow(adminPath, r.issuer.CA, r.Backup.RootKey, time.UnixMilli(r.Backup.TakenMs+1), r.backedUpKey)
	})
	if err != nil && noted {
		_ = os.Remove(adminPath + rootNoteSuffix) // The first error is the one that matters.
	}
	return err
}

package deploy

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/fetch"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// If the nodes fetch their own shards, the plan is made from the manifest alone, and these steps come before those of restore_execute.go:
//
//  1. The nodes' folders appear, with no map. A note fixes their tag, so every repeat goes on with the same nodes, from any source.
//  2. The nodes verify their parts, and report the censuses.
//  3. The plan is made again, with those. It must be the one that the admin has confirmed.
//
// The nodes get their map from the attempt's own file, so no repeat can give them another, and package fetch keeps copies of the directory from that.
// The anchors' folders appear only after that.

// FetchOptions are for a restore whose nodes fetch their own shards.
type FetchOptions struct {
	// From is the source's place. Dir is the cluster's directory, even if the restore is only to be shown.
	From, Dir string
	// Written is called once the nodes' folders are there.
	Written func()
}

const (
	// fetchingDir has the note, and a rehearsal's CA.
	fetchingDir, fetchNoteFile = ".fetching", "note"
	// startFile is in unfinishedDir, and holds a pb.FetchStart.
	startFile = ".start"
)

// fetchNote is written after the nodes' folders, and before they appear.
type fetchNote struct {
	Tag       string `json:"tag"`
	Rehearsal bool   `json:"rehearsal"`
	// Nodes has the name and the listening address of each.
	Nodes []string `json:"nodes"`
}

// readFetchNote returns nil if a directory has none.
func readFetchNote(dir string) (*fetchNote, error) {
	note, path := new(fetchNote), filepath.Join(dir, fetchingDir, fetchNoteFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, note)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return note, nil
}

// issuer returns the CA under which the note's folders were written.
func (n *fetchNote) issuer(admin *profile.Profile, dir string) (*pki.Issuer, error) {
	if !n.Rehearsal {
		return restoreIssuer(admin, n.Tag, false)
	}
	ca, err := profile.ParseFile(filepath.Join(dir, fetchingDir, profile.CAFile), profile.ParseCA)
	if err != nil {
		return nil, err
	}
	key, err := profile.ParseSecret(filepath.Join(dir, fetchingDir, profile.CAKeyFile), profile.UnmarshalCAKey)
	return &pki.Issuer{CA: ca, Key: key}, err
}

var errOtherNodes = errors.New("it has the nodes' folders of an unfinished restore, with another topology or another choice of --rehearsal: " +
	"repeat that one, or stop its nodes and use another directory")

// chooseIssuer takes the tag and the CA of the nodes that an earlier run has written, if there are any.
func (r *Restore) chooseIssuer() (err error) {
	e := &r.Evidence
	if o := r.options.Fetch; o != nil {
		if r.note, err = readFetchNote(o.Dir); err != nil {
			return err
		}
	}
	switch {
	case r.note == nil:
		e.Issuer, err = restoreIssuer(r.admin, r.tag, e.Rehearsal)
	case r.note.Rehearsal != e.Rehearsal:
		err = fmt.Errorf("%s: %w", r.options.Fetch.Dir, errOtherNodes)
	default:
		r.tag = r.note.Tag
		e.Issuer, err = r.note.issuer(r.admin, r.options.Fetch.Dir)
	}
	return err
}

// readManifestOnly makes do with what that says of the censuses, until the nodes have taken them.
func (r *Restore) readManifestOnly(ctx context.Context) error {
	r.Evidence.Censuses = rescue.UnreadCensuses(r.Evidence.Source)
	if a, ok := r.source.(*rescue.Archive); ok {
		return a.ReadAccess(ctx, r.options.Progress)
	}
	return nil
}

func commanderName(tag string) string { return "restore-" + tag }

func newCommand(issuer *pki.Issuer, tag string, o RestoreOptions) (fetch.Command, error) {
	credentials, err := issuer.Issue(pki.Identity{Role: pki.Admin, Name: commanderName(tag)}, time.Now())
	if err != nil {
		return fetch.Command{}, err
	}
	source, err := place.OpenWithTimeout(o.Fetch.From, o.timeout())
	if err != nil {
		return fetch.Command{}, err
	}
	cas, err := place.LinkCAs(o.Fetch.From)
	return fetch.Command{
		Runtime: host.Real, Network: transport.ClientTLS(credentials), Progress: o.Progress, Run: rand.Text(), Source: source, BucketCAs: cas,
		Link: func(ctx context.Context, name string) (string, error) { return place.Link(ctx, source, name) },
	}, err
}

// fetch takes the three steps.
func (r *Restore) fetch(ctx context.Context, c newCluster) (err error) {
	if r.lock, err = r.writeNodes(c); err != nil {
		return err
	}
	r.options.Fetch.Written()
	m, err := r.Map(r.options.Topology.ClusterMap(), make([][]byte, len(r.Backup.Parts)), time.Now())
	if err != nil {
		return err
	}
	command, err := newCommand(c.issuer, r.tag, r.options)
	if err != nil {
		return err
	}
	r.run = command.Run
	r.orders = rescue.Orders(ctx, r.source, r.Evidence.Source, m, contentsLast(m.Settings).Milliseconds())
	if r.Fetched, err = command.Fetch(ctx, m, r.orders); err != nil {
		return fmt.Errorf("this run has left the old cluster as it was, since not every part is verified: %w", err)
	}
	for i, shard := range r.Fetched.Shards {
		r.Evidence.Censuses[i] = rescue.CensusOf(shard)
	}
	if err := r.decideWithCensuses(ctx); err != nil {
		return err
	}
	if err := command.Renew(ctx, m, r.orders); err != nil {
		return fmt.Errorf("this run has left the old cluster as it was: %w", err)
	}
	return nil
}

func (r *Restore) decideWithCensuses(ctx context.Context) error {
	shown := r.RestorePlan
	if err := r.lookAround(ctx); err != nil { // The fetching may have taken long.
		return err
	}
	if err := r.decideAgain(shown); err != nil {
		return err
	}
	if r.Backup.RootKey != shown.Backup.RootKey || r.Unsigned != shown.Unsigned || contentsLast(r.Backup.Map.Settings) != contentsLast(shown.Backup.Map.Settings) {
		return errors.New("the record has changed the plan since it was confirmed, so run the command again")
	}
	for _, node := range r.options.Topology.Nodes {
		for _, id := range r.Evidence.RootKeys {
			if !slices.Contains(r.SpareRootKeys, id) && !slices.Contains(r.Fetched.RootKeys[node.Name], id) {
				return fmt.Errorf("%s lacks the root key %s: add it to the file %s of every node, and run the command again", node.Name, id, folder.RootKeysFile)
			}
		}
	}
	return nil
}

// checkTagIsUnused refuses to make a second cluster with the tag of one that may have served. The directory is then an old copy.
func (r *Restore) checkTagIsUnused() error {
	clusters, err := r.Evidence.Record.Clusters()
	if own := adminrecord.FindCluster(clusters, r.tag); own != nil && own.MayHaveServed {
		return fmt.Errorf("the restore %s has been finished already: use another directory", r.tag)
	}
	return err
}

// writeNodes makes the nodes' folders appear, unless they have before. It keeps other commands away until the result is closed.
func (r *Restore) writeNodes(c newCluster) (_ io.Closer, err error) {
	t, dir := r.options.Topology, r.options.Dir
	scratch, err := host.OpenDir(filepath.Join(dir, fetchingDir))
	if err != nil {
		return nil, err
	}
	lock, err := scratch.Lock()
	if err != nil {
		return nil, err
	}
	note := &fetchNote{Tag: r.tag, Rehearsal: r.Evidence.Rehearsal}
	for _, node := range t.Nodes {
		note.Nodes = append(note.Nodes, node.Name+" "+node.Listen)
	}
	found, err := readFetchNote(dir)
	switch {
	case err != nil:
	case found == nil:
		err = c.writeAwaiting(dir, t, note)
	case !slices.Equal(found.Nodes, note.Nodes):
		err = fmt.Errorf("%s: %w", dir, errOtherNodes)
	}
	if err == nil {
		moved := func(name string) bool { return MustBeFree(filepath.Join(dir, fetchingDir, name)) == nil }
		err = moveAll(filepath.Join(dir, fetchingDir), dir, slices.DeleteFunc(namesOf(t.Nodes), moved))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// writeAwaiting writes the nodes' folders out of sight, and then their note.
func (c newCluster) writeAwaiting(dir string, t *topology.Topology, note *fetchNote) error {
	for _, name := range slices.Concat(caFiles(), machineNames(t)) {
		if err := MustBeFree(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	scratch := filepath.Join(dir, fetchingDir)
	left, err := os.ReadDir(scratch)
	for _, entry := range left { // A run that was killed has left these.
		if entry.IsDir() {
			err = errors.Join(err, os.RemoveAll(filepath.Join(scratch, entry.Name())))
		}
	}
	c.commander = commanderName(note.Tag)
	if err == nil {
		err = c.writeMachines(scratch, t, namesOf(t.Nodes))
	}
	if err == nil && note.Rehearsal {
		err = errors.Join(writeCAKey(filepath.Join(scratch, profile.CAKeyFile), c.issuer.Key),
			host.WriteFile(host.DirAt(scratch), profile.CAFile, profile.CertificatePEM(c.issuer.CA.Certificate)))
	}
	if err != nil {
		return err
	}
	data, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return host.WriteFile(host.DirAt(scratch), fetchNoteFile, data)
}

func namesOf(machines []topology.Machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.Name)
	}
	return names
}

// isOwnNode reports whether a machine that runs is one of those that fetch. They may have the old cluster's addresses.
func (r *Restore) isOwnNode(name string) bool { return strings.HasSuffix(name, "-"+r.tag) }

func writeStart(scratch string, start *pb.FetchStart) error {
	data, err := start.MarshalVT()
	if err != nil {
		return err
	}
	dir, err := host.OpenDir(scratch)
	if err != nil {
		return err
	}
	return host.WriteFile(dir, startFile, data)
}

// bindNodes makes sure that the nodes take no other map than an attempt's. If another run has taken them, it gives the attempt up,
// so that a repeat begins afresh.
func bindNodes(ctx context.Context, command fetch.Command, dir string, start *pb.FetchStart) error {
	scratch := filepath.Join(dir, unfinishedDir)
	if start.UnboundRun == "" {
		return nil
	}
	err := command.Bind(ctx, start)
	if errors.Is(err, fetch.ErrTaken) {
		err = fmt.Errorf("this run makes no cluster: %w", err)
		for _, name := range append(caFiles(), filepath.Join(unfinishedDir, attemptFile)) { // The attempt has put these there.
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
		return err
	} else if err != nil {
		return err
	}
	start.UnboundRun = ""
	return writeStart(scratch, start)
}

// startNodes gives an attempt's map to its nodes, and to any of their folders that are still in the directory.
func startNodes(ctx context.Context, admin *profile.Profile, o RestoreOptions) error {
	start, dir := new(pb.FetchStart), o.Dir
	data, err := os.ReadFile(filepath.Join(dir, unfinishedDir, startFile))
	if err == nil {
		err = start.UnmarshalVT(data)
	}
	note, unread := readFetchNote(dir)
	if err = errors.Join(err, unread); err != nil || note == nil {
		return cmp.Or(err, fmt.Errorf("%s has been deleted: stop the new nodes, and restore into another directory", filepath.Join(dir, fetchingDir)))
	}
	issuer, err := note.issuer(admin, dir)
	if err != nil {
		return err
	}
	command, err := newCommand(issuer, note.Tag, o)
	if err != nil {
		return err
	}
	if err := bindNodes(ctx, command, dir, start); err != nil {
		return err
	}
	if err := command.Start(ctx, start); err != nil {
		return err
	}
	for _, node := range start.Map.Nodes {
		path := filepath.Join(dir, node.Name)
		if _, err := folder.Read(path); errors.Is(err, folder.ErrAwaitsRestore) {
			if err := folder.GiveMap(path, start.Map); err != nil {
				return err
			}
		}
	}
	return nil
}

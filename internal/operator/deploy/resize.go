package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Resizer changes the machines and shards of a running cluster. Each step is safe to repeat after any failure.
type Resizer struct {
	// Unrecorded says why the admins' record may lack the last change. That stands all the same.
	Unrecorded error

	path    string // This is the profile's path.
	profile *profile.Profile
	pool    *link.Pool
	root    string // This is the ID of the root key in use, once it is known.
	// send is askCluster, except in tests.
	send func(context.Context, *pb.MapChange) (*pb.ClusterMap, error)
}

// NewResizer takes the path of an admin's profile.
func NewResizer(path string) (*Resizer, error) {
	p, err := profile.Load(path)
	if err != nil {
		return nil, err
	}
	return ResizerOf(p, path), nil
}

// ResizerOf is NewResizer for a profile that has been loaded from that path.
func ResizerOf(p *profile.Profile, path string) *Resizer {
	r := &Resizer{path: path, profile: p, pool: connect(p)}
	r.send = r.askCluster
	return r
}

// Close ends its connections.
func (r *Resizer) Close() { r.pool.Close() }

// Change has the control group make a change, which may be nil, and returns the map after it. A refusal comes with the map too.
// A change that names no version of the map gets the current one, so that a late copy of it can't undo a later change.
func (r *Resizer) Change(ctx context.Context, change *pb.MapChange) (*pb.ClusterMap, error) {
	if change == nil || change.IfVersion != nil {
		return r.send(ctx, change)
	}
	return r.update(ctx, func(*pb.ClusterMap) (*pb.MapChange, error) { return change.CloneVT(), nil })
}

// update makes the change that plan returns for the current map, if any. It plans again whenever another change gets in first.
// That may be its own, if the reply was lost.
func (r *Resizer) update(ctx context.Context, plan func(*pb.ClusterMap) (*pb.MapChange, error)) (*pb.ClusterMap, error) {
	m, err := r.send(ctx, nil)
	if err != nil {
		return m, err
	}
	for {
		change, err := plan(m)
		if change == nil || err != nil {
			return m, err
		}
		change.IfVersion = new(m.Version)
		if m, err = r.send(ctx, change); err == nil || m.GetVersion() <= *change.IfVersion {
			return m, err
		}
	}
}

func (r *Resizer) askCluster(ctx context.Context, change *pb.MapChange) (*pb.ClusterMap, error) {
	if change == nil && r.profile.Credentials.Identity.Role == pki.Operator { // An operator gets the map only with a status.
		status, err := manage.CurrentStatusForOperator(ctx, r.pool)
		return status.GetMap(), err
	}
	m, err := manage.ChangeMap(ctx, r.pool, change)
	keeper := &adminrecord.Keeper{Admin: r.profile, Pool: r.pool, Timeout: recordGrace}
	if err == nil && change.SizeVT() > 0 { // A restore looks for the machines there.
		ctx, cancel := context.WithTimeout(ctx, recordGrace)
		defer cancel()
		r.Unrecorded = keeper.Sync(ctx)
	}
	return m, err
}

// LackRoom names the nodes whose disks are all that keeps the cluster of a map from being balanced. It names none if it can't tell.
func (r *Resizer) LackRoom(ctx context.Context, m *pb.ClusterMap) (names []string) {
	status, _ := manage.ClusterStatus(ctx, r.pool) // A node that has said nothing is taken to have room.
	spaces := control.Spaces{}
	for _, node := range status.GetNodes() {
		spaces[node.Id] = node.Space
	}
	for _, id := range control.LackRoom(m, spaces) {
		names = append(names, m.Node(id).GetName())
	}
	return names
}

// AddNode registers a node with its anchors and with the control group, and writes its folder in dir.
// It fills in the node's defaults. The root keys come from a file, or if that is empty, from another node's folder.
func (r *Resizer) AddNode(ctx context.Context, dir string, node *topology.Machine, rootKeysPath string) error {
	m, err := r.Change(ctx, nil)
	if err != nil {
		return err
	}
	c, err := r.newCluster(m)
	if err != nil {
		return err
	}
	if c.rootKeys, err = findRootKeys(dir, m, rootKeysPath); err != nil {
		return err
	}
	if err := r.checkRootKeys(ctx, c.rootKeys); err != nil {
		return err
	}
	if err := r.checkRetired(ctx); err != nil {
		return err
	}
	for _, n := range m.Nodes {
		if node.Name == "" && n.Address == node.Address && HalfAdded(dir, n.Name) {
			node.Name = n.Name
		}
	}
	info, err := topology.CompleteNode(m, node)
	if err != nil {
		return err
	}
	if err := MustBeFree(filepath.Join(dir, node.Name)); err != nil {
		return err
	}
	credentials, err := c.issue(pki.Node, node.Name)
	if err != nil {
		return err
	}
	if err := r.startUnusedSet(ctx, m, info.Anchors[0]); err != nil {
		return fmt.Errorf("cannot register %s: %w", node.Name, err)
	}
	for _, timeout := range []time.Duration{5 * time.Second, 15 * time.Second, transport.MaxDial} {
		err = anchor.Introduce(ctx, anchor.SetConfig{
			Runtime: host.Real, Network: transport.ClientTLS(credentials),
			Anchors: m.AnchorsOf(info), Budget: int(m.Settings.AnchorBudget), Timeout: timeout,
		})
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil { // Only a slow dial is worth a longer try.
			break
		}
	}
	if err != nil {
		return fmt.Errorf("cannot register %s: %w", node.Name, err)
	}
	note := filepath.Join(dir, node.Name+addingSuffix)
	if err := writeFile(note, nil); err != nil {
		return err
	}
	addition := &pb.MapChange{AddNode: info, KnowsSpareRoom: m.Settings.SpareRoom, Values: []*pb.Value{pb.MarkNew(node.Name)}}
	if now, known := r.pool.Now(); known {
		addition.Values = append(addition.Values, NoteNewcomer(m, now))
	}
	if c.clusterMap, err = r.Change(ctx, addition); err == nil {
		err = c.install(dir, pki.Node, node)
	}
	if err != nil {
		return fmt.Errorf("%w\nRun it again with --name %s --address %s to finish", err, node.Name, node.Address)
	}
	if err := os.Remove(note); err != nil {
		return err
	}
	return r.changeAddresses(ctx, func(addresses []string) []string {
		// A profile that names no node is behind a load balancer.
		if !slices.ContainsFunc(m.Nodes, func(n *pb.NodeInfo) bool { return slices.Contains(addresses, n.Address) }) {
			return addresses
		}
		return append(without(addresses, node.Address), node.Address)
	})
}

// addingSuffix marks a file that stands in for a machine's folder, from before the map has the machine until the folder is written.
const addingSuffix = ".adding"

// HalfAdded reports whether an earlier AddNode or AddAnchors was cut short before it had written this machine's folder in dir.
func HalfAdded(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name+addingSuffix))
	return err == nil && MustBeFree(filepath.Join(dir, name)) == nil
}

// RemoveAnchors takes anchors out of the map, and has it remember their names, and the ceiling of the IDs that they knew of.
func (r *Resizer) RemoveAnchors(ctx context.Context, names []string) error {
	survey, err := manage.Resume(ctx, r.pool, new(pb.Resume))
	if err != nil {
		return err
	}
	values := append(topology.RemovedAnchors(names), pb.IDCeilingValue(survey.GetIdCeilingMs()))
	_, err = r.Change(ctx, &pb.MapChange{RemoveAnchors: names, Values: values})
	return err
}

// Forget takes a removed node's address out of the profile, unless it has no other.
func (r *Resizer) Forget(ctx context.Context, address string) error {
	return r.changeAddresses(ctx, func(addresses []string) []string { return without(addresses, address) })
}

func without(addresses []string, address string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return a == address })
}

func (r *Resizer) changeAddresses(ctx context.Context, change func([]string) []string) error {
	if r.profile.Path == "" {
		return nil // There is no file to change.
	}
	return r.withLatestProfile(ctx, func(p *profile.Profile) error {
		addresses := change(p.Addresses)
		if len(addresses) == 0 || slices.Equal(addresses, p.Addresses) {
			return nil
		}
		p.Addresses = addresses
		return writeFile(r.path, p.Marshal())
	})
}

// withLatestProfile reads the profile afresh, since its certificate and key may have been replaced while the command waited.
// They stay until use has returned.
func (r *Resizer) withLatestProfile(ctx context.Context, use func(*profile.Profile) error) error {
	if r.profile.Credentials.Identity.FirstAdmin() {
		lock, err := lockRotation(r.profile)
		for errors.Is(err, host.ErrLocked) && host.Sleep(ctx, host.Real, 50*time.Millisecond) {
			lock, err = lockRotation(r.profile)
		}
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	p, err := profile.Inspect(r.path)
	if err != nil {
		return err
	}
	return use(p)
}

func (r *Resizer) newCluster(m *pb.ClusterMap) (newCluster, error) {
	issuer, err := r.profile.Issuer()
	return newCluster{issuer: issuer, clusterMap: m}, err
}

func findRootKeys(dir string, m *pb.ClusterMap, path string) (seal.RootKeys, error) {
	if path != "" {
		return profile.ParseSecret(path, folder.ParseRootKeys)
	}
	for _, n := range m.Nodes {
		if keys, err := profile.ParseSecret(filepath.Join(dir, n.Name, folder.RootKeysFile), folder.ParseRootKeys); !errors.Is(err, fs.ErrNotExist) {
			return keys, err
		}
	}
	return nil, fmt.Errorf("%s has no node's folder to take the root keys from: give --root-keys, with a copy of any node's %s", dir, folder.RootKeysFile)
}

// checkRootKeys refuses keys from before the root key was changed, with which the node would halt at its first replica.
func (r *Resizer) checkRootKeys(ctx context.Context, keys seal.RootKeys) error {
	if r.root == "" { // A status is costly, so it is asked for once.
		status, err := manage.ClusterStatus(ctx, r.pool)
		if err != nil {
			return err
		}
		r.root = strings.Clone(status.GetKeyring().GetRoot())
	}
	if r.root != "" && keys.Named(r.root) == nil {
		return fmt.Errorf("the cluster uses the root key %s, which those at hand lack: give --root-keys, with a copy of a running node's %s", r.root, folder.RootKeysFile)
	}
	return nil
}

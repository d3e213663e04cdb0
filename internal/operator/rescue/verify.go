package rescue

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Load reads a backup's manifest.
func Load(dir backup.Place) (*pb.Backup, error) {
	var b *pb.Backup
	r, err := backup.Open(dir, backup.Manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a finished backup: it has no %s, and no archive either", dir, backup.Manifest)
	}
	if err == nil {
		b, err = r.ReadManifest()
		err = errors.Join(err, r.Close())
	}
	if err == nil && (len(b.Parts) == 0 || b.Map.GetSettings() == nil || len(b.Map.Shards) == 0 ||
		slices.ContainsFunc(b.Parts, func(p *pb.Part) bool { return p.Shard == nil || p.Log == nil })) {
		err = backup.ErrDamaged
	}
	if err != nil {
		return nil, fmt.Errorf("the manifest of %s: %w", dir, err)
	}
	return b, nil
}

// Census is what a part holds. Only a replica can decide the entries after its source's last checkpoint.
type Census struct {
	store.Census
	// LoggedCommits is the most versions that those entries can make, and LoggedObjects the objects that only they name.
	LoggedCommits, LoggedObjects int
	// Seed is the part's digest as the seed of a new epoch. Only a Source sets it.
	Seed []byte
	// Unproven are the IDs that a salvage's unproven entries would decide.
	Unproven []Request

	loggedKeyrings []*pb.Keyring // Those entries install these.
	// Those entries split off these children, each from the hash given, and end the splits of these.
	loggedSplits map[uint32]uint64
	endedSplits  []uint32
	endedAt      map[uint32]uint64 // This is the first of those entries that ends each child's split.
	// lastOfObject is the last of those entries, before any of Unproven, that has a request about an object, and so may decide an ID.
	lastOfObject uint64
	// expected has what each logged commit expects, until they have been counted.
	expected []objectVersion
	// unprovenFrom is the first entry that may never have committed, or 0.
	unprovenFrom uint64
	// provenUpTo is the last of the log's entries before the first of Unproven, if there is one. UnprovenHeads are the objects that those commit to.
	provenUpTo    store.Point
	unprovenHeads []string
	// firstTerm is that of entry 1, if the log has it.
	firstTerm uint64
	// thinner knows which of an archive's contents the cluster had dropped. It may be nil.
	thinner *store.Thinner
	// reportedRootKeys stand in for the keyrings of a part that a node has fetched.
	reportedRootKeys []string
	// onlyOwnRange is set for an archive's part, which unlike a parent's store has no rows of a child's range.
	onlyOwnRange bool
}

// Dropped is the size of the part's contents that ThinSeeds would leave out.
func (c *Census) Dropped() int64 {
	if c.thinner == nil {
		return 0
	}
	return c.thinner.Bytes
}

// Request is a commit of an object, or the resolving of an ID.
type Request struct {
	Object string   `json:"object"`
	ID     proof.ID `json:"id"`
}

type objectVersion struct {
	object  string
	version proof.Version
}

func (c *Census) countLogged(e *pb.Transfer_Entry) error {
	requests, err := replica.RequestsIn(e)
	ofObject := false
	for _, logged := range requests {
		request := new(pb.Request)
		if request.UnmarshalVTUnsafe(logged.Data) != nil {
			return fmt.Errorf("entry %d is malformed", e.Index)
		}
		if keyring := request.GetInstallKeys(); keyring != nil {
			c.loggedKeyrings = append(c.loggedKeyrings, keyring.CloneVT())
		}
		c.noteSplit(request, e.Index)
		ofObject = ofObject || request.Object != ""
		if id, ok := store.IDIn(request); ok && c.unprovenFrom != 0 && e.Index >= c.unprovenFrom {
			c.Unproven = append(c.Unproven, Request{strings.Clone(request.Object), id})
			if request.GetCommit() != nil {
				c.unprovenHeads = append(c.unprovenHeads, strings.Clone(request.Object))
			}
		}
		if commit := request.GetCommit(); commit != nil {
			c.expected = append(c.expected, objectVersion{strings.Clone(request.Object), proof.Version(commit.Expected.GetVersion())})
		}
	}
	if e.Index == 1 {
		c.firstTerm = e.Term
	}
	if len(c.Unproven) > 0 {
		return err
	}
	c.provenUpTo = store.Point{Index: e.Index, Term: e.Term}
	if ofObject {
		c.lastOfObject = e.Index
	}
	return err
}

func newCensus() Census {
	return Census{loggedSplits: map[uint32]uint64{}, endedAt: map[uint32]uint64{}}
}

func (c *Census) noteSplit(request *pb.Request, index uint64) {
	if split := request.GetSplit(); split.GetDone() {
		c.endedSplits = append(c.endedSplits, split.Child)
		c.endedAt[split.Child] = cmp.Or(c.endedAt[split.Child], index)
	} else if split.GetFirst() != 0 {
		c.loggedSplits[split.Child] = split.First
	}
}

// lastSplitEnd returns the last of the logged entries that end a split, or 0.
func (c *Census) lastSplitEnd() (last uint64) {
	for _, index := range c.endedAt {
		last = max(last, index)
	}
	return last
}

// countCommits counts a version once, however many retries and rivals the log has for it, and not at all if it is stored.
func (c *Census) countCommits() {
	counted, added := map[objectVersion]bool{}, map[string]bool{}
	for _, follows := range c.expected {
		if stored := c.VersionOf(follows.object); follows.version >= stored {
			if counted[follows] = true; stored == 0 {
				added[follows.object] = true
			}
		}
	}
	c.LoggedCommits, c.LoggedObjects = len(counted), len(added)
}

// Verify reads all of a part. It checks the file against the manifest, every chain up to its head,
// and all contents against their receipts. It needs no key and no cluster.
func Verify(dir backup.Place, part *pb.Part) (Census, error) { return verify(dir, part, func() {}) }

func verify(dir backup.Place, part *pb.Part, progress func()) (Census, error) {
	return verifyFrames(nil, dir, part, func(*pb.Part, *pb.Transfer) error { progress(); return nil }, nil)
}

// verifyFrames reads ahead on other goroutines, unless the runtime is nil.
// ReadBack, unless it is nil, returns the contents that the visitor has had so far. The file is then read only once.
func verifyFrames(rt host.Runtime, dir backup.Place, part *pb.Part, visit Visitor, readBack func() (store.Rows, error)) (census Census, err error) {
	name := backup.PartName(part.GetShard().GetId())
	census = newCensus()
	if count := part.Unproven(); count > 0 {
		census.unprovenFrom = part.Log.GetLastIndex() - count + 1
	}
	defer func() {
		if census.VersionOf, census.expected = nil, nil; err != nil {
			err = fmt.Errorf("%s in %s: %w", name, dir, err)
		}
	}()
	if len(part.Cluster) != len(pki.ClusterID{}) {
		return census, backup.ErrDamaged
	}
	digest := sha256.New()
	whole, err := openRows(rt, dir, part, digest)
	if err != nil {
		return census, err
	}
	defer whole.close()
	whole.entry, whole.visit = census.countLogged, visit
	var records, contents store.Rows
	if readBack != nil {
		if records, contents, err = whole.pastContents(readBack); err != nil {
			return census, err
		}
	} else { // A second reader hurries past the contents, to the records. The first hashes the file while those are compared.
		ahead, err := openRows(rt, dir, part, io.Discard)
		if err != nil {
			return census, err
		}
		defer ahead.close()
		ahead.visit = func(header *pb.Part, _ *pb.Transfer) error { return visit(header, new(pb.Transfer)) }
		records, contents = ahead.next, whole.next
	}
	var decoder pb.RequestDecoder
	census.Census, err = store.Check(records, contents, func(receipt *proof.Statement, encoded []byte) bool {
		request, err := decoder.Decode(encoded)
		return err == nil && request.GetCommit() != nil && proof.Binding(pki.ClusterID(part.Cluster), receipt.Object, request.GetCommit()) == receipt.Binding
	})
	if err == nil {
		err = whole.finish()
	}
	if err != nil {
		return census, err
	}
	if !bytes.Equal(digest.Sum(nil), part.Sha256) || whole.index != part.Log.GetLastIndex() {
		return census, errors.New("it is not the file that the manifest names")
	}
	census.countCommits()
	return census, visit(whole.header, whole.frame)
}

// holdsRetiredKeys reports whether a row is one of the values that grow with the years. No census needs them.
func holdsRetiredKeys(row *pb.Transfer_Row) bool {
	return len(row.Key) > 0 && !store.IsOfObject(row) && ledger.IsRetiredKeys(string(row.Key[1:]))
}

// Seed puts a part where a node's replica of a shard looks for one. The node may be running.
func Seed(from backup.Place, part *pb.Part, log backup.Place, shard uint32) error {
	if part.NeedsNewEpoch() && shard == part.Shard.Id {
		return fmt.Errorf("shard %d: %w", shard, backup.ErrRemade)
	}
	r, header, err := backup.OpenPart(from, backup.PartName(part.Shard.Id))
	if err != nil {
		return err
	}
	defer r.Close()
	_, err = backup.SavePart(log, backup.SeedName(shard), header, func(frame *pb.Transfer) error {
		if shard == part.Shard.Id {
			return r.Read(frame)
		}
		return readForNewEpoch(r, frame)
	})
	return err
}

// readForNewEpoch reads a frame of a part that another shard goes on from.
func readForNewEpoch(r *backup.Reader, frame *pb.Transfer) error {
	err := r.Read(frame)
	store.Disinherit(frame.Rows, math.MaxUint32)
	return err
}

// copyPart returns the copy's first frame, with its file's hash and size. The copy has the given contents, by their keys, in place of placeholders.
func copyPart(from backup.Place, part *pb.Part, to backup.Place, name string, contents map[string][]byte) (*pb.Part, error) {
	r, header, err := backup.OpenPart(from, backup.PartName(part.Shard.Id))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	read := func(frame *pb.Transfer) error { return r.Read(frame) }
	if len(contents) > 0 {
		read = filling(read, contents)
	}
	return backup.SavePart(to, name, header, read)
}

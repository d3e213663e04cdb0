package rescue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// ErrNotInBackup means that a backup lacks the contents of a version.
var ErrNotInBackup = errors.New("the backup lacks that version")

// Extracted is one version of an object, from a backup.
type Extracted struct {
	Version  proof.Version
	Contents []byte
}

// Extract opens the contents of a version in a backup, or those of the object's head there if the version is 0. It needs no cluster.
//
// A store has only the requests that committed, so it does without the receipt, which a salvage may have lost.
// The entries after the store are decided as a replica would.
func Extract(ctx context.Context, from Source, object string, version proof.Version, roots seal.RootKeys, progress func()) (Extracted, error) {
	b, err := from.Load()
	if err != nil {
		return Extracted{}, err
	}
	if a, ok := from.(*Archive); ok {
		from = &Archive{Base: a.Base, KeepsHistory: true}
	}
	at := proof.Locate(object)
	i := slices.IndexFunc(b.Parts, func(p *pb.Part) bool { return p.Shard.First <= at && at <= p.Shard.Last })
	if i < 0 {
		return Extracted{}, fmt.Errorf("%w: it is not of the shard that has %q", ErrNotInBackup, object)
	}
	x := &extraction{source: from, part: b.Parts[i], object: object, version: version, progress: progress}
	return x.run(ctx, roots)
}

type extraction struct {
	source   Source
	part     *pb.Part
	object   string
	version  proof.Version
	progress func()

	decoder pb.RequestDecoder
	// request is the last one so far that made the wanted version, or any version if the head is wanted.
	request []byte
	index   uint64
	made    proof.Version
}

func (x *extraction) run(ctx context.Context, roots seal.RootKeys) (Extracted, error) {
	entries, objects, err := x.readEntries(ctx)
	if err != nil {
		return Extracted{}, err
	}
	excerpt, err := store.NewExcerpt(objects)
	if err != nil {
		return Extracted{}, err
	}
	s := excerpt.Store()
	defer s.Close()
	frames := func(visit func(*pb.Transfer) error) error { return x.eachFrame(ctx, visit) }
	l, err := logEnd{entries, objects}.replay(excerpt, x.part, frames, roots, x.offer)
	if err != nil {
		return Extracted{}, err
	}
	o, err := s.Object(x.object)
	if err != nil {
		return Extracted{}, err
	}
	doubts, err := s.Doubts()
	if err != nil {
		return Extracted{}, err
	}
	if x.version == 0 && doubts.Cover(x.object, &o) {
		return Extracted{}, fmt.Errorf("%w: a salvage or a restore can't vouch for the head of %q, so version %d may not be its last. Name a --version, or try an earlier backup",
			ErrNotInBackup, x.object, o.Head.Version)
	}
	return x.open(s, l, o.Head.Version)
}

func (x *extraction) eachFrame(ctx context.Context, visit func(*pb.Transfer) error) error {
	return x.source.frames(ctx, x.part, func(_ *pb.Part, frame *pb.Transfer) error {
		x.progress()
		return visit(frame)
	})
}

// readEntries also returns the objects whose requests bear on the wanted one: itself, and any whose evidence may have halted the shard.
func (x *extraction) readEntries(ctx context.Context) (entries []*pb.Transfer_Entry, objects map[string]bool, err error) {
	objects = map[string]bool{x.object: true}
	if x.part.Log.LastIndex == x.part.Log.StoreIndex {
		return nil, objects, nil
	}
	err = x.eachFrame(ctx, func(frame *pb.Transfer) error {
		entries = append(entries, frame.Entries...)
		return nil
	})
	for _, e := range entries {
		eachRequest(e, func(request *pb.Request) {
			if request.GetEvidence() != nil {
				objects[strings.Clone(request.Object)] = true
			}
		})
	}
	return entries, objects, err
}

// offer takes a request that has committed. A hole may have that of a version which was given up, and whose number a later entry has used again.
func (x *extraction) offer(index uint64, encoded []byte) {
	if string(pb.ObjectIn(encoded)) != x.object {
		return
	}
	request, err := x.decoder.Decode(encoded)
	made := proof.Version(request.GetCommit().GetExpected().GetVersion() + 1)
	if later := index > x.index || index == x.index && made > x.made; err == nil && later && made == cmp.Or(x.version, made) {
		x.request, x.index, x.made = bytes.Clone(encoded), index, made
	}
}

func (x *extraction) open(s *store.Store, l *ledger.Ledger, head proof.Version) (Extracted, error) {
	version := cmp.Or(x.version, head)
	switch {
	case head == 0:
		return Extracted{}, fmt.Errorf("%w: %q has no version in it", ErrNotInBackup, x.object)
	case version > head:
		return Extracted{}, fmt.Errorf("%w: it ends at version %d of %q", ErrNotInBackup, head, x.object)
	}
	record, err := s.ByVersion(x.object, version)
	if err != nil {
		return Extracted{}, err
	}
	request, err := x.decoder.Decode(x.request)
	if err != nil {
		return Extracted{}, err
	} else if version != x.made || !record.MayBeMadeBy(x.index, request.GetCommit()) {
		return Extracted{}, fmt.Errorf("%w: the contents of version %d of %q were damaged, or a retention had dropped them. Try an earlier backup", ErrNotInBackup, version, x.object)
	} else if seal.IsDeletion(request.GetCommit()) {
		return Extracted{}, fmt.Errorf("%w: version %d of %q is a deletion, which has no contents", ErrNotInBackup, version, x.object)
	}
	contents, err := l.OpenContents(x.object, request.GetCommit())
	return Extracted{version, contents}, err
}

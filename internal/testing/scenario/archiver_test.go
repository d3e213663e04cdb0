package scenario

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/memstore"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

var followerID = pki.Identity{Role: pki.Archiver, Name: "archiver"}

// shortLag is more than a follower needs to archive a commit.
const shortLag = 2 * time.Second

// vault is an archive, and the way there.
type vault struct {
	cluster *cluster
	store   backup.Store
	objects.Conditions
}

func (c *cluster) newVault() *vault { return &vault{cluster: c, store: memstore.New()} }

// archiver is a process that follows.
type archiver struct {
	*archive.Follower
	*machine.Process
	log strings.Builder
	err error // It has ended with this.
}

func (v *vault) follow(config archive.Config) *archiver {
	a, c := new(archiver), v.cluster
	a.Process = c.NewMachine("archiver").Start(followerID, func(p *machine.Process) {
		config.Runtime, config.Verifier, config.Store = p, proof.NewVerifier(c.issuer.CA), objects.Unreliable(p, v.store, &v.Conditions)
		config.Pool, config.Logger = link.New(p, p, []string{"a", "b", "c"}, config.Verifier), slog.New(slog.NewTextHandler(&a.log, nil))
		defer config.Pool.Close()
		a.Follower = archive.NewFollower(config)
		a.err = a.Run(p.Context())
	})
	c.RunFor(shortLag)
	return a
}

var keepAll = archive.Config{Keep: 1000 * time.Hour}

// smallPages gives a few commits the read-ahead and the annexes of many.
var smallPages = archive.Config{Keep: keepAll.Keep, PageBytes: 1 << 10}

func (v *vault) names() (names []string) {
	for object, err := range v.store.List(context.Background(), "", "") {
		must.Do(err)
		names = append(names, object.Name)
	}
	return names
}

func (v *vault) annexes(base string) []string {
	return slices.DeleteFunc(v.names(), func(name string) bool { return !strings.Contains(name, base) || !strings.Contains(name, ".") })
}

func (v *vault) bases() string {
	names := v.names()
	for i := range names {
		names[i] = strings.NewReplacer("epoch-000000000", "", "base-00000", "").Replace(path.Dir(path.Dir(names[i])))
	}
	return strings.Join(slices.Compact(names), " ")
}

func (v *vault) object(name string) []byte {
	return must.Get(io.ReadAll(must.Get(v.store.Open(context.Background(), name))))
}

func (v *vault) decompressed(name string) []byte {
	data, body := v.object(name), 0
	if !strings.Contains(name, ".") {
		body = bytes.IndexByte(data, '\n') + 1
		body += 4 + int(binary.BigEndian.Uint32(data[body:]))
	}
	return append(data[:body:body], must.Get(s2.Decode(nil, data[body:]))...)
}

// replace deletes the object if data is nil.
func (v *vault) replace(name string, data []byte) {
	if must.Do(v.store.Delete(context.Background(), name)); data != nil {
		must.Do(blob.Put(context.Background(), v.store, name, data))
	}
}

// unpacked is all that a base holds.
type unpacked struct {
	*archive.Base
	store  backup.Store
	rows   [][]*pb.Transfer_Row
	access [][]byte
}

// readAt reads the archive up to a segment, or to its end if that is empty.
func (v *vault) readAt(name string) (u unpacked, err error) {
	v.cluster.NewMachine("desk").Do(adminID, patience, func(p *machine.Process) {
		if name == "" {
			u.Base, err = archive.Open(p.Context(), p, v.store, v.cluster.issuer.CA)
		} else {
			u.Base, err = archive.OpenAt(p.Context(), p, v.store, v.cluster.issuer.CA, name)
		}
		if err != nil {
			return
		}
		u.store, u.rows = v.store, make([][]*pb.Transfer_Row, len(u.Backup.Parts))
		err = u.Read(p.Context(), archive.Sink{
			Rows:   func(i int, rows []*pb.Transfer_Row) error { u.rows[i] = append(u.rows[i], rows...); return nil },
			Access: func(changes [][]byte) error { u.access = append(u.access, changes...); return nil },
		})
	})
	return u, err
}

func (v *vault) read() unpacked { return must.Get(v.readAt("")) }

func (u unpacked) wholeUntil() time.Duration {
	return time.UnixMilli(u.Backup.TakenMs).Sub(machine.Epoch)
}

// restoreFrom replaces every machine.
func (c *cluster) restoreFrom(u unpacked) (censuses []rescue.Census) {
	d := c.newDesk()
	d.Do(adminID, patience, func(p *machine.Process) {
		source := &rescue.Archive{Base: must.Get(archive.OpenAt(p.Context(), p, u.store, c.issuer.CA, u.Name))}
		censuses = must.Get(rescue.Pass{Runtime: p, Parts: source.Backup.Parts}.WriteSeeds(p.Context(), source, p.Dir(d.disk)))
	})
	c.switchTo(c.writeFoldersWith(d, u.Backup, u.access, func(access *rescue.Access) { access.Proven = true }))
	return censuses
}

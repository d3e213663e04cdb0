package rescue

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A backup has the access log up to the change that its map names, with that change's hash. So the manifest vouches for the file.

// AccessFile is the name of that file. A backup whose map names no change has none.
const AccessFile = "access"

// saveAccess takes the changes from whichever nodes have them, and needs no control group. A salvage keeps as many as it can get.
func (a *Admin) saveAccess(ctx context.Context, dir backup.Place, v view, salvage bool) error {
	goal := v.Map.Access.GetNumber()
	if goal == 0 {
		return nil
	}
	return dir.Write(AccessFile, func(file io.Writer) error {
		var state *pb.AccessState
		_, err := io.WriteString(file, register.Heading)
		for looks := 0; err == nil && state.GetNumber() < goal; looks++ {
			if salvage && looks == silentLooks {
				a.Progress(fmt.Sprintf("no node has the access log beyond change %d, of %d", state.GetNumber(), goal))
				return nil
			}
			if looks > 0 {
				err = a.pause(ctx, fmt.Sprintf("a node that has change %d of the access log", state.GetNumber()+1))
			}
			for _, node := range v.Map.Nodes {
				if err == nil && state.GetNumber() < goal && pb.ByID(v.Nodes, node.Id).GetClockMs() != 0 {
					a.fetchAccess(ctx, node, &state, goal, func(changes [][]byte) bool {
						err = writeChanges(file, changes)
						return err == nil
					})
				}
			}
		}
		return err
	})
}

// fetchAccess passes on the changes that a node has after a state, up to a number, and moves the state on. It stops at the node's first failure.
func (a *Admin) fetchAccess(ctx context.Context, node *pb.NodeInfo, state **pb.AccessState, goal uint64, take func([][]byte) bool) {
	p, err := a.dial(ctx, node, pb.Hello_REQUESTS)
	if err != nil {
		return
	}
	defer p.close()
	for (*state).GetNumber() < goal {
		call := &pb.AccessCall_Changes{After: (*state).GetNumber(), AsKnown: true}
		p.Send(&pb.Request{Tag: 1, Call: &pb.Request_Access{Access: &pb.AccessCall{Call: &pb.AccessCall_Changes_{Changes: call}}}})
		reply := new(pb.Reply)
		for reply.Tag == 0 { // Notices may come first.
			if reply.Reset(); p.receive(reply) != nil || link.StatusError(reply) != nil {
				return
			}
		}
		var sound [][]byte
		for _, encoded := range reply.Access.GetChanges() {
			if _, next, err := register.Follow(*state, encoded); err == nil && next.Number <= goal {
				sound, *state = append(sound, encoded), next
			}
		}
		if len(sound) == 0 || !take(sound) {
			return
		}
		a.Progress(fmt.Sprintf("the access log: %d of %d changes", (*state).Number, goal))
	}
}

// ErrAccessShort means that a backup lacks changes of access that its cluster had. A restore then needs them from elsewhere, or a confirmation.
var ErrAccessShort = errors.New("its access log is incomplete")

// readAccess visits the sound changes of a backup's access log. It fails with ErrAccessShort unless those are all.
func readAccess(dir backup.Place, b *pb.Backup, visit func(encoded []byte)) error {
	goal, reached := b.Map.Access, (*pb.AccessState)(nil)
	if goal.GetNumber() == 0 {
		return nil
	}
	f, err := dir.Read(AccessFile)
	if err == nil {
		defer f.Close()
		err = register.ReadStream(f, func(_ *pb.AccessChange, encoded []byte, state *pb.AccessState) {
			reached = state
			visit(encoded)
		})
	}
	switch {
	case err != nil && !errors.Is(err, register.ErrDamaged) && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s in %s: %w", AccessFile, dir, err)
	case reached.GetNumber() < goal.Number:
		return fmt.Errorf("%s: %w: the file %q has %d of %d changes intact", dir, ErrAccessShort, AccessFile, reached.GetNumber(), goal.Number)
	case err != nil || !bytes.Equal(reached.Hash, goal.Hash):
		return fmt.Errorf("%s in %s: it is not the file that the manifest names", AccessFile, dir)
	}
	return nil
}

// soundAccess returns as much of a backup's access log as is sound.
func soundAccess(dir backup.Place, b *pb.Backup) (changes [][]byte, err error) {
	if err = readAccess(dir, b, func(encoded []byte) { changes = append(changes, encoded) }); errors.Is(err, ErrAccessShort) {
		err = nil
	}
	return changes, err
}

// shared returns how many changes two logs have in common.
func shared(one, other [][]byte) (count int) {
	for count < min(len(one), len(other)) && bytes.Equal(one[count], other[count]) {
		count++
	}
	return count
}

// combineAccess writes the newer backup's access log, or the older one's if that has more of the same.
func combineAccess(to backup.Place, newer, older loaded) error {
	changes, err := soundAccess(newer.dir, newer.Backup)
	if err != nil || newer.Map.Access == nil {
		return err
	}
	if other, _ := soundAccess(older.dir, older.Backup); shared(changes, other) == len(changes) && uint64(len(other)) <= newer.Map.Access.Number {
		changes = other
	}
	return to.Write(AccessFile, func(file io.Writer) error {
		_, err := io.WriteString(file, register.Heading)
		return errors.Join(err, writeChanges(file, changes))
	})
}

func writeChanges(file io.Writer, changes [][]byte) error {
	var frames []byte
	for _, encoded := range changes {
		frames = register.AppendFrame(frames, encoded)
	}
	_, err := file.Write(frames)
	return err
}

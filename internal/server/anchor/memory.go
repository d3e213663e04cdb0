package anchor

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Memory is where a life outlasts its process, but not a reboot. No snapshot of a disk takes it back.
type Memory struct {
	// Dir must be in the machine's memory, and no other process may be using it.
	Dir host.Dir
	// Location names Dir to later processes, which may be given another. It is empty if they can't be.
	Location string
	// Remake, if it is not nil, makes Dir again after something has deleted it, as systemd-logind does at a logout.
	Remake func() error
	// Uptime is the time since the machine booted.
	Uptime func() time.Duration
	// Expiry ends a life that has had no process for so long, unless it is 0. A cluster that has been stopped then stays so.
	Expiry time.Duration
}

// MemoryExpiry is the usual Memory.Expiry.
const MemoryExpiry = time.Minute

const (
	// lifeFile has the format of a file of records. There is only one, since any state but the newest would be a rollback.
	lifeFile = "life"
	// aliveFile has the uptime at which a process last ran.
	aliveFile = "alive"
)

// memory is the open files of a Memory. Its methods do nothing on nil.
//
// Invariant: if lifeFile is intact, it holds all that its life has told anyone.
type memory struct {
	*Memory
	log         *slog.Logger
	life, alive host.File // The first is nil after a failed write.
	failure     error     // This stops the anchor: the copy can be neither written nor removed.
}

// openMemory also returns the state that an earlier process has left, or nil. An anchor goes without a memory that it can't use.
func openMemory(c *Memory, log *slog.Logger) (*memory, *pb.AnchorState, error) {
	if c == nil {
		return nil, nil, nil
	}
	m := &memory{Memory: c, log: log}
	remembered := m.read()
	openLife := c.Dir.Create
	if remembered != nil {
		openLife = c.Dir.Open
	}
	if err := m.open(openLife); err != nil {
		defer m.close()
		return nil, remembered, m.giveUp(err)
	}
	return m, remembered, nil
}

func (m *memory) open(openLife func(string) (host.File, error)) error {
	life, err := openLife(lifeFile)
	if err != nil {
		return err
	}
	m.life = life
	alive, err := m.Dir.Create(aliveFile)
	if err != nil {
		return err
	}
	m.alive = alive
	return m.stamp()
}

func (m *memory) read() *pb.AnchorState {
	stamp, _ := host.ReadFile(m.Dir, aliveFile) // Whatever can't be read is forgotten.
	data, _ := host.ReadFile(m.Dir, lifeFile)
	state, err := decodeState(data)
	if err != nil || state == nil {
		return nil
	}
	if m.Expiry != 0 && (len(stamp) != 8 || (m.Uptime()-time.Duration(binary.BigEndian.Uint64(stamp))).Abs() > m.Expiry) {
		m.log.Warn("this anchor has been stopped for too long to go on with what it remembers", "limit", m.Expiry)
		return nil
	}
	return state
}

func (m *memory) works() bool { return m != nil && m.life != nil }

// store comes before the write to the disk, and so before any answer.
func (m *memory) store(state *pb.AnchorState) error {
	if m == nil {
		return nil
	} else if !m.works() {
		return m.failure
	}
	if _, err := m.life.WriteAt(encodeState(state), 0); err != nil {
		return m.giveUp(err)
	}
	return nil
}

// giveUp removes the copy, which would fall behind. The anchor must stop if it can't.
func (m *memory) giveUp(cause error) error {
	m.log.Warn("cannot keep a copy in memory, so this anchor will be cold after a restart", "dir", m.Dir.String(), "error", cause)
	if m.life != nil {
		_ = m.life.Close()
		m.life = nil
	}
	if err := m.Dir.Remove(lifeFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot write or remove the copy in memory: %w", errors.Join(cause, err))
	}
	return nil
}

func (m *memory) stamp() error {
	if m.Expiry == 0 {
		return nil
	}
	_, err := m.alive.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(m.Uptime())), 0)
	return err
}

// keepMemory notes that a process runs, and writes the files again if they are deleted, until the anchor stops.
// Only this goroutine uses the alive file meanwhile.
func (s *server) keepMemory() {
	for m := s.memory; m != nil && (m.Expiry != 0 || m.Remake != nil) && s.ctx.Err() == nil; {
		host.Sleep(s.ctx, s.Runtime, MemoryExpiry/60)
		if m.Remake != nil && m.deleted() && !s.do(func() { s.unsaved = m.remake() || s.unsaved }) {
			return
		}
		_ = m.stamp() // A failure can only end the life early.
	}
}

func (m *memory) deleted() bool {
	names, err := m.Dir.List()
	return errors.Is(err, fs.ErrNotExist) || err == nil && (!slices.Contains(names, lifeFile) || !slices.Contains(names, aliveFile))
}

// remake makes the files anew, and reports whether the state must be stored in them. A memory that has failed stays so.
func (m *memory) remake() bool {
	if !m.works() {
		return false
	}
	m.close()
	err := m.Remake()
	if err == nil {
		err = m.open(m.Dir.Create)
	}
	if err != nil {
		m.failure = m.giveUp(err)
	}
	return true
}

func (m *memory) close() {
	if m == nil {
		return
	}
	for _, f := range []host.File{m.life, m.alive} {
		if f != nil {
			_ = f.Close()
		}
	}
}

// noteMemories adds locations to those that the state names. A life saves its state before it answers anyone.
func (s *server) noteMemories(locations ...string) {
	for _, location := range locations {
		if location != "" && !slices.Contains(s.state.Memories, location) {
			s.state.Memories = append(s.state.Memories, location)
		}
	}
}

// endOtherMemories deletes what earlier lives on this disk have left in other memory directories. Such a life is not over:
// it would go on if the anchor got that directory again, on an older disk. The ranks allow for that after a fill, but a word does not.
func (s *server) endOtherMemories() (failure error) {
	s.state.Memories = slices.DeleteFunc(s.state.Memories, func(location string) bool {
		if location == s.Memory.location() {
			return false
		}
		err := s.EndMemory(location)
		failure, s.unsaved = cmp.Or(failure, err), s.unsaved || err == nil
		return err == nil
	})
	return failure
}

func (m *Memory) location() string {
	if m == nil {
		return ""
	}
	return m.Location
}

package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// ErrCorrupt means that the store's files are damaged, and the replica must get its state from a peer.
var ErrCorrupt = pebblefs.ErrCorrupt

// ErrClosed is the answer of a store that has been closed.
var ErrClosed = errors.New("the state store is closed")

var errFormat = errors.New("unknown format")

func corrupt(what string) error { return fmt.Errorf("%w: %s", ErrCorrupt, what) }

// classify tells damage from trouble with the machine, such as a full disk, which is no reason to give up a store.
func classify(err error) error {
	var errno syscall.Errno
	if err == nil || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrClosed) || errors.Is(err, errFormat) ||
		errors.As(err, &errno) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// IsDamage reports whether a read failed on damaged files, or on a bad sector.
func IsDamage(err error) bool {
	return errors.Is(classify(err), ErrCorrupt) || host.Damaged(err)
}

// Config says where a store lives.
type Config struct {
	FS      vfs.FS
	Dir     string
	Shard   uint32
	Cache   *pebble.Cache
	Files   *pebble.FileCache
	Tune    func(*pebble.Options) // This may be nil.
	Logger  *slog.Logger
	Log     *wal.Pins            // This may be nil if the store takes no checkpoint.
	Bulk    int                  // Above this many bytes, a checkpoint gives the records a file of their own.
	Objects int                  // At most this many objects stay in memory. 0 means the default.
	Elapsed func() time.Duration // This reads the monotonic clock.
	// Rest holds a compaction back after a step of some length. It may be nil.
	Rest func(busy time.Duration)
	// Authentic returns the parts of a value that authenticated encryption vouches for. It may be nil.
	Authentic func(name string, data []byte) [][]byte
	// KeepReplaced is told when a store has been kept for the shards that were split off. It must pin the segments.
	KeepReplaced func()
	// Opened is given the directory of each store that has been opened for writing. It may be nil.
	Opened func(dir string)
	// Uncompacted is for a store whose compactions have met damage. It makes none, and takes checkpoints until its tables are too many.
	Uncompacted bool
}

// db is Pebble without a log of its own: what is written is durable once flush returns.
type db struct {
	mu     sync.RWMutex // Every use of pebble holds this for reading.
	pebble *pebble.DB   // This is nil once the database is closed.
	// following is held for reading by every use but a look-up, since it may follow a pointer into the log. It is taken before mu.
	following sync.RWMutex
	// dropMu is held by whoever drops or mends rows. It is taken before any other lock of the store.
	dropMu      sync.Mutex
	compactions compactions

	options *pebble.Options
	dir     string
	bulk    int // See Config.Bulk.
	sparing *pebblefs.Sparing
	refund  cacheRefund

	snapshots sync.Map // The keys are the open snapshots.

	tables tableTotals
	ranges atomic.Pointer[tableRanges]

	// These belong to whoever writes:
	unflushed int             // This many bytes were written since the last flush began.
	flushing  <-chan struct{} // This is closed when that flush is done. It is nil before the first.

	failOnce sync.Once
	failed   chan struct{} // This is closed after a flush or a compaction has failed.
	failure  error         // This says why it failed.
	// sound is cancelled just after failed is closed.
	sound  context.Context
	cancel context.CancelFunc
}

func openDB(c Config) (*db, error) {
	files := pebblefs.Guarded(c.FS)
	names, err := files.List(c.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, classify(err)
	}
	d := &db{failed: make(chan struct{}), compactions: compactions{rest: c.Rest, elapsed: c.Elapsed}, sparing: pebblefs.HoldAll(files, names)}
	d.sound, d.cancel = context.WithCancel(context.Background())
	options := &pebble.Options{
		FS: pacedFS{pebblefs.Buffered(d.sparing), &d.compactions}, Cache: c.Cache, FileCache: c.Files, Logger: pebbleLogger{c.Logger}, DisableWAL: true,
		FormatMajorVersion: pebblefs.FormatVersion,
		EventListener: &pebble.EventListener{
			BackgroundError: d.fail,
			DataCorruption:  func(pebble.DataCorruptionInfo) {}, // Whoever was reading gets the error.
		},
		// Pebble must never make a write wait: on a full disk it would wait for ever. write does the waiting.
		L0StopWritesThreshold: math.MaxInt32, MemTableStopWritesThreshold: 1 << 20,
		MemTableSize: 16 << 20,
		// A compaction rewrites all heads. This has it wait for four checkpoints in place of two.
		L0CompactionThreshold: 8,
		// It also rewrites all milestones in the level below, so that level is kept small.
		LBaseMaxBytes: 8 << 20,
		// Each checkpoint adds to the manifest, and a start reads all of it. Pebble lets it grow further if the tables are many.
		MaxManifestFileSize: 4 << 20,
	}
	options.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, endOfFile(start), nil
	}
	// Dropped contents keep their space until their deletions reach the last level, so the levels above it are kept small.
	options.Experimental.LevelMultiplier = 100
	// Pebble's default scheduler wakes ten times a second in every store, in case the number of compactions at a time has risen. Here that is fixed.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if c.Tune != nil {
		c.Tune(options)
	}
	options.DisableAutomaticCompactions = options.DisableAutomaticCompactions || c.Uncompacted
	// Only from these statistics does Pebble know that a few small deletions would free much space.
	options.DisableTableStats = options.DisableAutomaticCompactions
	options.AddEventListener(d.tables.listener())
	options.EnsureDefaults()
	d.options, d.dir, d.bulk = options, c.Dir, c.Bulk
	if !options.ReadOnly {
		if err := checkAgainstCopy(c, files, names); err != nil {
			return nil, classify(err)
		}
	}
	if d.pebble, err = pebble.Open(c.Dir, options); err == nil && !options.ReadOnly {
		err = checkSequence(d.pebble)
	}
	if err != nil {
		_ = d.close()
		return nil, classify(err)
	}
	d.sparing.ReleaseListed(d.pebble)
	_, _ = d.listTables(d.pebble) // A store whose size can't be read counts as empty.
	return d, nil
}

// checkSequence finds a manifest that has lost its last record, which Pebble takes for a torn write.
// It then keeps its tables but numbers new rows from the start, and the old ones would come back over them.
func checkSequence(p *pebble.DB) error {
	probe := p.NewBatch() // This batch has no rows. It only learns the next sequence number.
	defer probe.Close()
	if err := errors.Join(probe.LogData(nil, nil), probe.Commit(pebble.NoSync)); err != nil {
		return err
	}
	levels, err := p.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= probe.SeqNum() {
			return corrupt("its manifest is cut short")
		}
	}
	return err
}

func (d *db) fail(err error) {
	if errors.Is(err, pebblefs.ErrPutOff) {
		return
	}
	d.failOnce.Do(func() {
		d.failure = classify(err)
		close(d.failed)
		d.cancel()
	})
}

// pastFailure returns why a flush or a compaction has failed, or nil if none has.
func (d *db) pastFailure() error {
	select {
	case <-d.failed:
		return d.failure
	default:
		return nil
	}
}

// use runs f unless the store is closed.
func (d *db) use(f func(*pebble.DB) error) error {
	d.following.RLock()
	defer d.following.RUnlock()
	return d.lookUp(f)
}

// lookUp is use for a read of Pebble's rows alone. It never waits for quiet, and so never for a copy or a scrub.
func (d *db) lookUp(f func(*pebble.DB) error) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.pebble == nil {
		return ErrClosed
	}
	return classify(f(d.pebble))
}

// write applies a batch, atomically. If durable, it returns once that and all earlier ones are.
func (d *db) write(sizeHint int, durable bool, fill func(*pebble.DB, *pebble.Batch) error) error {
	return d.use(func(p *pebble.DB) error {
		batch := p.NewBatchWithSize(sizeHint, pebble.WithMaxRetainedSizeBytes(maxPooledBatch))
		defer batch.Close()
		if err := fill(p, batch); err != nil {
			return err
		}
		d.unflushed += batch.Len()
		if err := batch.Commit(pebble.NoSync); err != nil || !durable && d.unflushed < maxUnflushed {
			return err
		}
		flushed, err := p.AsyncFlush()
		if err != nil {
			return err
		}
		// A write that need not be durable waits only for the flush before, which bounds what is in memory.
		awaited := d.flushing
		if d.unflushed, d.flushing = 0, flushed; durable {
			awaited = flushed
		}
		return d.await(awaited)
	})
}

const (
	maxUnflushed = 32 << 20
	// maxPooledBatch lets a checkpoint reuse the last one's memory.
	maxPooledBatch = 8 << 20
)

// await waits for a flush, unless that is nil. Pebble retries one that fails for ever.
func (d *db) await(flush <-chan struct{}) error {
	if flush == nil {
		return nil
	}
	select {
	case <-flush:
		return nil
	case <-d.failed:
		return d.failure
	}
}

// quiet waits for the reads that are under way, and reports whether no snapshot is open.
// If so, nobody can still follow a pointer that has been deleted.
func (d *db) quiet() bool {
	d.following.Lock()
	defer d.following.Unlock()
	return !d.hasSnapshots()
}

func (d *db) hasSnapshots() bool {
	for range d.snapshots.Range {
		return true
	}
	return false
}

func (d *db) close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.pebble == nil {
		return nil
	}
	for snapshot := range d.snapshots.Range {
		_ = snapshot.(*pebble.Snapshot).Close()
	}
	err := d.compactions.await(d.pebble.Close)
	d.pebble = nil
	d.refund.set(d.options.Cache, 0)
	return err
}

// get returns a copy of a row's value, or nil.
func get(r pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// getNamed returns the value of an object's or a state machine's row, or nil.
func (d *db) getNamed(row byte, name string) (value []byte, err error) {
	err = d.lookUp(func(p *pebble.DB) error {
		value, err = get(p, namedKey(row, name))
		return err
	})
	return namedValue(value), err
}

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.Error("state store", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return. It follows a write of unknown outcome, from which the next start recovers.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Error("the state store cannot go on", "error", fmt.Sprintf(format, args...))
	os.Exit(1)
}

// errStop ends a scan early.
var errStop = errors.New("stop")

// scan visits the rows with keys from one up to another. Their bytes are valid during the visit.
func scan(r pebble.Reader, from, to []byte, visit func(key, row []byte) error) error {
	rows, err := r.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		var row []byte
		if row, err = rows.ValueAndErr(); err == nil {
			err = visit(rows.Key(), row)
		}
	}
	if errors.Is(err, errStop) {
		err = nil
	}
	return errors.Join(err, rows.Close())
}

func getPosition(p pebble.Reader, row byte) (position, error) {
	value, err := get(p, []byte{row})
	return position(wal.NewCursor(value).Number()), err
}

func setPosition(b *pebble.Batch, row byte, at position) {
	_ = b.Set([]byte{row}, binary.AppendUvarint(nil, uint64(at)), nil)
}

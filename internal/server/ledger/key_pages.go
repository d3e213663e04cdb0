package ledger

import (
	"crypto/sha256"
	"fmt"
	"sort"
	"strconv"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// A page is two values. One has the generations, followed by their SHA-256, and is written once.
// The other is the page's key, which is all that a change of the root key rewrites.

// pageSpan is how many generation numbers share a page. It is part of the format.
const pageSpan = 128

const (
	pageFormat    = "keypage/%d"
	pageKeyPrefix = "pagekey/"
	pageKeyFormat = pageKeyPrefix + "%d"
)

func pageOf(generation uint64) uint64 { return generation/pageSpan + 1 }
func pageName(page uint64) string     { return fmt.Sprintf(pageFormat, page) }
func pageKeyName(page uint64) string  { return fmt.Sprintf(pageKeyFormat, page) }

// keyPage is a page that has been read. It is empty if the shard used none of its generations.
type keyPage struct {
	pb.KeyPage
	number uint64
}

// closePages moves the generations of every page that can grow no more out of a state that is about to be saved.
// A parent waits until its child is born. A page from the entry of the split would be copied to a child, which would later overwrite it.
func (l *Ledger) closePages(shard *pb.ShardState) error {
	for kept := shard.Kept; shard.Heir == 0 && len(kept.Recent) > 0; {
		number := pageOf(kept.Recent[0].Generation)
		if number == pageOf(shard.Keyring.Active) {
			break
		}
		end := sort.Search(len(kept.Recent), func(i int) bool { return pageOf(kept.Recent[i].Generation) > number })
		page := &pb.KeyPage{Generations: kept.Recent[:end]}
		key, err := l.roots.Current().ClosePage(number, page.Generations)
		if err != nil {
			return err
		}
		data, _ := page.MarshalVT() // The message has no field that can fail to encode.
		sum := sha256.Sum256(data)
		l.store.SetValue(pageName(number), append(data, sum[:]...))
		l.store.SetValue(pageKeyName(number), key)
		kept.Recent, kept.LastPage = kept.Recent[end:], number
	}
	return nil
}

// pageBody returns what a page's value has before its hash, if that matches.
func pageBody(data []byte) (body []byte, intact bool) {
	end := len(data) - sha256.Size
	if end < 0 || sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return nil, false
	}
	return data[:end], true
}

// readPage returns a page up to the shard's last.
func (l *Ledger) readPage(number uint64) (*keyPage, error) {
	slot := &l.oldKeys.pages[number%uint64(len(l.oldKeys.pages))]
	if page := slot.Load(); page != nil && page.number == number {
		return page, nil
	}
	page := &keyPage{number: number}
	data, err := l.store.Value(pageName(number))
	if data == nil {
		return page, err
	}
	if body, intact := pageBody(data); !intact || page.UnmarshalVT(body) != nil {
		return nil, fmt.Errorf("%w: page %d of the retired keys is malformed", store.ErrCorrupt, number)
	}
	slot.Store(page)
	return page, nil
}

func (l *Ledger) readPageKey(number uint64) ([]byte, error) {
	key, err := l.store.Value(pageKeyName(number))
	if key == nil && err == nil {
		err = fmt.Errorf("%w: page %d of the retired keys lacks its key", store.ErrCorrupt, number)
	}
	return key, err
}

// rewrapPages puts the next page keys after a name under a root key. It returns the last one's name, or nothing once all are done.
func (l *Ledger) rewrapPages(after, root string) (last string, _ error) {
	keys, err := l.store.ValuesAfter(pageKeyPrefix, after, rewrapStep)
	if err != nil {
		return "", err
	}
	roots := l.roots.Current()
	for _, key := range keys {
		number, _ := strconv.ParseUint(key.Name[len(pageKeyPrefix):], 10, 64) // With a wrong number, the key does not unwrap.
		wrapped, err := roots.Rewrap(seal.PageLabel(number), key.Data, root)
		if err != nil {
			return "", err
		}
		l.store.SetValue(key.Name, wrapped)
	}
	if len(keys) < rewrapStep {
		return "", nil
	}
	return keys[len(keys)-1].Name, nil
}

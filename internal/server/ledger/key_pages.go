package ledger

import (
	"crypto/sha256"
	"fmt"
	"sort"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// A page is two values. One has the generations, followed by their SHA-256, and is written once. The other has the page's key and
// the number of the page before. A change of the root key follows those numbers, and rewrites only the second value of each page.

// pageSpan is how many generation numbers share a page. It is part of the format.
const pageSpan = 128

const pageFormat, pageKeyFormat = "keypage/%d", "pagekey/%d"

func pageOf(generation uint64) uint64 { return generation/pageSpan + 1 }
func pageName(page uint64) string     { return fmt.Sprintf(pageFormat, page) }
func pageKeyName(page uint64) string  { return fmt.Sprintf(pageKeyFormat, page) }

// keyPage is a page that has been read. It is empty if the shard used none of its generations.
type keyPage struct {
	pb.KeyPage
	number uint64
}

// closePages moves the generations of every page that can grow no more out of a state that is about to be saved.
// A parent waits until its child is born. A page from the entry of the split would be copied to a child that does not know of it.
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
		l.setPageKey(number, &pb.PageKey{Key: key, EarlierPage: kept.LastPage})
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

func (l *Ledger) readPageKey(number uint64) (*pb.PageKey, error) {
	data, err := l.store.Value(pageKeyName(number))
	key := new(pb.PageKey)
	if err == nil && (data == nil || key.UnmarshalVT(data) != nil) {
		err = fmt.Errorf("%w: page %d of the retired keys lacks its key", store.ErrCorrupt, number)
	}
	return key, err
}

func (l *Ledger) setPageKey(number uint64, key *pb.PageKey) {
	data, _ := key.MarshalVT() // The message has no field that can fail to encode.
	l.store.SetValue(pageKeyName(number), data)
}

// rewrapPage puts a page's key under a root key, and returns the page before it.
func (l *Ledger) rewrapPage(number uint64, root string) (earlier uint64, err error) {
	key, err := l.readPageKey(number)
	if err != nil {
		return 0, err
	}
	if key.Key, err = l.roots.Current().Rewrap(seal.PageLabel(number), key.Key, root); err == nil {
		l.setPageKey(number, key)
	}
	return key.EarlierPage, err
}

package register

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Every node gets the whole map after each change, so the register must be small. Names are spread over
// a fixed number of pages. A page lists each set of terms once, with the names that have it, and is compressed.
const (
	pages = 64
	// maxUnpacked bounds what Unpack makes of a few bytes.
	maxUnpacked = 64 << 20
)

func pageOf(name string) int { return int(crc32.ChecksumIEEE([]byte(name)) % pages) }

func pageName(page int) string { return fmt.Sprintf("%s%02d", Prefix, page) }

// parsedPage is never changed.
type parsedPage struct {
	data  []byte
	terms map[string]*pb.Enrolment
}

// parsed keeps the last version of each page that was read, since a node looks a name up for each new connection.
var parsed [pages]atomic.Pointer[parsedPage]

// readPage returns the terms of each name on a page. One that is malformed has no names.
func readPage(m *pb.ClusterMap, page int) map[string]*pb.Enrolment {
	data := m.Value(pageName(page))
	if len(data) == 0 {
		return nil
	}
	if last := parsed[page].Load(); last != nil && bytes.Equal(last.data, data) {
		return last.terms
	}
	p, message := &parsedPage{bytes.Clone(data), map[string]*pb.Enrolment{}}, new(pb.RegisterPage)
	if Unpack(data, message) == nil {
		for _, terms := range message.Enrolments {
			for _, name := range terms.Names {
				p.terms[name] = terms
			}
		}
	}
	parsed[page].Store(p)
	return p.terms
}

func writePage(page int, entries []pki.Identity) *pb.Value {
	message, byTerms := new(pb.RegisterPage), map[string]*pb.Enrolment{}
	for _, id := range entries {
		terms := termsOf(id)
		key := encode(terms)
		if byTerms[string(key)] == nil {
			byTerms[string(key)], message.Enrolments = terms, append(message.Enrolments, terms)
		}
		terms = byTerms[string(key)]
		terms.Names = append(terms.Names, id.Name)
	}
	return &pb.Value{Name: pageName(page), Data: Pack(message)}
}

func termsOf(id pki.Identity) *pb.Enrolment {
	return &pb.Enrolment{
		Role: string(id.Role), Read: patterns(id.Read, id.Name), Write: patterns(id.Write, id.Name), Enrolled: id.Enrolled, Expires: id.Expires.Unix(),
		Follow: patterns(id.Follow, id.Name), Rollouts: id.Rollouts,
	}
}

func unixTime(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }

func identity(terms *pb.Enrolment, name string) pki.Identity {
	return pki.Identity{
		Role: pki.Role(terms.Role), Name: name, Read: prefixes(terms.Read, name), Write: prefixes(terms.Write, name), Follow: prefixes(terms.Follow, name),
		Rollouts: terms.Rollouts, Enrolled: terms.Enrolled, Expires: unixTime(terms.Expires),
	}
}

// IdentityIn returns what an enrolment, which may be nil, says of one of its names.
func IdentityIn(terms *pb.Enrolment, name string) pki.Identity {
	return identity(cmp.Or(terms, new(pb.Enrolment)), name)
}

func patterns(prefixes []string, name string) (all []*pb.Enrolment_Prefix) {
	for _, prefix := range prefixes {
		pattern := new(pb.Enrolment_Prefix)
		for part := range strings.SplitSeq(prefix, name) {
			pattern.Parts = append(pattern.Parts, []byte(part))
		}
		all = append(all, pattern)
	}
	return all
}

func prefixes(patterns []*pb.Enrolment_Prefix, name string) (all []string) {
	for _, pattern := range patterns {
		all = append(all, fillPattern(pattern, name))
	}
	return all
}

func fillPattern(pattern *pb.Enrolment_Prefix, name string) string {
	return string(bytes.Join(pattern.Parts, []byte(name)))
}

// Pack encodes a message, and compresses it with a checksum.
func Pack(message interface{ MarshalVT() ([]byte, error) }) []byte {
	var packed bytes.Buffer
	data, _ := message.MarshalVT() // None of these steps can fail in memory.
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(data)
	_ = w.Close()
	return packed.Bytes()
}

// Unpack reads what Pack wrote.
func Unpack(packed []byte, message interface{ UnmarshalVT([]byte) error }) error {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.LimitReader(r, maxUnpacked))
	if err != nil {
		return err
	}
	return message.UnmarshalVT(data)
}

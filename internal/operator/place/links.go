package place

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A link lets a machine with no credentials read one object. In a bucket it is a presigned URL, and in a directory it is the file's path.

// LinkLife is how long a bucket's link can begin a download.
const LinkLife = 15 * time.Minute

// Link returns one for an object of a store that this package has opened. It does not look whether that exists.
func Link(ctx context.Context, store blob.Store, name string) (string, error) {
	if err := checkName(name); err != nil {
		return "", err
	}
	switch s := store.(type) {
	case timedStore:
		return Link(ctx, s.Store, name)
	case detachedStore:
		return Link(ctx, s.Store, name)
	case tree:
		return host.Abs(s.path(name))
	case *bucket:
		signed, err := s.client.PresignedGetObject(ctx, s.name, s.prefix+name, LinkLife, nil)
		if err != nil {
			return "", s.explain(name, err)
		}
		return signed.String(), nil
	}
	return "", fmt.Errorf("%s gives no links", store)
}

// LinkCAs returns the certificates that the links of a place need, in PEM, or nothing if the system's will do.
func LinkCAs(where string) ([]byte, error) {
	if !IsBucket(where) {
		return nil, nil
	}
	service, err := configuredService()
	if err != nil || service.CABundle == "" {
		return nil, err
	}
	return os.ReadFile(service.CABundle)
}

// LinkReader reads objects by their links.
type LinkReader struct {
	transport http.RoundTripper
	reached   atomic.Bool // The bucket has sent some object.
}

// NewLinkReader takes the result of LinkCAs.
func NewLinkReader(cas []byte) (*LinkReader, error) {
	transport, err := newTransport(maxSilence)
	if err == nil && len(cas) > 0 && !trustOnly(transport, cas) {
		err = errNoCertificate
	}
	return &LinkReader{transport: checkedReplies{transport}}, err
}

// Open reads an object, or fails with fs.ErrNotExist. It calls for a fresh link whenever it has to go on from where a connection broke.
// The caller must check the bytes, since the object may be replaced in between.
func (r *LinkReader) Open(ctx context.Context, link func() (string, error)) (io.ReadCloser, error) {
	first, err := link()
	if err != nil {
		return nil, err
	}
	if filepath.IsAbs(first) {
		return os.Open(first)
	}
	d := &linkedDownload{LinkReader: r, ctx: ctx, link: link, unused: first}
	if err := d.connect(); err != nil {
		return nil, err
	}
	return d, nil
}

type linkedDownload struct {
	*LinkReader
	ctx      context.Context
	link     func() (string, error)
	unused   string // This is a link that has yet to be tried, or is empty.
	offset   int64
	body     io.ReadCloser
	failures int // This counts the requests since the last byte came.
}

// A download gives up after so many fruitless requests. Their pauses double, and add up to some 12 seconds.
// Once the bucket has been reached, giving up would cost all that has been read, so the longest pause is repeated for some ten minutes.
const linkTries, outageTries, firstLinkPause = 10, 100, 25 * time.Millisecond

// connect repeats a request for the rest of the object.
func (d *linkedDownload) connect() error {
	for {
		err := d.request()
		if err == nil || errors.Is(err, fs.ErrNotExist) && d.offset == 0 {
			return err
		}
		if err := d.pause(err); err != nil {
			return err
		}
	}
}

// pause takes a failure, and returns an error if that is to be the last.
// It does not wrap the cause, since callers take an unexpected end for damage, and a missing object for one that never was.
func (d *linkedDownload) pause(cause error) error {
	d.failures++
	tries := linkTries
	if d.reached.Load() {
		if tries = outageTries; d.failures == linkTries {
			slog.Warn("waiting for the bucket", "error", cause)
		}
	}
	if d.failures < tries && host.Sleep(d.ctx, host.Real, firstLinkPause<<(min(d.failures, linkTries-1)-1)) {
		return nil
	}
	return cmp.Or(context.Cause(d.ctx), errors.New("the download failed: "+cause.Error()))
}

// request has errors that don't quote the link, which is a secret.
func (d *linkedDownload) request() (err error) {
	link := d.unused
	if d.unused = ""; link == "" {
		if link, err = d.link(); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(streamed(d.ctx), http.MethodGet, link, nil)
	if malformed, ok := errors.AsType[*url.Error](err); ok {
		return malformed.Err
	} else if err != nil {
		return err
	}
	if d.offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	reply, err := d.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	if succeeded(reply) && reply.Header.Get("ETag") != "" { // A bucket may send an error with the status 200.
		d.body = reply.Body
		d.reached.Store(true)
		return nil
	}
	defer reply.Body.Close()
	var refusal struct{ Code string }
	if reply.StatusCode == http.StatusNotFound && xml.NewDecoder(reply.Body).Decode(&refusal) == nil && refusal.Code == "NoSuchKey" { // No other code speaks of the object.
		return fs.ErrNotExist
	}
	return fmt.Errorf("%s answers %q, and sends no object", request.URL.Host, reply.Status)
}

func (d *linkedDownload) Read(b []byte) (int, error) {
	for {
		n, err := d.body.Read(b)
		if n > 0 {
			d.offset, d.failures = d.offset+int64(n), 0
			return n, nil
		} else if err == nil || err == io.EOF {
			return 0, err
		}
		_ = d.body.Close() // It has failed already.
		if err := d.pause(err); err != nil {
			return 0, err
		}
		if err := d.connect(); err != nil {
			return 0, err
		}
	}
}

func (d *linkedDownload) Close() error { return d.body.Close() }

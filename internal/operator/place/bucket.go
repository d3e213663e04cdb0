package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/semaphore"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
)

// bucket is a Store under a prefix of an S3 bucket. Its client repeats a failed request for some seconds.
type bucket struct {
	client *minio.Core
	name   string
	prefix string // This is empty, or ends with a slash.
	// uploads limits the parts that all large objects together have in flight.
	uploads *semaphore.Weighted
	// testing guards conditional, which is set once the server has been seen to refuse to replace an object.
	testing     *semaphore.Weighted
	conditional bool
	// unanswered has the names for which a request to delete was sent, and did not succeed.
	unanswered sync.Map
}

func (b *bucket) String() string { return strings.TrimSuffix(scheme+b.name+"/"+b.prefix, "/") }

// explain names the object that an error is about, and gives the error its meaning in package fs.
func (b *bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	var response minio.ErrorResponse
	switch errors.As(err, &response); {
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case response.StatusCode == http.StatusForbidden && response.Code != "RequestTimeTooSkewed":
		err = fmt.Errorf("%w: %w", fs.ErrPermission, err)
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF): // Callers would take these for the end of a damaged file.
		err = errors.New("the connection broke: " + err.Error())
	}
	return fmt.Errorf("%s/%s at %s: %w", b, name, b.client.EndpointURL().Host, err)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	body, info, _, err := b.client.GetObject(streamed(ctx), b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.explain(name, err)
	}
	return &download{ctx: ctx, bucket: b, name: name, etag: info.ETag, size: info.Size, body: body}, nil
}

// download reads an object, and goes on from where a connection broke.
type download struct {
	ctx          context.Context
	bucket       *bucket
	name, etag   string
	size, offset int64
	body         io.ReadCloser
}

// fruitlessResumes is how many connections in a row may break before their first byte.
const fruitlessResumes = 5

func (d *download) Read(b []byte) (int, error) {
	for resumes := 0; ; resumes++ {
		if d.offset == d.size {
			return 0, io.EOF
		}
		n, err := d.body.Read(b)
		if d.offset += int64(n); n > 0 || err == nil {
			return n, nil
		}
		if resumes < fruitlessResumes {
			err = d.resume()
		}
		if err != nil {
			// The cause is not wrapped, since callers take an unexpected end for damage, and a missing object for one that never was.
			return 0, d.bucket.explain(d.name, errors.Join(errors.New("the download broke off: "+err.Error()), context.Cause(d.ctx)))
		}
	}
}

func (d *download) resume() error {
	var options minio.GetObjectOptions
	if err := errors.Join(options.SetMatchETag(d.etag), options.SetRange(d.offset, d.size-1)); err != nil {
		return err
	}
	body, _, _, err := d.bucket.client.GetObject(streamed(d.ctx), d.bucket.name, d.bucket.prefix+d.name, options)
	if err == nil {
		_ = d.body.Close()
		d.body = body
	}
	return err
}

func (d *download) Close() error { return d.body.Close() }

var errUnsorted = errors.New("the server does not list names in order. Use a server that does, or a directory")

func (b *bucket) List(ctx context.Context, prefix, after string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		previous := ""
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, StartAfter: b.prefix + after, Recursive: true}) {
			if object.Err == nil && object.Key <= previous {
				object.Err = errUnsorted
			}
			if previous = object.Key; object.Err != nil {
				yield(blob.Object{}, b.explain(prefix, object.Err))
				return
			}
			// A console makes an empty object whose name ends with a slash, and shows it as a folder. A server may ignore StartAfter.
			name := strings.TrimPrefix(object.Key, b.prefix)
			if name > after && !isHidden(name) && !strings.HasSuffix(object.Key, "/") && !yield(blob.Object{Name: name, Size: object.Size}, nil) {
				return
			}
		}
		if ctx.Err() != nil { // The client may end a cancelled list as if it were whole.
			yield(blob.Object{}, context.Cause(ctx))
		}
	}
}

// deleteLimit bounds a Delete, which cleans up after work whose own context has ended.
const deleteLimit = 15 * time.Second

func (b *bucket) Delete(ctx context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, deleteLimit)
	defer cancel()
	var sent atomic.Int32 // The client repeats a request by itself.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { sent.Add(1) }})
	err := b.explain(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = nil
		sent.Add(-1)
	}
	if sent.Load() > 0 {
		b.unanswered.Store(name, true)
	}
	return err
}

func (b *bucket) MayBeDeleted(name string) bool {
	_, found := b.unanswered.Load(name)
	return found
}

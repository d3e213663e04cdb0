package place

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Every request that would give an object its name carries "If-None-Match: *".
// If its reply is lost, the repeated request fails on the object that the first one made. So each object records a random
// token of the call that made it, by which that call tells its own success from another writer's.

// ErrUnconditional means that a server would let one writer replace another's object.
var ErrUnconditional = errors.New("the server does not honour conditional writes (If-None-Match), so two writers could replace each other's objects. Use a server that does, or a directory")

const (
	// tokenHeader is the metadata that has the token.
	tokenHeader = "X-Amz-Meta-Ledgerlock-Write"
	// conditionTestName is a hidden object that each writer tries to replace before it relies on the server.
	conditionTestName = ".ledgerlock"
	partsInFlight     = 8
	// A server answers 409 while another request for the object is under way. The pause between the tries doubles.
	conflictTries, conflictPause = 6, 50 * time.Millisecond
)

// partSize grows with the number of parts that an object has so far, since it may have only 10,000. That makes 820 GiB.
func partSize(parts int) int { return (1 + parts/500) * (8 << 20) }

func (b *bucket) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	if err := checkName(name); err != nil {
		return err
	}
	if err := blob.PastConflicts(func() error { return b.testCondition(ctx) }); err != nil {
		return b.explain("", err)
	}
	u := b.newUpload(ctx, name)
	defer u.close()
	if err := fill(u); err != nil {
		return err
	}
	return b.explain(name, u.finish())
}

// testCondition makes sure that the server refuses to replace an object, both in one request and in parts.
func (b *bucket) testCondition(ctx context.Context) error {
	if err := b.testing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.testing.Release(1)
	if b.conditional {
		return nil
	}
	for _, step := range []struct{ exists, inParts bool }{{false, false}, {true, false}, {true, true}} {
		u := b.newUpload(ctx, conditionTestName)
		u.pending = []byte("Ledgerlock tests conditional writes on this object.\n")
		var err error
		if step.inParts {
			err = u.sendPart()
		}
		if err == nil {
			err = u.finish()
		}
		u.close()
		switch {
		case err == nil && step.exists, minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented:
			return ErrUnconditional
		case err != nil && !errors.Is(err, fs.ErrExist):
			return err
		}
	}
	b.conditional = true
	return nil
}

// upload writes one object: in one request if it is small, and otherwise in parts that are sent while the next is filled.
type upload struct {
	*bucket
	ctx           context.Context
	cancel        context.CancelCauseFunc
	object, token string
	pending       []byte
	id            string // This is set from the first part until the object has its name.
	parts         []*minio.CompletePart
	sending       errgroup.Group
	spare         chan []byte // This has the buffers of parts that have been sent.
}

func (b *bucket) newUpload(ctx context.Context, name string) *upload {
	ctx, cancel := context.WithCancelCause(ctx)
	return &upload{bucket: b, ctx: ctx, cancel: cancel, object: name, token: rand.Text(), spare: make(chan []byte, 1)}
}

func (u *upload) key() string { return u.prefix + u.object }

// options leaves the contents out of the signature, which covers their MD5.
func (u *upload) options() minio.PutObjectOptions {
	return minio.PutObjectOptions{UserMetadata: map[string]string{tokenHeader: u.token}, DisableContentSha256: true}
}

// contentMD5 is the checksum that every server checks, and that a bucket with object locks requires.
func contentMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (u *upload) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if len(u.pending) == partSize(len(u.parts)) {
			if err := u.sendPart(); err != nil {
				return 0, u.explain(u.object, cmp.Or(context.Cause(u.ctx), err))
			}
		}
		n := min(len(rest), partSize(len(u.parts))-len(u.pending))
		u.pending, rest = append(u.pending, rest[:n]...), rest[n:]
	}
	return len(data), nil
}

// sendPart starts to send the pending bytes.
func (u *upload) sendPart() (err error) {
	if u.id == "" {
		if u.id, err = u.client.NewMultipartUpload(u.ctx, u.name, u.key(), u.options()); err != nil {
			return err
		}
	}
	if err := u.uploads.Acquire(u.ctx, 1); err != nil {
		return err
	}
	data, part := u.pending, &minio.CompletePart{PartNumber: len(u.parts) + 1}
	u.parts = append(u.parts, part)
	u.sending.Go(func() error {
		defer u.uploads.Release(1)
		sent, err := u.client.PutObjectPart(u.ctx, u.name, u.key(), u.id, part.PartNumber, u.newBody(data), int64(len(data)),
			minio.PutObjectPartOptions{Md5Base64: contentMD5(data), DisableContentSha256: true})
		if part.ETag = sent.ETag; err != nil {
			u.cancel(err)
			return err
		}
		select {
		case u.spare <- data[:0]:
		default:
		}
		return nil
	})
	select {
	case u.pending = <-u.spare:
	default:
		u.pending = make([]byte, 0, len(data))
	}
	return nil
}

// finish gives the object its name, or fails with fs.ErrExist if another call has done so.
func (u *upload) finish() error {
	err := u.complete()
	conflicted := minio.ToErrorResponse(err).StatusCode == http.StatusConflict
	for tries := 1; minio.ToErrorResponse(err).StatusCode == http.StatusConflict && tries < conflictTries; tries++ {
		host.Sleep(u.ctx, host.Real, host.Jitter(conflictPause<<tries))
		err = u.complete()
	}
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed, http.StatusConflict, http.StatusNotFound: // A completed upload is not found again.
		info, unknown := u.client.StatObject(u.ctx, u.name, u.key(), minio.StatObjectOptions{})
		if unknown != nil {
			if minio.ToErrorResponse(unknown).StatusCode != http.StatusNotFound {
				return unknown
			} else if conflicted && u.id != "" {
				return fmt.Errorf("%w: %w", blob.ErrConflict, err)
			}
			return err
		}
		if info.Metadata.Get(tokenHeader) != u.token {
			return fs.ErrExist
		}
		err = nil
	}
	if err == nil {
		u.id = ""
	}
	return err
}

func (u *upload) complete() error {
	if u.id == "" {
		options := u.options()
		options.SetMatchETagExcept("*")
		_, err := u.client.PutObject(u.ctx, u.name, u.key(), u.newBody(u.pending), int64(len(u.pending)), contentMD5(u.pending), "", options)
		return err
	}
	var unsent error
	if len(u.pending) > 0 {
		unsent = u.sendPart()
	}
	if err := cmp.Or(u.sending.Wait(), unsent); err != nil {
		return err
	}
	var parts []minio.CompletePart
	for _, part := range u.parts {
		parts = append(parts, *part)
	}
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	_, err := u.client.CompleteMultipartUpload(u.ctx, u.name, u.key(), u.id, parts, options)
	return err
}

// close frees the parts of an object that did not get its name. Those of a killed process stay until the bucket's lifecycle rule drops them.
func (u *upload) close() {
	u.cancel(nil)
	_ = u.sending.Wait()
	if u.id != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(u.ctx), deleteLimit)
		defer cancel()
		_ = u.client.AbortMultipartUpload(ctx, u.name, u.key(), u.id)
	}
}

// body is a request's. The library rewinds it for a retry while net/http may still read it for the try before. Its MD5 refuses a mix.
type body struct {
	mu     sync.Mutex
	reader *bytes.Reader
	moved  func() // This may be nil.
}

type progressKey struct{}

// WithUploadProgress has the uploads under a context call a function whenever they have sent more, from any goroutine.
// On a slow link, a writer may wait for minutes while they do.
func WithUploadProgress(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, progressKey{}, moved)
}

func (u *upload) newBody(data []byte) *body {
	moved, _ := u.ctx.Value(progressKey{}).(func())
	return &body{reader: bytes.NewReader(data), moved: moved}
}

func (b *body) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.moved != nil {
		b.moved()
	}
	return b.reader.Read(p)
}

func (b *body) Seek(offset int64, whence int) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.reader.Seek(offset, whence)
}

package place

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// bucketDownUntil sends an object for any link, unless it is down.
type bucketDownUntil struct{ time.Time }

func (b *bucketDownUntil) RoundTrip(*http.Request) (*http.Response, error) {
	if time.Now().Before(b.Time) {
		return nil, errors.New("connection refused")
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Etag": {"1"}}, Body: io.NopCloser(strings.NewReader("part"))}, nil
}

func TestALinkReaderOutlastsAnOutageOnceItHasReachedTheBucket(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		bucket := new(bucketDownUntil)
		r := &LinkReader{transport: bucket}
		opensDespite := func(outage time.Duration) bool {
			bucket.Time = time.Now().Add(outage)
			_, err := r.Open(t.Context(), func() (string, error) { return "https://bucket.example/part", nil })
			return err == nil
		}
		must.Equal(t, opensDespite(20*time.Second), false)
		must.Equal(t, opensDespite(10*time.Second), true)
		must.Equal(t, opensDespite(9*time.Minute), true)
		must.Equal(t, opensDespite(11*time.Minute), false)

		// Only one code of a 404 says that the object is missing. The runtime pools its timers, so this can't have a bubble of its own.
		for code, want := range map[string]error{"NoSuchKey": fs.ErrNotExist, "NoSuchBucket": nil} {
			r := &LinkReader{transport: &bucketLacking{code: code}}
			_, err := r.Open(t.Context(), func() (string, error) { return "https://bucket.example/part", nil })
			must.Equal(t, err, want)
		}
	})
}

// bucketLacking answers the first request with a 404 that has a code.
type bucketLacking struct {
	bucketDownUntil
	code string
}

func (b *bucketLacking) RoundTrip(r *http.Request) (*http.Response, error) {
	if b.code == "" {
		return b.bucketDownUntil.RoundTrip(r)
	}
	body := "<Error><Code>" + b.code + "</Code></Error>"
	b.code = ""
	return &http.Response{StatusCode: http.StatusNotFound, Body: io.NopCloser(strings.NewReader(body))}, nil
}

package place

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// checkedReplies reads each reply to its end, unless it is an object that is streamed, and passes on only those that have S3's form.
// The client repeats a request that fails here, but not one whose reply is cut short later.
// And it would take any XML for the end of a list, any 404 for a missing object, and any 200 for a stored one.
type checkedReplies struct{ http.RoundTripper }

// maxReply is far more than a page of a list.
const maxReply = 16 << 20

type streamedKey struct{}

// streamed marks the context of a request for an object.
func streamed(ctx context.Context) context.Context {
	return context.WithValue(ctx, streamedKey{}, true)
}

func (t checkedReplies) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	var body []byte
	if !succeeded(reply) || request.Context().Value(streamedKey{}) == nil {
		body, err = io.ReadAll(io.LimitReader(reply.Body, maxReply))
		_ = reply.Body.Close()
		if err != nil {
			return nil, err
		}
		reply.Body = io.NopCloser(bytes.NewReader(body))
	}
	if err := checkForm(request, reply, body); err != nil {
		_ = reply.Body.Close()
		return nil, fmt.Errorf("the reply %d is no answer of a bucket, and may be a proxy's: %w", reply.StatusCode, err)
	}
	return reply, nil
}

func succeeded(reply *http.Response) bool { return reply.StatusCode < http.StatusMultipleChoices }

// isPage reports whether a successful reply is a web page. Nothing is stored with that type, but some servers give it to every empty reply.
func isPage(request *http.Request, reply *http.Response, body []byte) bool {
	reads := request.Method == http.MethodGet || request.Method == http.MethodHead
	return strings.HasPrefix(reply.Header.Get("Content-Type"), "text/html") && (reads || len(body) > 0)
}

// checkForm requires what S3 puts in each reply from which a caller concludes what the bucket has.
// The 404 of a HEAD has no body, so nothing may take that for an absence.
func checkForm(request *http.Request, reply *http.Response, body []byte) error {
	var document struct {
		XMLName     xml.Name
		Code        string
		IsTruncated *bool
	}
	is := func(root string) bool { return xml.Unmarshal(body, &document) == nil && document.XMLName.Local == root }
	switch {
	case reply.StatusCode == http.StatusNotFound && request.Method != http.MethodHead:
		if !is("Error") || document.Code == "" {
			return errors.New("it does not say what is missing")
		}
	case !succeeded(reply):
	case isPage(request, reply, body):
		return errors.New("it is a web page")
	case request.URL.Query().Has("list-type"):
		if !is("ListBucketResult") || document.IsTruncated == nil {
			return errors.New("it is no page of a list")
		}
	case request.Method == http.MethodPut:
		if reply.Header.Get("ETag") == "" {
			return errors.New("it has no ETag for what was sent")
		}
	case request.Method == http.MethodDelete:
		if is("Error") {
			return fmt.Errorf("it has the error %q", document.Code)
		}
	case request.Header.Get("Range") != "":
		if reply.StatusCode != http.StatusPartialContent {
			return errors.New("it ignores the range that was asked for")
		}
	}
	return nil
}

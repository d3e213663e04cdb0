package place

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnEmptyReplyToAWriteIsNoWebPageWhateverItsType(t *testing.T) {
	passes := func(method, body string) bool {
		reply := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"text/html; charset=UTF-8"}, "Etag": {"1"}}}
		return checkForm(httptest.NewRequestWithContext(t.Context(), method, "/bucket/object", nil), reply, []byte(body)) == nil
	}
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		must.Equal(t, [2]bool{passes(method, ""), passes(method, "<html>")}, [2]bool{true, false})
	}
	must.Equal(t, passes(http.MethodGet, ""), false) // An object's body is streamed, and so is not seen here.
}

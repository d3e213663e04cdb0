package web

import (
	"net/http"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestServeLoopbackRefusesEveryInterface(t *testing.T) {
	for _, address := range []string{"", ":0", "0.0.0.0:0", "[::]:0"} {
		_, err := ServeLoopback(address, http.NotFoundHandler())
		must.Fail(t, err, "not a loopback address")
	}
	for _, address := range []string{"127.0.0.1:0", "localhost:0"} {
		must.Do(must.Get(ServeLoopback(address, http.NotFoundHandler())).Close())
	}
}

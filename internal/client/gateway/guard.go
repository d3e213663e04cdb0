package gateway

import (
	"crypto/subtle"
	"net"
	"net/http"
	"net/url"
	"strings"
)

// guard lets through only the requests of programs that may use the profile. The token is empty on a Unix socket,
// whose file's mode does its job.
//
// Every user of the machine can reach a loopback port, and so can every page in a browser there, by a cross-site request
// or by a name of its own that resolves to loopback. None of them has the token. The checks of Origin and Host also
// keep out a page that someone has given it to.
func guard(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Cache-Control", "no-store")
		h.Set("X-Content-Type-Options", "nosniff")
		if err := admit(token, r, h); err != nil {
			h.Set("Connection", "close")
			writeError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func admit(token string, r *http.Request, answer http.Header) error {
	scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	switch {
	case r.Header["Origin"] != nil || r.Header["Sec-Fetch-Site"] != nil:
		return refusal{http.StatusForbidden, "browser", "the gateway takes no requests from browsers"}
	case token == "":
		return nil
	case !isLoopback(r.Host):
		return refusal{http.StatusForbidden, "browser", "the Host must be localhost, or a loopback address"}
	case !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(strings.TrimSpace(given)), []byte(token)) == 0:
		answer.Set("WWW-Authenticate", "Bearer")
		return refusal{http.StatusUnauthorized, "unauthorized", "send the header Authorization: Bearer TOKEN, with the token " +
			"from the file that the gateway named at its start. Without --token-file, each start makes a new one"}
	}
	return nil
}

// isLoopback resolves no name, since a page's owner decides what that gives.
func isLoopback(hostAndPort string) bool {
	host := (&url.URL{Host: hostAndPort}).Hostname()
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

package objects

import (
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
)

// Fault is what the proxy does to one request.
type Fault int

const (
	// None passes the request on.
	None Fault = iota
	// Busy answers 503.
	Busy
	// LostRequest breaks the connection, and the server sees nothing.
	LostRequest
	// LostReply breaks the connection once the server has done the work.
	LostReply
	// CutReply breaks the connection after half of the reply's body.
	CutReply
	// Unconditional acts as a server that ignores If-None-Match.
	Unconditional
	// StalledReply sends half of the reply's body, and then nothing.
	StalledReply
	// NoReply leaves a request without a body waiting.
	NoReply
	// NoStartAfter acts as a server that ignores where a list is to start.
	NoStartAfter
	// Skewed answers as S3 does if the caller's clock is wrong.
	Skewed
	// Conflict answers as S3 does if another request for the object is under way.
	Conflict
	// NoRoute answers 404, as a proxy does while it has no route to the server.
	NoRoute
	// ErrorAsSuccess answers 200 with an error, and the server sees nothing.
	ErrorAsSuccess
	// Page answers 200 with a web page, as a proxy does during maintenance.
	Page
	// NoRange acts as a proxy that drops the Range header.
	NoRange
)

// Inject lets a function choose the fault of each request from now on. Nil ends the faults.
func (s *S3) Inject(choose func(*http.Request) Fault) { s.faults.Store(&choose) }

// Struck counts the requests that were given a fault.
func (s *S3) Struck() int64 { return s.struck.Load() }

// Outage loses every request.
func Outage(*http.Request) Fault { return LostRequest }

// Flaky gives a share of the requests, from 0 to 1, one of the faults that a sound server and its network can have.
func Flaky(share float64) func(*http.Request) Fault {
	return func(*http.Request) Fault {
		if rand.Float64() >= share {
			return None
		}
		return Busy + rand.N(CutReply-Busy+1)
	}
}

func (s *S3) handler(transport http.RoundTripper) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		fault := None
		if choose := s.faults.Load(); choose != nil && *choose != nil {
			fault = (*choose)(r)
		}
		if fault != None {
			s.struck.Add(1)
		}
		proxy := &httputil.ReverseProxy{Transport: transport, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host = "http", "server" // The Host header stays, since it is signed.
		}}
		switch fault {
		case Busy:
			refuse(w, r, http.StatusServiceUnavailable, "SlowDown")
			return
		case Skewed:
			refuse(w, r, http.StatusForbidden, "RequestTimeTooSkewed")
			return
		case Conflict:
			refuse(w, r, http.StatusConflict, "ConditionalRequestConflict")
			return
		case NoRoute:
			_, _ = io.Copy(io.Discard, r.Body)
			http.NotFound(w, r)
			return
		case ErrorAsSuccess:
			refuse(w, r, http.StatusOK, "InternalError")
			return
		case Page:
			_, _ = io.Copy(io.Discard, r.Body)
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_, _ = io.WriteString(w, "<html>Back soon</html>")
			return
		case NoRange:
			r.Header.Del("Range")
			r = signAgain(r)
		case NoStartAfter:
			query := r.URL.Query()
			query.Del("start-after")
			r.URL.RawQuery = query.Encode()
			r = signAgain(r)
		case LostRequest:
			panic(http.ErrAbortHandler)
		case LostReply:
			proxy.ServeHTTP(&httptest.ResponseRecorder{}, r)
			panic(http.ErrAbortHandler)
		case CutReply:
			proxy.ModifyResponse = func(reply *http.Response) error {
				reply.Body = struct {
					io.Reader
					io.Closer
				}{io.LimitReader(reply.Body, reply.ContentLength/2), reply.Body}
				return nil
			}
		case StalledReply:
			reply := httptest.NewRecorder()
			proxy.ServeHTTP(reply, r)
			maps.Copy(w.Header(), reply.Header())
			w.WriteHeader(reply.Code)
			_, _ = w.Write(reply.Body.Next(reply.Body.Len() / 2))
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
			return
		case NoReply:
			<-r.Context().Done()
			return
		case Unconditional:
			r.Header.Del("If-None-Match")
			r = signAgain(r)
		case None:
		}
		proxy.ServeHTTP(w, r)
	}
}

func refuse(w http.ResponseWriter, r *http.Request, status int, code string) {
	_, _ = io.Copy(io.Discard, r.Body)
	http.Error(w, "<Error><Code>"+code+"</Code><Message>"+code+"</Message></Error>", status)
}

func signAgain(r *http.Request) *http.Request {
	return signer.SignV4(*r, accessKey, secretKey, "", region)
}

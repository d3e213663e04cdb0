// Command slowbucket is a proxy for an S3 server on loopback. It answers each request that writes only after a delay.
package main

import (
	"flag"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"
)

var (
	listen = flag.String("listen", "7421", "its own `port`")
	server = flag.String("server", "7420", "the server's `port`")
	delay  = flag.Duration("delay", 200*time.Millisecond, "the time that it adds")
)

func main() {
	flag.Parse()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "127.0.0.1:" + *server})
	proxy.ModifyResponse = func(reply *http.Response) error {
		if method := reply.Request.Method; method == http.MethodPut || method == http.MethodPost {
			time.Sleep(*delay)
		}
		return nil
	}
	log.Fatal(http.ListenAndServe("127.0.0.1:"+*listen, proxy))
}

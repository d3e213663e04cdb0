// Package objects runs a real S3 server for tests, behind a proxy that injects faults.
package objects

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
)

// Bucket is the one bucket of an S3 server.
const Bucket = "s3://" + bucketName

const bucketName, accessKey, secretKey, region = "ledgerlock", "tester", "not-a-secret", "us-east-1"

// S3 is a versitygw process that only a proxy on loopback can reach.
type S3 struct {
	// Dir has a file for each object of the bucket.
	Dir string

	private string // This directory has the server's socket.
	server  *local.Process
	proxy   *httptest.Server
	faults  atomic.Pointer[func(*http.Request) Fault]
	struck  atomic.Int64
}

// StartS3 starts a server that keeps its objects under a directory.
func StartS3(dir string) (*S3, error) {
	program, err := exec.LookPath("versitygw")
	if err != nil {
		return nil, fmt.Errorf("%w: run `go install github.com/versity/versitygw/cmd/versitygw@v1.12.0`", err)
	}
	s := &S3{Dir: filepath.Join(dir, bucketName)}
	if s.private, err = os.MkdirTemp("", "s3"); err != nil { // A socket's path must be short.
		return nil, err
	}
	socket := filepath.Join(s.private, "socket")
	server := exec.Command(program, "--port", socket, "--access", accessKey, "--secret", secretKey, "--region", region, "--quiet", "--keep-alive", "posix", dir)
	server.Stderr = os.Stderr
	if err = os.MkdirAll(s.Dir, 0o700); err == nil {
		s.server, err = local.Spawn(server)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.private))
	}
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}
	s.proxy = httptest.NewServer(s.handler(&http.Transport{DialContext: dial, DisableCompression: true, MaxIdleConnsPerHost: 64}))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if conn, err := dial(context.Background(), "", ""); err == nil {
			return s, conn.Close()
		} else if time.Now().After(deadline) {
			s.Close()
			return nil, fmt.Errorf("versitygw did not start: %w", err)
		}
	}
}

// S3For starts a server for one test. A short test is skipped, since it must need no other program.
func S3For(t testing.TB) *S3 {
	if testing.Short() {
		t.Skip("it needs versitygw")
	}
	s, err := StartS3(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

// Close ends the server and the proxy. The objects stay.
func (s *S3) Close() {
	_ = s.server.Kill()
	s.proxy.CloseClientConnections()
	s.proxy.Close()
	_ = os.RemoveAll(s.private)
}

// Env has the variables that lead a command to this server, whatever the user's own settings are.
func (s *S3) Env() []string {
	return []string{
		"AWS_ENDPOINT_URL_S3=" + s.proxy.URL, "AWS_REGION=" + region, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey,
		"AWS_SESSION_TOKEN=", "AWS_CA_BUNDLE=", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

// Open returns the store under a prefix of the bucket.
func (s *S3) Open(prefix string) (backup.Store, error) {
	return place.Service{Endpoint: s.proxy.URL, Region: region, Credentials: credentials.NewStaticV4(accessKey, secretKey, "")}.Open(Bucket + "/" + prefix)
}

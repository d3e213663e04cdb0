package place

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/semaphore"
	"gopkg.in/ini.v1"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
)

// Service is a server that speaks S3.
type Service struct {
	// Endpoint is its URL.
	Endpoint string
	// Region may be empty, and the server is then asked for the bucket's.
	Region string
	// CABundle is a PEM file with the certificates to trust in place of the system's. It may be empty.
	CABundle    string
	Credentials *credentials.Credentials

	silenceLimit time.Duration // 0 stands for maxSilence.
}

// configuredService reads the variables and files that the AWS tools read. It never asks a machine's metadata service.
func configuredService() (Service, error) {
	home, _ := os.UserHomeDir()
	path := cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(cmp.Or(home, "/"), ".aws", "config"))
	config, err := ini.LoadSources(ini.LoadOptions{Loose: true, AllowNestedValues: true}, path)
	if err != nil {
		return Service{}, fmt.Errorf("%s can't be read as a file of AWS settings", path) // The library's error may quote a secret.
	}
	profile := config.Section("default")
	if name := cmp.Or(os.Getenv("AWS_PROFILE"), "default"); name != "default" {
		profile = config.Section("profile " + name)
	}
	s := Service{
		Endpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"),
			nestedEndpoint(config.Section("services "+profile.Key("services").String())), profile.Key("endpoint_url").String(), "https://s3.amazonaws.com"),
		Region:      cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), profile.Key("region").String()),
		CABundle:    cmp.Or(os.Getenv("AWS_CA_BUNDLE"), profile.Key("ca_bundle").String()),
		Credentials: credentials.NewEnvAWS(),
	}
	if os.Getenv("AWS_ACCESS_KEY_ID") == "" {
		s.Credentials = credentials.NewFileAWSCredentials("", "")
	}
	if value, err := s.Credentials.GetWithContext(nil); err != nil || value.SecretAccessKey == "" {
		return s, errors.Join(errors.New("there are no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or put them in ~/.aws/credentials"), err)
	}
	return s, nil
}

// nestedEndpoint returns what a section of services says about S3.
func nestedEndpoint(services *ini.Section) string {
	for _, line := range services.Key("s3").NestedValues() {
		if name, value, _ := strings.Cut(line, "="); strings.TrimSpace(name) == "endpoint_url" {
			return strings.TrimSpace(value)
		}
	}
	return ""
}

// Open returns the store at s3://bucket/prefix.
func (s Service) Open(where string) (blob.Store, error) {
	name, prefix, _ := strings.Cut(strings.TrimRight(strings.TrimPrefix(where, scheme), "/")+"/", "/")
	if s3utils.CheckValidBucketName(name) != nil || !fs.ValidPath(prefix+"object") {
		return nil, fmt.Errorf("%q is not of the form s3://bucket/prefix", where)
	}
	endpoint, err := url.Parse(s.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint %q is not of the form https://host:port", s.Endpoint)
	}
	transport, err := s.transport()
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: s.Credentials, Secure: endpoint.Scheme == "https", Region: s.Region, Transport: checkedReplies{transport}})
	if err != nil {
		return nil, fmt.Errorf("the S3 endpoint %q: %w", s.Endpoint, err)
	}
	return &bucket{client: client, name: name, prefix: prefix, uploads: semaphore.NewWeighted(partsInFlight), testing: semaphore.NewWeighted(1)}, nil
}

var errNoCertificate = errors.New("it has no PEM certificate")

func (s Service) transport() (*http.Transport, error) {
	transport, err := newTransport(cmp.Or(s.silenceLimit, maxSilence))
	if err != nil || s.CABundle == "" {
		return transport, err
	}
	bundle, err := os.ReadFile(s.CABundle)
	if !trustOnly(transport, bundle) {
		return nil, fmt.Errorf("the CA bundle %s: %w", s.CABundle, cmp.Or(err, errNoCertificate))
	}
	return transport, nil
}

// trustOnly reports whether a bundle has any certificate.
func trustOnly(transport *http.Transport, bundle []byte) bool {
	transport.TLSClientConfig.RootCAs = x509.NewCertPool()
	return transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(bundle)
}

func newTransport(silenceLimit time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, silenceLimit}, nil
	}
	transport.IdleConnTimeout, transport.MaxIdleConnsPerHost = silenceLimit/2, 64
	return transport, nil
}

// maxSilence ends a connection on which nothing moves. A whole request has no limit, since it may be large and the link slow.
const maxSilence = time.Minute

type watchedConn struct {
	net.Conn
	silenceLimit time.Duration
}

func (c watchedConn) Read(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silenceLimit))
	return c.Conn.Read(b)
}

func (c watchedConn) Write(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silenceLimit))
	return c.Conn.Write(b)
}

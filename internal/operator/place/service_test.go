package place

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// These tests only read settings, and connect to nothing.

func emptyHome(t *testing.T) (write func(name, text string)) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("USERPROFILE", home)
	must.Do(os.Mkdir(filepath.Join(home, ".aws"), 0o700))
	return func(name, text string) { must.Do(os.WriteFile(filepath.Join(home, ".aws", name), []byte(text), 0o600)) }
}

func TestVariablesComeBeforeFiles(t *testing.T) {
	write := emptyHome(t)
	want := func(settings string) {
		t.Helper()
		s := must.Get(configuredService())
		must.Equal(t, s.Endpoint+" "+s.Region+" "+must.Get(s.Credentials.GetWithContext(nil)).AccessKeyID, settings)
	}
	_, err := configuredService()
	must.Fail(t, err, "set AWS_ACCESS_KEY_ID")

	write("credentials", "[default]\naws_access_key_id = A\naws_secret_access_key = a\n[other]\naws_access_key_id = B\naws_secret_access_key = b\n")
	write("config", "[default]\r\nregion = one\r\nendpoint_url = http://127.0.0.1:1\r\n"+
		"[profile other]\nregion = two\nservices = own\n[services own]\ns3 =\n  endpoint_url = http://127.0.0.1:2\n")
	want("http://127.0.0.1:1 one A")
	t.Setenv("AWS_PROFILE", "other")
	want("http://127.0.0.1:2 two B")
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:3")
	t.Setenv("AWS_DEFAULT_REGION", "three")
	t.Setenv("AWS_ACCESS_KEY_ID", "C")
	_, err = configuredService()
	must.Fail(t, err, "AWS_SECRET_ACCESS_KEY")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "c")
	want("http://127.0.0.1:3 three C")
}

func TestMalformedPlacesAndEndpointsAreNamed(t *testing.T) {
	for _, where := range []string{"s3://", "s3:///prefix", "s3://bucket/../other", "s3://bucket//prefix", "s3://key:secret@bucket"} {
		_, err := Service{Endpoint: "http://127.0.0.1:1"}.Open(where)
		must.Fail(t, err, "not of the form s3://bucket/prefix")
	}
	for _, endpoint := range []string{"127.0.0.1:1", "ftp://127.0.0.1:1", "http://127.0.0.1:1/bucket"} {
		_, err := Service{Endpoint: endpoint}.Open("s3://bucket")
		must.Fail(t, err, "not of the form https://host:port")
	}
}

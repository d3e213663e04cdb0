package keycommand

import (
	"errors"
	"io/fs"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const key = "8f2d41c07be9356a8f2d41c07be9356a8f2d41c07be9356a8f2d41c07be9356a"

func name(t *testing.T, encrypt, decrypt string) {
	t.Setenv(EncryptVariable, encrypt)
	t.Setenv(DecryptVariable, decrypt)
}

func TestWithoutCommandsAKeyStaysAsItIs(t *testing.T) {
	name(t, "", "")
	must.Equal(t, must.Get(Encrypt(key)), key)
	must.Equal(t, must.Get(Decrypt(key+"\n")), key)
}

func TestAKeyComesBack(t *testing.T) {
	name(t, "gzip", "gzip -d; echo")
	text := must.Get(Encrypt(key + key + key))
	must.Equal(t, len(strings.Fields(text)), 1)
	must.Equal(t, must.Get(Decrypt(" "+text+"\r\n")), key+key+key)
	_, err := Decrypt(text[:len(text)-1])
	must.Fail(t, err, "is damaged")
}

func TestNoKeyIsWrittenThatIsPlainOrLost(t *testing.T) {
	for _, test := range []struct{ encrypt, decrypt, cause string }{
		{"", "base64 -d", "set LEDGERLOCK_ENCRYPT"},
		{"base64", "", "set LEDGERLOCK_DECRYPT"},
		{"cat", "cat", "does not encrypt"},
		{"base64", "echo another key", "does not give back"},
		{"true", "base64 -d", "printed nothing"},
		{"base64; echo no right >&2; exit 3", "base64 -d", `exit status 3): "no right"`},
		{`echo "bad input: $(cat)" >&2; exit 2`, "base64 -d", "bad input"},
		{"base64", "base64 -d >&2", "printed nothing"},
		{"base64", "set -x; key=$(base64 -d); false", "exit status 1"},
		{"yes", "base64 -d", "printed over"},
		{"base64", "no-such-program", "not found"},
	} {
		name(t, test.encrypt, test.decrypt)
		text, err := Encrypt(key)
		must.Fail(t, err, test.cause)
		must.Equal(t, text, "")
		must.Equal(t, errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), key), false)
	}
}

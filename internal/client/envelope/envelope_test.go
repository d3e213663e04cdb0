package envelope

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var sample = []File{{"conf.d/a b.conf", 0o644, []byte("listen 80;\r\n")}, {"empty", 0o644, []byte{}}, {"run", 0o755, []byte("end\n")}, {"tls/é*.key", 0o600, []byte("\x00k")}}

// Stored bundles must open in every later release, and approvals name them by their SHA-256.
func TestABundlesBytesNeverChange(t *testing.T) {
	const want = "\x00ledgerlock envelope 1 files\n0644 12 conf.d/a b.conf\nlisten 80;\r\n\n0644 0 empty\n\n0755 4 run\nend\n\n0600 2 tls/é*.key\n\x00k\nend\n"
	must.Equal(t, string(must.Get(Bundle(sample))), want)
	e := must.Get(Open([]byte("\x00ledgerlock envelope 1 approved 2\nok\n" + want)))
	must.Equal(t, fmt.Sprint(e.Files), fmt.Sprint(sample))
	must.Equal(t, string(e.Approval)+string(e.Payload), "ok"+want)
}

func TestOnlyAZeroByteAndTheWordsMakeAnEnvelope(t *testing.T) {
	for _, plain := range []string{"", "ledgerlock envelope 1 files\nend\n", "\x00ledgerlock", "# " + bundleStart} {
		e := must.Get(Open([]byte(plain)))
		must.Equal(t, string(e.Payload) == plain && e.Files == nil && e.Header == nil, true)
	}
}

func raw(entries ...string) []byte {
	contents := bundleStart
	for _, e := range entries {
		mode, name, _ := strings.Cut(e, " ")
		contents += mode + " 1 " + name + "\nx\n"
	}
	return []byte(contents + bundleEnd)
}

func TestABundleThatBreaksARuleIsRefused(t *testing.T) {
	var many []string
	for i := range MaxEntries/2 + 1 {
		many = append(many, fmt.Sprintf("0644 %04d/f", i))
	}
	whole := must.Get(Bundle(sample))
	for _, test := range []struct {
		contents []byte
		says     string
	}{
		{raw("0644 ../x"), "lead down"}, {raw("0644 /etc/x"), "lead down"}, {raw("0644 a/../../x"), "lead down"}, {raw("0644 a//b"), "lead down"},
		{raw("0644 ."), "lead down"}, {raw("0644 "), "lead down"}, {raw(`0644 ..\x`), "backslash"}, {raw("0644 a\x00"), "control"},
		{raw("0644 a\u202efnoc"), "invisible"}, {raw("0644 \xff"), "UTF-8"}, {raw("0644 .GIT/config"), "reserved"}, {raw("0644 " + ModesFile), "reserved"},
		{raw("0644 " + strings.Repeat("n", 256)), "255"}, {raw("0644 " + strings.Repeat("n/", 512) + "n"), "1024"},
		{raw("4755 a"), "0777"}, {raw("0044 a"), "owner"}, {raw("120777 link"), "damaged"},
		{raw("0644 a", "0644 a"), "twice"}, {raw("0644 b", "0644 a"), "order"}, {raw("0644 a", "0644 a.b", "0644 a/b"), "both"},
		{raw(), "at least one"}, {raw(many...), "at most 1000"},
		{whole[:len(whole)-len(bundleEnd)], "damaged"}, {append(whole[:len(whole):len(whole)], '\n'), "damaged"},
		{bytes.ReplaceAll(whole, []byte("\n"), []byte("\r\n")), "damaged"}, {bytes.Replace(whole, []byte(" 1 files"), []byte(" 2 files"), 1), "later release"},
		{Approved(nil, Approved(nil, []byte("x"))), "damaged"}, {Approved(nil, make([]byte, MaxSize)), "limit"},
	} {
		_, err := Open(test.contents)
		must.Fail(t, err, test.says)
	}
}

// FuzzOpen checks that whatever opens has just one encoding, and stays within its directory.
func FuzzOpen(f *testing.F) {
	whole := must.Get(Bundle(sample))
	for _, seed := range [][]byte{whole, Approved([]byte("a\n"), whole), Approved(nil, []byte("plain")), raw("0644 a", "0600 b/c"), raw("0644 ../x")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, contents []byte) {
		e, err := Open(contents)
		if err != nil {
			must.Equal(t, Is(contents), true)
			return
		}
		again := e.Payload
		if must.Equal(t, Is(e.Payload), e.Files != nil); e.Files != nil {
			again = must.Get(Bundle(e.Files))
		}
		if e.Header != nil {
			again = Approved(e.Approval, again)
		}
		must.Equal(t, string(again), string(contents))
		for _, file := range e.Files {
			must.Equal(t, filepath.IsLocal(file.Path) && file.Mode.IsRegular() && file.Mode == file.Mode.Perm(), true)
		}
	})
}

// tree writes files as a checkout under some umask would. A name that ends with "!" is a program.
func tree(t *testing.T, umask fs.FileMode, files map[string]string) string {
	if runtime.GOOS != "linux" {
		t.Skip("other systems can't hold these names and modes")
	}
	dir := t.TempDir()
	for name, text := range files {
		name, isProgram := strings.CutSuffix(filepath.Join(dir, name), "!")
		must.Do(os.MkdirAll(filepath.Dir(name), 0o700))
		must.Do(os.WriteFile(name, []byte(text), 0o600))
		must.Do(os.Chmod(name, map[bool]fs.FileMode{false: 0o666, true: 0o777}[isProgram]&^umask))
		for at := filepath.Dir(name); len(at) >= len(dir); at = filepath.Dir(at) {
			must.Do(os.Chmod(at, 0o777&^umask))
		}
	}
	return dir
}

func TestTheSameFilesGiveTheSameBundleOnAnyMachine(t *testing.T) {
	want := sha256.Sum256(must.Get(Bundle(sample)))
	for _, umask := range []fs.FileMode{0, 0o002, 0o022, 0o027, 0o077} {
		for _, modes := range []string{"secret *.key", "\ufeff# keys\r\n\r\n600\ttls/ \r\n", "0400 tls\nsecret ./tls/é\\*.key\n", "\xff\xfes\x00e\x00c\x00r\x00e\x00t\x00 \x00t\x00l\x00s\x00"} {
			dir := tree(t, umask, map[string]string{
				"conf.d/a b.conf": "listen 80;\r\n", "empty": "", "run!": "end\n", "tls/é*.key": "\x00k", ModesFile: modes,
				".git/HEAD": fmt.Sprint(umask), "tls/.git": "gitdir", ".DS_Store": "x", "conf.d/._a b.conf": "x", "conf.d/Thumbs.db": "x",
			})
			must.Do(os.Mkdir(dir+"/unused", 0o700))
			must.Equal(t, sha256.Sum256(must.Get(Pack(dir))), want)
		}
	}
}

func TestADirectoryThatCannotBePackedSaysWhy(t *testing.T) {
	many := map[string]string{}
	for i := range MaxEntries + 1 {
		many[fmt.Sprint(i)] = ""
	}
	for says, files := range map[string]map[string]string{
		"only in case":       {"Conf/a": "", "conf/b": ""},
		"combining":          {"e\u0301": ""},
		"backslash":          {`conf.d\a`: ""},
		"control":            {"Icon\r": ""},
		"UTF-8":              {"caf\xe9": ""},
		"at least one":       {".git/HEAD": ""},
		"too large":          {"a": strings.Repeat("x", MaxSize/2), "b": strings.Repeat("x", MaxSize/2+1)},
		"with its files'":    {"a": strings.Repeat("x", MaxSize)},
		"at most 1000":       many,
		`"secret /tls/k"`:    {"tls/k": "-----BEGIN EC " + "PRIVATE KEY-----"},
		"line 2: no file":    {"a.key": "", ModesFile: "\nsecret *.kye"},
		"line 1: give":       {"a": "", ModesFile: "a secret"},
		"from 0400 to 0777":  {"a": "", ModesFile: "4755 a"},
		"only at the top of": {"a": "", "sub/" + ModesFile: "secret a"},
	} {
		_, err := Pack(tree(t, 0o022, files))
		must.Fail(t, err, says)
	}
	dir := tree(t, 0o022, map[string]string{"a": ""})
	must.Do(os.Chmod(dir+"/a", 0o600))
	_, err := Pack(dir)
	must.Fail(t, err, "closed to other users")
	must.Do(os.Symlink("a", dir+"/0"))
	_, err = Pack(dir)
	must.Fail(t, err, "is a link")
}

func TestWhatIsUnpackedPacksToTheSameBundle(t *testing.T) {
	files := append([]File{{"[x] ", 0o640, []byte("a")}, {"key", 0o644, []byte("-----BEGIN " + "PRIVATE KEY-----")}}, sample...)
	bundle, dir := must.Get(Bundle(files)), tree(t, 0, nil)+"/new"
	must.Do(Unpack(files, dir))
	must.Equal(t, string(must.Get(Pack(dir))), string(bundle))
	must.Fail(t, Unpack(files, dir), "exists")
}

func TestChangesPairsFilesByTheirPaths(t *testing.T) {
	after := []File{{"a", 0o644, nil}, sample[0], {"run", 0o644, sample[2].Data}, {sample[3].Path, 0o644, nil}, {"z", 0o600, nil}}
	var got []string
	for c := range Changes(sample, after) {
		got = append(got, fmt.Sprint(c.Path, " ", c.Verb(), " ", c.IsSecret()))
	}
	must.Equal(t, strings.Join(got, ", "), "a added false, empty removed false, run changed false, tls/é*.key changed true, z added true")
}

func TestEveryKindOfPrivateKeyNeedsAMode(t *testing.T) {
	_, key, err := ed25519.GenerateKey(nil)
	must.Do(err)
	armored := func(label string) string { return "# a comment\n-----BEGIN " + label + "-----\nAAAA\n" }
	for _, text := range []string{
		armored("NEBULA X25519 PRIVATE KEY"), armored("TSS2 PRIVATE KEY"), armored("PGP PRIVATE KEY BLOCK"), armored("OpenVPN Static key V1"),
		armored("PUBLIC KEY") + armored("SM2 PRIVATE KEY"), "---- BEGIN SSH2 ENCRYPTED PRIVATE KEY ----", `{"private_key": "-----BEGIN PRIVATE KEY-----\nAAAA"}`,
		"\xff\xfe" + strings.Join(strings.Split(armored("RSA PRIVATE KEY"), ""), "\x00") + "\x00",
		"PuTTY-User-Key-File-3: ssh-ed25519\r\n", "AGE-SECRET-KEY-1QQQQ", "[Interface]\nPrivateKey = " + strings.Repeat("A", 43) + "=\n",
		"Private-key-format: v1.3\n", "untrusted comment: minisign encrypted secret key\n", `{"kty": "OKP", "d": "AAAA"}`, "    client-key-data: LS0t\n",
		"tls.key: " + base64.StdEncoding.EncodeToString([]byte(armored("EC PRIVATE KEY")[12:])), "private-key=" + strings.Repeat("A", 43) + "=",
		"\x30\x0e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x71\x04\x02ab", // This is PKCS #8 for Ed448, which Go lacks.
		string(must.Get(x509.MarshalPKCS8PrivateKey(key))), "\x30\x82\x01\x00" + "\x06\x0b\x2a\x86\x48\x86\xf7\x0d\x01\x0c\x0a\x01\x02",
	} {
		_, err := Pack(tree(t, 0o022, map[string]string{"k": text}))
		must.Fail(t, err, "holds a private key")
	}
	for _, text := range []string{
		armored("CERTIFICATE"), armored("RSA PUBLIC KEY"), armored("PGP PUBLIC KEY BLOCK"), "PrivateKey = /etc/key\n", `{"kty": "OKP", "x": "AAAA"}`,
		"# --- BEGIN ssh key settings ---", "ca.crt: " + base64.StdEncoding.EncodeToString([]byte(armored("CERTIFICATE")[12:])),
		"# put the PRIVATE KEY in tls/\n", string(must.Get(x509.MarshalPKIXPublicKey(key.Public()))),
	} {
		must.Get(Pack(tree(t, 0o022, map[string]string{"k": text})))
	}
}

func TestWhatIsClosedByAnythingButAUmaskNeedsAMode(t *testing.T) {
	for _, c := range []struct {
		umask fs.FileMode
		modes map[string]fs.FileMode
	}{
		{0o022, map[string]fs.FileMode{"tls": 0o700}},
		{0o022, map[string]fs.FileMode{"tls": 0o711}},
		{0o022, map[string]fs.FileMode{"tls": 0o750, "tls/deep": 0o750, "tls/deep/k": 0o640}},
		{0o022, map[string]fs.FileMode{".": 0o700, "tls": 0o700, "tls/deep": 0o700, "tls/deep/k": 0o600}},
		{0o022, map[string]fs.FileMode{"tls/deep/k": 0o604}},
		{0o027, map[string]fs.FileMode{"tls/deep/k": 0o600}},
	} {
		dir := tree(t, c.umask, map[string]string{"main": "", "tls/deep/k": ""})
		for name, mode := range c.modes {
			must.Do(os.Chmod(filepath.Join(dir, name), mode))
		}
		_, err := Pack(dir)
		must.Fail(t, err, `"tls/deep/k" is closed to other users`)
		must.Do(os.WriteFile(filepath.Join(dir, ModesFile), []byte("secret k\n0755 /"), 0o600))
		must.Get(Pack(dir))
	}
	dir := tree(t, 0o022, map[string]string{"main": "", "sub/a": ""})
	must.Do(os.Chmod(dir, 0o700))
	_, err := Pack(dir)
	must.Fail(t, err, "the directory is closed")
	must.Do(os.WriteFile(filepath.Join(dir, ModesFile), []byte("0755  /\r\n"), 0o600))
	must.Get(Pack(dir))
}

func TestARuleThatWouldNotBeFollowedIsAnError(t *testing.T) {
	for _, pattern := range []string{"**/*.env", "a/**", "[!b]/*.env", "[[:alpha:]]/*.env", "!b"} {
		_, err := Pack(tree(t, 0o022, map[string]string{"a/x.env": "", "!b": "", "x.env": "", ModesFile: "secret " + pattern}))
		must.Fail(t, err, "not supported")
	}
	for _, name := range []string{ModesFile + ".txt", "ledgerlock-modes", ".Ledgerlock_Modes"} {
		_, err := Pack(tree(t, 0o022, map[string]string{"a": "", name: "secret a"}))
		must.Fail(t, err, "would not be read")
	}
	dir := tree(t, 0o022, map[string]string{"repo/fleet/app/a": "", "repo/" + ModesFile: "secret fleet/*/a"})
	must.Do(os.Symlink("repo/fleet/app", dir+"/link"))
	for _, bundle := range []string{"/repo/fleet/app", "/link"} {
		_, err := Pack(dir + bundle)
		must.Fail(t, err, "would not be read")
	}
}

// Package keycommand keeps the root keys and the CA's key encrypted in their files, by commands that the admin names.
//
// The commands come from the environment and never from a file, so reading somebody else's file runs nothing of theirs.
// A process that can decrypt a key never writes one in the clear.
package keycommand

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"time"
)

// These variables each hold a shell command that reads its standard input, and prints the result.
const (
	EncryptVariable = "LEDGERLOCK_ENCRYPT"
	DecryptVariable = "LEDGERLOCK_DECRYPT"
)

const (
	// prefix starts an encrypted key. The command's output follows, in base64.
	prefix    = "encrypted:"
	timeout   = time.Minute
	maxOutput = 64 << 10
)

// InUse reports whether new keys are to be encrypted.
func InUse() bool { return os.Getenv(EncryptVariable) != "" || os.Getenv(DecryptVariable) != "" }

// Encrypt returns what a file is to hold in place of a key's text. That is the text itself, unless the commands are in use.
// It decrypts the result once, since a key that can't be read back would take all data with it.
func Encrypt(key string) (string, error) {
	if !InUse() {
		return key, nil
	}
	encrypted, err := run(EncryptVariable, key)
	if err != nil {
		return "", fmt.Errorf("cannot encrypt the key: %w", err)
	}
	if strings.Contains(encrypted, key) {
		return "", fmt.Errorf("the command in %s does not encrypt: it printed the key", EncryptVariable)
	}
	text := prefix + base64.StdEncoding.EncodeToString([]byte(encrypted))
	back, err := Decrypt(text)
	if err != nil {
		return "", err
	}
	if back != key {
		return "", fmt.Errorf("the command in %s does not give back what the one in %s was given", DecryptVariable, EncryptVariable)
	}
	return text, nil
}

// Decrypt returns the key's text, given what Encrypt returned. Space around either is dropped.
func Decrypt(text string) (string, error) {
	encoded, isEncrypted := strings.CutPrefix(strings.TrimSpace(text), prefix)
	if !isEncrypted {
		return encoded, nil
	}
	encrypted, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return "", fmt.Errorf("the encrypted key is damaged: %w", err)
	}
	key, err := run(DecryptVariable, string(encrypted))
	if err != nil {
		return "", fmt.Errorf("cannot decrypt the key: %w", err)
	}
	return strings.TrimSpace(key), nil
}

type call struct{ command, input string }

// outputs has the result of every call that has succeeded. So a node that reads its folder again runs nothing for the keys that it has.
var outputs = struct {
	sync.Mutex
	of map[call]string
}{of: map[call]string{}}

func run(variable, input string) (string, error) {
	c := call{os.Getenv(variable), input}
	if c.command == "" {
		return "", fmt.Errorf("set %s to the command for that", variable)
	}
	outputs.Lock()
	defer outputs.Unlock()
	if output, known := outputs.of[c]; known {
		return output, nil
	}
	output, err := c.run()
	if err != nil {
		// The cause is not wrapped, or a missing shell would pass for a missing key file.
		return "", fmt.Errorf("the command in %s %s", variable, err.Error())
	}
	outputs.of[c] = output
	return output, nil
}

func (c call) run() (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var output, complaint boundedBuffer
	cmd := exec.CommandContext(ctx, "sh", "-c", c.command)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = strings.NewReader(c.input), &output, &complaint, time.Second
	switch err := cmd.Run(); {
	case ctx.Err() != nil:
		return "", fmt.Errorf("did not end within %v", timeout)
	case len(output) > maxOutput:
		return "", fmt.Errorf("printed over %d bytes", maxOutput)
	case err != nil && !errors.Is(err, exec.ErrWaitDelay): // A command such as gpg may leave a daemon behind.
		return "", fmt.Errorf("failed (%w): %.500q", err, withoutKeys(complaint))
	case len(output) == 0:
		return "", fmt.Errorf("printed nothing: %.500q", withoutKeys(complaint))
	}
	return string(output), nil
}

// keyLike matches a root key in hexadecimal, the line of a CA's key in PEM, and the lines of either in base64.
var keyLike = regexp.MustCompile(`([A-Za-z0-9+/]{64,}\r?\n?)+[A-Za-z0-9+/=]*`)

// withoutKeys makes what a command has said fit for a log. One that fails may quote its input, or its result.
func withoutKeys(complaint []byte) []byte {
	return keyLike.ReplaceAll(bytes.TrimSpace(complaint), []byte("[hidden]"))
}

// boundedBuffer fails once it holds more than maxOutput.
type boundedBuffer []byte

func (b *boundedBuffer) Write(p []byte) (int, error) {
	if *b = append(*b, p...); len(*b) > maxOutput {
		return 0, bytes.ErrTooLarge
	}
	return len(p), nil
}

package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/ledgerlock/ledgerlock"
)

// entityTag has the hash too, since a version's number can come again after an accepted loss.
func entityTag(head ledgerlock.Head) string { return fmt.Sprintf(`"%d-%s"`, head.Version, head.Hash) }

// unquoted returns a header's value, with or without the quotes that its standard asks for.
// Several values come back as a list, which no parser here takes.
func unquoted(h http.Header, name string) (value string, given bool) {
	values := h.Values(name)
	value = strings.Join(values, ",")
	if len(value) > 1 && value[0] == '"' && value[len(value)-1] == '"' {
		value = value[1 : len(value)-1]
	}
	return value, len(values) > 0
}

// namesHead reports whether a read's condition lists a head's ETag, or is *.
// If-None-Match also takes a weak tag. If-Match also takes the version's number, as it does in a write.
func namesHead(h http.Header, name string, head ledgerlock.Head) bool {
	for tag := range strings.SplitSeq(strings.Join(h.Values(name), ","), ",") {
		if tag = strings.TrimSpace(tag); name == "If-None-Match" {
			tag = strings.TrimPrefix(tag, "W/")
		}
		if bare := strings.Trim(tag, `"`); tag == "*" || `"`+bare+`"` == entityTag(head) || name == "If-Match" && bare == fmt.Sprint(head.Version) {
			return true
		}
	}
	return false
}

// idempotencyKey is required. If the gateway minted one for a write without, a repeat would commit a second time.
func idempotencyKey(h http.Header) (ledgerlock.ID, error) {
	text, given := unquoted(h, "Idempotency-Key")
	if !given {
		return ledgerlock.ID{}, badRequest("a write needs the header Idempotency-Key: POST /v1/ids mints one")
	}
	id, err := ledgerlock.ParseID(text)
	if err != nil {
		return id, badRequest("Idempotency-Key: %v: POST /v1/ids mints one", err)
	}
	return id, nil
}

// expectedHead returns nil if any head will do. It refuses each condition that it could not enforce.
func expectedHead(h http.Header) (*ledgerlock.Head, error) {
	match, hasMatch := unquoted(h, "If-Match")
	none, hasNone := unquoted(h, "If-None-Match")
	switch {
	case len(h.Values("If-Unmodified-Since")) > 0 || hasNone && (hasMatch || none != "*"):
		return nil, badRequest("a write takes one condition: If-Match with a head, or If-None-Match: * to create the object")
	case hasNone:
		return new(ledgerlock.Head), nil
	case !hasMatch:
		return nil, nil
	}
	number, hash, hasHash := strings.Cut(match, "-")
	version, err := strconv.ParseUint(number, 10, 64)
	head := ledgerlock.Head{Version: ledgerlock.Version(version)}
	if err == nil && hasHash {
		err = head.Hash.UnmarshalText([]byte(hash))
	}
	if err != nil || hasHash && head.Hash.IsZero() != (version == 0) {
		return nil, badRequest("If-Match is one ETag, or one version's number, and not %.100q", match)
	}
	return &head, nil
}

package link

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The statuses that sending a request again won't change. Package ledgerlock exports and explains them.
var (
	ErrInvalid    = errors.New("invalid request")
	ErrDenied     = errors.New("permission denied")
	ErrTooOld     = errors.New("the ID is too old to tell")
	ErrOverQuota  = errors.New("over quota")
	ErrDamaged    = errors.New("the contents are damaged on every replica")
	ErrRolledBack = errors.New("the shard has been rolled back")
)

// StatusError is the error that a reply's status stands for, or nil if that is OK.
func StatusError(reply *pb.Reply) error {
	var kind error
	switch reply.Status {
	case pb.Reply_OK:
		return nil
	case pb.Reply_INVALID:
		kind = ErrInvalid
	case pb.Reply_DENIED:
		kind = ErrDenied
	case pb.Reply_TOO_OLD:
		kind = ErrTooOld
	case pb.Reply_HALTED:
		kind = ErrRolledBack
	case pb.Reply_OVER_QUOTA:
		kind = ErrOverQuota
	case pb.Reply_UNACKNOWLEDGED:
		kind = ErrLost
	case pb.Reply_DAMAGED:
		kind = ErrDamaged
	default:
		kind = fmt.Errorf("the node answered %s", reply.Status)
	}
	switch reply.Detail {
	case "":
		return kind
	case pb.UnknownCall:
		return fmt.Errorf("%w: a node runs an earlier release, which lacks this feature: %s", kind, pb.HowToUpgrade)
	}
	return fmt.Errorf("%w: %s", kind, Printable(reply.Detail))
}

// Printable quotes a node's text if a terminal might take any of it for a command.
func Printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) || r == '\ufffd' }) {
		return strconv.Quote(text)
	}
	return strings.Clone(text)
}

// ErrMayNotWrite goes with ErrDenied if the profile itself lacks the right to write, and not if a node has refused it, as after a revocation.
var ErrMayNotWrite = errors.New("may not write")

// ErrLost means that an admin has accepted a loss, which the caller has to acknowledge.
var ErrLost = errors.New("a version has been lost, or may have been")

// Timeout is the cause of a context that ends because the cluster has not answered in time.
type Timeout string

// Timeoutf formats one.
func Timeoutf(format string, args ...any) error { return Timeout(fmt.Sprintf(format, args...)) }

func (t Timeout) Error() string { return string(t) }

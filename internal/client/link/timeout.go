package link

import "fmt"

// Timeout is the cause of a context that ends because the cluster has not answered in time.
type Timeout string

// Timeoutf formats one.
func Timeoutf(format string, args ...any) error { return Timeout(fmt.Sprintf(format, args...)) }

func (t Timeout) Error() string { return string(t) }

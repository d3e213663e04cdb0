package topology

import "syscall"

type descriptor = syscall.Handle

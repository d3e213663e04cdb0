package wire

import (
	"io"
	"net"
	"syscall"
	"unsafe"
)

// quick reads and writes a socket without telling Go's scheduler. These calls never wait, but a large one lasts long enough
// for the scheduler to suspect that, and hand its work to another thread. Waking that costs more than the call.
type quick struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out transfer
}

// transfer is the call under way in one direction.
type transfer struct {
	trap    uintptr
	rest    []byte
	errno   syscall.Errno
	attempt func(fd uintptr) (done bool)
}

// quicken is for a connection with one reader and one writer at a time.
func quicken(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	q := &quick{TCPConn: tcp, raw: raw, in: transfer{trap: syscall.SYS_READ}, out: transfer{trap: syscall.SYS_WRITE}}
	q.in.attempt, q.out.attempt = q.in.try, q.out.try
	return q
}

func (t *transfer) try(fd uintptr) (done bool) {
	var n uintptr
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		n, _, t.errno = syscall.RawSyscall(t.trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.rest))), uintptr(len(t.rest)))
	}
	if t.errno == 0 {
		t.rest = t.rest[n:]
	}
	return t.errno != syscall.EAGAIN
}

// once makes one call that succeeds or fails, as soon as the socket is ready.
func (t *transfer) once(name string, p []byte, whenReady func(func(uintptr) bool) error) (n int, err error) {
	t.rest = p
	if err = whenReady(t.attempt); err == nil && t.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Err: t.errno}
	}
	n, t.rest = len(p)-len(t.rest), nil
	return n, err
}

func (q *quick) Read(p []byte) (int, error) {
	n, err := q.in.once("read", p, q.raw.Read)
	if n == 0 && len(p) > 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (q *quick) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = q.out.once("write", p[written:], q.raw.Write)
	}
	return written, err
}

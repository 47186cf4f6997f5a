package sock

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// A Pipe is one end of a pipe. Like a Conn's, its reads and writes wake no other thread.
type Pipe struct{ raw syscall.RawConn }

// NewPipe takes a file from os.Pipe, or one that was in non-blocking mode when it was opened.
func NewPipe(f *os.File) Pipe {
	raw, _ := f.SyscallConn() // it fails only for a nil file
	return Pipe{raw}
}

func (p Pipe) Read(b []byte) (int, error) {
	n, err := await(p.raw.Read, readPipe, b)
	if n == 0 && err == nil && len(b) > 0 {
		err = io.EOF
	}
	return n, err
}

func (p Pipe) Write(b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		var more int
		more, err = await(p.raw.Write, writePipe, b[n:])
		n += more
	}
	return n, err
}

// await makes a call once the pipe is ready for it.
func await(poll func(func(fd uintptr) bool) error, call func(uintptr, []byte) (int, error), b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	if closed := poll(func(fd uintptr) bool {
		n, err = call(fd, b)
		return !errors.Is(err, syscall.EAGAIN)
	}); closed != nil {
		return 0, closed
	}
	return max(n, 0), err
}

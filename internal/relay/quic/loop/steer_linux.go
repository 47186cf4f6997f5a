package loop

import (
	"errors"
	"os"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/relay/quic"
)

// steering returns the program that the kernel runs on each datagram. Its result counts the sockets in the order of binding.
func steering(few, all uint32) []bpf.Instruction {
	const shortIDAt, longIDAt = 1, 6
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: 0, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: longHeaderBit, SkipTrue: 2},
		bpf.LoadAbsolute{Off: shortIDAt + 1, Size: 1},
		bpf.RetA{},
		// A long header has the server's ID once the client knows it. A client's own ID that looks like one does no harm.
		bpf.LoadAbsolute{Off: longIDAt, Size: 2},
		bpf.ALUOpConstant{Op: bpf.ALUOpXor, Val: quic.IDMark << 8},
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: all, SkipTrue: 3},
		// Until then it has the random one that the client chose, and goes to a door.
		bpf.LoadAbsolute{Off: longIDAt + 4, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: few},
		bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: all},
		bpf.RetA{},
	}
}

func (s *batchSocket) steer(few, all int) error {
	program, err := bpf.Assemble(steering(uint32(few), uint32(all)))
	if err != nil {
		return err
	}
	var filter []unix.SockFilter
	for _, i := range program {
		filter = append(filter, unix.SockFilter{Code: i.Op, Jt: i.Jt, Jf: i.Jf, K: i.K})
	}
	raw, _ := s.file.SyscallConn() // it fails only for a nil connection
	closed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	return errors.Join(closed, os.NewSyscallError("setsockopt", err))
}

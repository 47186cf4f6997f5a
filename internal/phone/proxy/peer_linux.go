package proxy

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// NeedsKey says whether the owner's programs must send the key over TCP. Linux can tell whose a connection is.
const NeedsKey = false

// These are the kernel's inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg, from sock_diag(7).
type (
	socketID struct {
		SourcePort, DestinationPort [2]byte
		Source, Destination         [16]byte
		Interface                   uint32
		Cookie                      [2]uint32
	}
	diagRequest struct {
		Header                       unix.NlMsghdr
		Family, Protocol, Extra, Pad uint8
		States                       uint32
		ID                           socketID
	}
	diagReply struct {
		Header                                 unix.NlMsghdr
		Family, State, Timer, Retransmits      uint8
		ID                                     socketID
		Expires, Received, Unsent, User, Inode uint32
	}
)

// userOf asks the kernel who owns the socket on this machine that is connected from one address to another.
func userOf(from, to netip.AddrPort) (user int, ok bool) {
	const all = ^uint32(0)
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: all, ID: socketID{Cookie: [2]uint32{all, all}}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if from.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], from.Port())
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], to.Port())
	copy(request.ID.Source[:], from.Addr().Unmap().AsSlice())
	copy(request.ID.Destination[:], to.Addr().Unmap().AsSlice())
	message, _ := binary.Append(nil, binary.NativeEndian, request) // it has a fixed size

	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, false
	}
	defer unix.Close(kernel)
	if _, err := unix.Write(kernel, message); err != nil {
		return 0, false
	}
	answer := make([]byte, 4<<10)
	n, err := unix.Read(kernel, answer)
	if err != nil {
		return 0, false
	}
	var reply diagReply
	if _, err := binary.Decode(answer[:n], binary.NativeEndian, &reply); err != nil {
		return 0, false
	}
	// A socket that its program has closed has no inode, and is reported as root's. With no such connection,
	// the kernel describes a listener on that port instead, which has no destination.
	found := reply.Header.Type == unix.SOCK_DIAG_BY_FAMILY && reply.Inode != 0 && reply.ID.DestinationPort == request.ID.DestinationPort
	return int(reply.User), found
}

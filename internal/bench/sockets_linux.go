package bench

import (
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The layout of the sock_diag(7) messages, from linux/inet_diag.h.
const (
	diagRequestBytes = 56 // struct inet_diag_req_v2
	diagMessageBytes = 72 // struct inet_diag_msg
	diagPortOffset   = 4
	diagCookieOffset = 44
	diagInodeOffset  = 68
	// diagInfoAttribute is INET_DIAG_INFO, whose payload is a struct tcp_info.
	diagInfoAttribute = 2
	// diagEstablishedMask selects the state TCP_ESTABLISHED.
	diagEstablishedMask = 1 << 1
)

// readSocketUsage returns the totals of the open IPv4 TCP connections of the
// processes pids, by socket cookie. Unlike the counters of the loopback interface,
// they exclude the traffic of other programs.
func readSocketUsage(pids []int) (map[uint64]socketUsage, error) {
	ownedFiles := map[string]bool{}
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			targets, _ := process.FileDescriptorTargets() // A process that has exited has none.
			for _, target := range targets {
				ownedFiles[target] = true
			}
		}
	}
	sockets := map[uint64]socketUsage{}
	err := dumpSockets(func(message []byte) {
		if !ownedFiles[fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(message[diagInodeOffset:]))] {
			return
		}
		info := parseTCPInfo(message[diagMessageBytes:])
		sockets[binary.NativeEndian.Uint64(message[diagCookieOffset:])] = socketUsage{
			localPort:     binary.BigEndian.Uint16(message[diagPortOffset:]),
			sentBytes:     int64(info.Bytes_sent),
			receivedBytes: int64(info.Bytes_received),
			sentSegments:  int64(info.Data_segs_out),
		}
	})
	if err != nil {
		return nil, fmt.Errorf("list TCP sockets through netlink: %w", err)
	}
	return sockets, nil
}

// dumpSockets calls handle with the inet_diag_msg and the attributes of each connection.
func dumpSockets(handle func(message []byte)) error {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	request := make([]byte, unix.SizeofNlMsghdr+diagRequestBytes)
	binary.NativeEndian.PutUint32(request, uint32(len(request)))
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST|unix.NLM_F_DUMP)
	copy(request[unix.SizeofNlMsghdr:], []byte{unix.AF_INET, unix.IPPROTO_TCP, 1 << (diagInfoAttribute - 1)})
	binary.NativeEndian.PutUint32(request[unix.SizeofNlMsghdr+4:], diagEstablishedMask)
	if err := unix.Sendto(descriptor, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return err
	}
	buffer := make([]byte, 64<<10)
	for {
		length, err := unix.Read(descriptor, buffer)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:length])
		if err != nil {
			return err
		}
		for _, message := range messages {
			if message.Header.Type == unix.NLMSG_DONE || message.Header.Type == unix.NLMSG_ERROR {
				if code := int32(binary.NativeEndian.Uint32(message.Data)); code < 0 {
					return unix.Errno(-code)
				}
				return nil
			}
			handle(message.Data)
		}
	}
}

// parseTCPInfo returns the tcp_info among attributes, or zeros.
func parseTCPInfo(attributes []byte) (info unix.TCPInfo) {
	for len(attributes) >= unix.SizeofRtAttr {
		length := int(binary.NativeEndian.Uint16(attributes))
		if length < unix.SizeofRtAttr || length > len(attributes) {
			break
		}
		if binary.NativeEndian.Uint16(attributes[2:]) == diagInfoAttribute {
			copy((*[unix.SizeofTCPInfo]byte)(unsafe.Pointer(&info))[:], attributes[unix.SizeofRtAttr:length])
		}
		attributes = attributes[min((length+3)&^3, len(attributes)):]
	}
	return info
}

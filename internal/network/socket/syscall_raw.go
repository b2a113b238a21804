//go:build linux && !race

package socket

import (
	"syscall"
	"unsafe"
)

func readNonblocking(descriptor int, buffer []byte) (int, error) {
	return callKernel(syscall.SYS_READ, descriptor, buffer)
}

func writeNonblocking(descriptor int, content []byte) (int, error) {
	return callKernel(syscall.SYS_WRITE, descriptor, content)
}

func callKernel(callNumber uintptr, descriptor int, buffer []byte) (int, error) {
	byteCount, _, errno := syscall.RawSyscall(callNumber, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

//go:build !amd64 || purego

package warm

import (
	"runtime"
	"unsafe"
)

//go:norace
func fetch(first unsafe.Pointer, size uintptr) {
	bytes := unsafe.Slice((*byte)(first), size)
	sum := bytes[len(bytes)-1]
	for at := 0; at < len(bytes); at += cacheLine {
		sum += bytes[at]
	}
	runtime.KeepAlive(sum)
}

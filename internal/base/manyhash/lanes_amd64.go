//go:build !purego

package manyhash

import (
	"crypto/sha256"
	"unsafe"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

//go:generate sh -c "go -C ../../../asmgen run ./sha256 >lanes_amd64.s"

// kernels returns those that this processor has, the fastest first.
func kernels() (all []kernel) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL {
		all = append(all, sum16)
	}
	if cpu.X86.HasAVX && cpuid.CPU.Has(cpuid.SHA) {
		all = append(all, sumInPairs)
	}
	return all
}

func sumInPairs(sums *[lanes][32]byte, messages *byte, blocks int) {
	for i := 0; i < lanes; i += 2 {
		sumPair((*[2][32]byte)(sums[i:]), (*byte)(unsafe.Add(unsafe.Pointer(messages), i*blocks*sha256.BlockSize)), blocks)
	}
}

//go:noescape
func sumPair(sums *[2][32]byte, messages *byte, blocks int)

//go:noescape
func sum16(sums *[16][32]byte, messages *byte, blocks int)

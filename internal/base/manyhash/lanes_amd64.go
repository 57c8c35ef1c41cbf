//go:build !purego

package manyhash

import "golang.org/x/sys/cpu"

//go:generate sh -c "go -C ../../../asmgen run ./sha256 >lanes_amd64.s"

var vectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

// sum16 hashes sixteen padded messages of the given number of blocks, which lie end to end.
//
//go:noescape
func sum16(sums *[16][32]byte, messages *byte, blocks int)

//go:build amd64 && !purego

package lanes

import "golang.org/x/sys/cpu"

// A target is a kind of processor that the kernels have a branch for. Each can also run the branches of those after it.
type target uint8

const (
	ifma target = iota
	avx512
	avx2
	noLanes
)

// chosen is read by the assembly.
var chosen = bestTarget()

// Available says whether this processor has the lanes. If not, nothing else here may be called.
var Available = chosen != noLanes

// Worthwhile reports whether the lanes check so many claims faster than voi does: see journal/lanes-without-ifma.md.
func Worthwhile(claims int) bool {
	return Available && claims >= [...]int{ifma: 2, avx512: 8, avx2: 48}[chosen]
}

func bestTarget() target {
	wide := cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL
	switch {
	case !cpu.X86.HasAVX2 || !cpu.X86.HasFMA:
		return noLanes
	case !wide:
		return avx2
	case !cpu.X86.HasAVX512IFMA:
		return avx512
	}
	return ifma
}

// Command ed25519 prints the kernels of keys/internal/lanes, whose kernels.go says
// what each one takes and gives. Each has a branch for every target.
//
// Every value here carries the largest number that any of its lanes can hold.
// The generator stops if a sum could overflow, a difference could go below
// zero, a factor could exceed the multiplier's bits, or a result could exceed
// what its place in memory promises to the next kernel. So the assembly exists
// only if the bounds hold for all inputs.
package main

import (
	"flag"
	"os"

	"github.com/mmcloughlin/avo/build"
)

// asm collects the instructions. As in Go's assembly, the destination comes last.
var asm = build.NewContext()

func main() {
	defaults := build.NewFlags(new(flag.FlagSet))
	asm.ConstraintExpr("!purego")

	transposeKernels()
	sha512Kernel()
	scalarKernels()
	fieldKernels()
	encodingKernels()
	pointKernels()
	bucketKernels()

	os.Exit(build.Main(defaults.Config(), asm))
}

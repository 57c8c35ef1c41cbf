//go:build faults

package sim

// slowCases run only with the faults tag.
const slowCases = true

const defaultSeeds = 1000

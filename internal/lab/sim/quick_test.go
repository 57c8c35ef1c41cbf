//go:build !faults

package sim

const slowCases = false

const defaultSeeds = 12

//go:build !faults

package sim

const slowCases = false

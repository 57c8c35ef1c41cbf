//go:build faults

package slow

// HasFaultsTag reports whether the slowest cases run too.
const HasFaultsTag = true

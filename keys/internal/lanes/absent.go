//go:build !amd64 || purego

package lanes

import "harbor.example/kestrel/chain"

// Available says that this build has no lanes, so nothing else here may be called.
const Available = false

// Worthwhile is false for any number of claims.
func Worthwhile(int) bool { return false }

// Forged needs the lanes.
func Forged([]chain.Claim) []int { panic("this build has no lanes") }

// AddressesOfPublicSeeds needs the lanes.
func AddressesOfPublicSeeds([]chain.Key, func(int) [32]byte) { panic("this build has no lanes") }

package keys

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// CheckPayee refuses an address that no seed gives, since money sent there is
// gone. Only one in 16 strings of hex digits is a point of the curve's main subgroup.
func CheckPayee(address chain.Key) error { return CheckPayees([]chain.Key{address})[0] }

// CheckPayees is CheckPayee for each address, and several times as fast for thousands.
func CheckPayees(addresses []chain.Key) []error {
	hash := sha256.New()
	for i := range addresses {
		hash.Write(addresses[i][:])
	}
	list := chain.Hash(hash.Sum(nil))
	if passed := lastPassed.Load(); passed != nil && *passed == list {
		return make([]error, len(addresses))
	}
	failures := checkPayees(addresses)
	if cmp.Or(failures...) == nil {
		lastPassed.Store(&list)
	}
	return failures
}

// lastPassed is the hash of the last list with no bad address. A payroll's is checked when it is read, previewed and paid.
var lastPassed atomic.Pointer[chain.Hash]

func checkPayees(addresses []chain.Key) []error {
	failures := make([]error, len(addresses))
	cores.Split(len(addresses), func(from, to int) {
		points := make([]curve.EdwardsPoint, to-from)
		for i := range points {
			if _, err := points[i].SetCompressedY((*curve.CompressedEdwardsY)(&addresses[from+i])); err != nil {
				points[i].Identity() // which has a small order
			}
		}
		allFree := len(points) > heaps*shuffles && heapsAreTorsionFree(points)
		for i := range points {
			if address := addresses[from+i]; address.IsExit() || address.IsSource() {
				failures[from+i] = fmt.Errorf("%s is an exit or a deposit's source, and no wallet's address", address)
			} else if points[i].IsSmallOrder() || (!allFree && !points[i].IsTorsionFree()) {
				failures[from+i] = fmt.Errorf("%s is no wallet's address, so it is mistyped", addresses[from+i])
			}
		}
	})
	return failures
}

const heaps, shuffles = 64, 8

// heapsAreTorsionFree adds the points up in random heaps, and checks only the sums. A lone point outside the main
// subgroup always shows. Several cancel in one shuffle at most once in 64 times, and so in all at most once in 2^48.
func heapsAreTorsionFree(points []curve.EdwardsPoint) bool {
	for range shuffles {
		var sums [heaps]curve.EdwardsPoint
		for i := range sums {
			sums[i].Identity()
		}
		for i := range points {
			sum := &sums[rand.N(heaps)]
			sum.Add(sum, &points[i])
		}
		for i := range sums {
			if !sums[i].IsTorsionFree() {
				return false
			}
		}
	}
	return true
}

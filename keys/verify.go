package keys

import (
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/keys/internal/lanes"
)

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verifier is the real chain.Verifier. It keeps no cache. Batches go through
// the lanes of AVX2 or AVX-512 where the processor has them, and all else through
// curve25519-voi. The two give the same answers, so a cluster may mix them.
type Verifier struct{}

// Verify checks one signature.
func (Verifier) Verify(c chain.Claim) bool {
	return ed25519.VerifyWithOptions(c.Key[:], c.Digest[:], c.Signature[:], zip215)
}

// Forged checks the claims in batches, across all cores.
func (v Verifier) Forged(claims []chain.Claim) (bad []int) {
	var mu sync.Mutex
	cores.Split(len(claims), func(from, to int) {
		found := v.forged(claims[from:to])
		mu.Lock()
		defer mu.Unlock()
		for _, i := range found {
			bad = append(bad, from+i)
		}
	})
	slices.Sort(bad)
	return bad
}

func (v Verifier) forged(claims []chain.Claim) (bad []int) {
	if lanes.Worthwhile(len(claims)) {
		return lanes.Forged(claims)
	}
	if len(claims) > 1 {
		batch := ed25519.NewBatchVerifierWithCapacity(len(claims))
		batch.ForceNoPublicKeyExpansion()
		for i := range claims {
			c := &claims[i]
			batch.AddWithOptions(c.Key[:], c.Digest[:], c.Signature[:], zip215)
		}
		if batch.VerifyBatchOnly(nil) {
			return nil
		}
	}
	for i, c := range claims {
		if !v.Verify(c) {
			bad = append(bad, i)
		}
	}
	return bad
}

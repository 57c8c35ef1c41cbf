//go:build amd64 && !purego

package lanes

import "harbor.example/kestrel/chain"

// AddressesOfPublicSeeds sets each address to the public key of seed(i), as in RFC 8032.
// The memory that it reads gives the private keys away, so it is only for seeds that anyone may know.
func AddressesOfPublicSeeds(addresses []chain.Key, seed func(i int) [32]byte) {
	w := new(struct {
		powers
		points [runLength]point
		entry  point
	})
	for first := 0; first < len(addresses); first += runLength * laneCount {
		groups := min(runLength, groupsFor(len(addresses)-first))
		for g := range groups {
			var seeds [laneCount][32]byte
			for lane := range seeds {
				seeds[lane] = seed(min(first+g*laneCount+lane, len(addresses)-1))
			}
			secret := secretScalars(&seeds)
			basePoint().multiply(&w.points[g], &w.entry, &secret)
			beginEncoding(&w.base[g], &w.points[g])
		}
		w.raise(groups)
		for g := range groups {
			var encoded words
			finishEncoding(&encoded, &w.result[g], &w.points[g])
			var rows [laneCount]*[32]byte
			for lane := range rows {
				rows[lane] = (*[32]byte)(&addresses[min(first+g*laneCount+lane, len(addresses)-1)])
			}
			scatterWords(&rows, &encoded)
		}
	}
}

// secretScalars hashes the seeds and clamps the first half of each hash.
func secretScalars(seeds *[laneCount][32]byte) words {
	var rows [laneCount]*[32]byte
	for lane := range rows {
		rows[lane] = &seeds[lane]
	}
	var block [4]words
	var digest [2]words
	gatherWords(&block[0], &rows)
	pad(&block, 1)
	hashBlock(&digest, &block)
	secret := digest[0]
	for lane := range laneCount {
		secret[0][lane] &^= 7
		secret[3][lane] = secret[3][lane]&^(1<<63) | 1<<62
	}
	return secret
}

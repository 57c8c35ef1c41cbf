//go:build amd64 && !purego

package lanes

import "harbor.example/kestrel/chain"

// groupsTogether share one inversion, which would otherwise cost each about a third of its time.
const groupsTogether = 64

// AddressesOfPublicSeeds sets each address to the public key of seed(i), as in RFC 8032.
// The memory that it reads gives the private keys away, so it is only for seeds that anyone may know.
func AddressesOfPublicSeeds(addresses []chain.Key, seed func(i int) [32]byte) {
	w, entry, room := new(powers), new(point), make([]point, min(groupsTogether, groupsFor(len(addresses))))
	for first := 0; first < len(addresses); first += groupsTogether * laneCount {
		points := room[:min(len(room), groupsFor(len(addresses)-first))]
		for g := range points {
			var seeds [laneCount][32]byte
			for lane := range seeds {
				seeds[lane] = seed(min(first+g*laneCount+lane, len(addresses)-1))
			}
			secret := secretScalars(&seeds)
			basePoint().multiply(&points[g], entry, &secret)
		}
		w.base[0] = shareDenominator(points)
		w.raise(1)
		for g := range points {
			var encoded words
			finishEncoding(&encoded, &w.result[0], &points[g])
			var rows [laneCount]*[32]byte
			for lane := range rows {
				rows[lane] = (*[32]byte)(&addresses[min(first+g*laneCount+lane, len(addresses)-1)])
			}
			scatterWords(&rows, &encoded)
		}
	}
}

// shareDenominator gives all points the product of their z, and returns that. They are then fit only for encoding.
func shareDenominator(points []point) element {
	product := one
	for g := range points {
		p := &points[g]
		beginEncoding(&p.z, p)
		p.t = product // of those before it
		multiplyElements(&product, &product, &p.z, 1)
	}
	after := one
	for g := len(points) - 1; g >= 0; g-- {
		p := &points[g]
		multiplyElements(&p.t, &p.t, &after, 1)
		multiplyElements(&after, &after, &p.z, 1)
		for _, coordinate := range [...]*element{&p.x, &p.y} {
			p.z = *coordinate
			beginEncoding(coordinate, p) // which makes its limbs tight
			multiplyElements(coordinate, coordinate, &p.t, 1)
		}
		p.z = product
	}
	return product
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

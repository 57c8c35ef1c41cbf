package main

// A multiplier of 32 bits takes each limb in two pieces, so the ten pieces of an element weigh 2²⁶ and 2²⁵ apart in turn.
const (
	lowPieceBits  = 26
	highPieceBits = limbBits - lowPieceBits
)

func (a element) piece(i int) value {
	if i%2 == 0 {
		return lowBits(a[i/2], lowPieceBits).loaded()
	}
	return shiftRight(a[i/2], lowPieceBits)
}

// productOfPieces multiplies a by b, or by itself if b is nil. Ten sums stay in registers, and the second factor on the stack.
func productOfPieces(a, b element) element {
	squaring := b == nil
	if !squaring {
		a = a.parked()
	}
	begin := scratch.used
	var pieces, wrapped, sums [10]value
	for j := range pieces {
		var piece value
		if squaring {
			piece = a.piece(j)
		} else {
			piece = b.piece(j)
		}
		// What passes the tenth place comes round 19 times. In a square, the larger piece of such a pair is in the upper half.
		if pieces[j] = park(piece); j >= 5 || (j > 0 && !squaring) {
			wrapped[j] = park(product(piece, constant(19)))
		}
	}
	for i := range pieces {
		var multiples []value // once, twice and four times the piece, as they are needed
		first := 0
		if squaring {
			multiples, first = append(multiples, pieces[i].loaded()), i
		} else {
			multiples = append(multiples, a.piece(i))
		}
		for j := first; j < len(pieces); j++ {
			doublings := i & j & 1 // two high pieces meet one bit above their place
			if squaring && i != j {
				doublings++
			}
			for len(multiples) <= doublings {
				last := multiples[len(multiples)-1]
				multiples = append(multiples, plus(last, last))
			}
			other := pieces[j]
			if i+j >= len(sums) {
				other = wrapped[j]
			}
			sums[(i+j)%10] = plus(sums[(i+j)%10], product(multiples[doublings], other))
		}
	}
	scratch.used = begin
	return limbsOfSums(sums)
}

// limbsOfSums joins each pair of sums. What the higher has beyond its limb goes to the next.
func limbsOfSums(sums [10]value) element {
	out := make(element, 5)
	excess := product(shiftRight(sums[9], highPieceBits), constant(19))
	for i := range out {
		high := shiftLeft(lowBits(sums[2*i+1], highPieceBits), lowPieceBits)
		if out[i] = kept(plus(plus(sums[2*i], excess), high)); i < 4 {
			excess = shiftRight(sums[2*i+1], highPieceBits)
		}
	}
	return out
}

//go:build amd64 && !purego

package lanes

// runLength is how many elements are raised to a power together. One alone would
// leave the multiplier waiting for its own results.
const runLength = 8

// A run is up to runLength elements that go through the same steps.
type run [runLength]element

// powers holds the room for raising a run to the fixed powers that roots and inverses need.
type powers struct {
	base, result run
	a, b, c      run
}

// raise sets the first count results to base^((p-5)/8), which is base^(2²⁵² - 3).
func (w *powers) raise(count int) {
	// shiftIn appends bits to the exponent of high: out = high^(2^bits) · low.
	shiftIn := func(out, high *run, bits int, low *run) {
		squareElements(&w.c[0], &high[0], (count+1)/2, bits)
		multiplyElements(&out[0], &w.c[0], &low[0], count)
	}
	// Each line says how many ones the exponent then has.
	x, a, b := &w.base, &w.a, &w.b
	shiftIn(a, x, 1, x)   // 2
	shiftIn(a, a, 2, a)   // 4
	shiftIn(a, a, 1, x)   // 5
	shiftIn(a, a, 5, a)   // 10
	shiftIn(b, a, 10, a)  // 20
	shiftIn(b, b, 20, b)  // 40
	shiftIn(a, b, 10, a)  // 50
	shiftIn(b, a, 50, a)  // 100
	shiftIn(b, b, 100, b) // 200
	shiftIn(a, b, 50, a)  // 250
	shiftIn(&w.result, a, 2, x)
}

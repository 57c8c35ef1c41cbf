//go:build amd64 && !purego

package lanes

const laneCount = 8

type (
	// A vector holds a word for each lane.
	vector [laneCount]uint64
	// A mask holds a bit for each lane.
	mask = uint8
	// words are 256 bits in each lane, the lowest first: a scalar, or an encoded point.
	words [4]vector
	// An element is a number modulo 2²⁵⁵ - 19 in each lane, in limbs that weigh 2⁵¹ apart.
	// Its limbs are tight, at most 2⁵¹ + 2¹⁸, except in a point.
	element [5]vector
	// A point is (x/z, y/z) in each lane, with t = x·y/z. Its limbs are loose, at most 2⁶⁰.
	point struct{ x, y, z, t element }
	// An addend is a point in the form that is cheapest to add: y + x, y - x and 2d·x·y.
	addend struct{ sum, difference, product element }
	// A row is one lane of a point, for tables in which each lane picks its own entry.
	row [20]uint64
)

var (
	one         = element{everyLane(1)}
	identity    = point{y: one, z: one}
	identityRow = row{5: 1, 10: 1}
)

// groupsFor is how many sets of lanes so many items fill.
func groupsFor(items int) int { return (items + laneCount - 1) / laneCount }

func everyLane(word uint64) vector { return vector{word, word, word, word, word, word, word, word} }

// The scheduler cannot interrupt assembly, so no call below is given more than some tens of
// microseconds of work. Counts must be positive. An output may be one of the inputs.

//go:noescape
func gatherWords(out *words, rows *[laneCount]*[32]byte)

//go:noescape
func scatterWords(rows *[laneCount]*[32]byte, in *words)

//go:noescape
func gatherPoints(out *point, rows *[laneCount]*row)

//go:noescape
func scatterPoints(rows *[laneCount]*row, in *point)

// hashBlock is SHA-512 of a message that has been padded to one block.
//
//go:noescape
func hashBlock(digest *[2]words, block *[4]words)

//go:noescape
func reduceDigestByIFMA(out *words, digest *[2]words)

//go:noescape
func multiplyScalarsByIFMA(out, a, b *words)

//go:noescape
func multiplyElements(out, a, b *element, count int)

// squareElements squares each of 2·pairs elements so many times.
//
//go:noescape
func squareElements(out, a *element, pairs, times int)

// beginDecoding gives the element whose power (p-5)/8 finishDecoding needs.
//
//go:noescape
func beginDecoding(uv *element, encoded *words)

// finishDecoding returns the lanes that hold a point. The others get tight limbs of no meaning.
//
//go:noescape
func finishDecoding(out *addend, power *element, encoded *words) mask

// beginEncoding gives the element whose power (p-5)/8 finishEncoding needs.
//
//go:noescape
func beginEncoding(z *element, p *point)

//go:noescape
func finishEncoding(encoded *words, power *element, p *point)

// add adds q to p.
//
//go:noescape
func add(p, q *point)

//go:noescape
func addAddend(p *point, q *addend)

//go:noescape
func double(p *point, times int)

//go:noescape
func negate(p *point)

//go:noescape
func isIdentity(p *point) mask

// schedule turns half a scalar, its 128 bits, into a step for each turn. The top bit of below is the bit under the half.
//
//go:noescape
func schedule(steps *step, turns *turn, count int, half *[2]vector, below *vector)

// pour adds q to the buckets of each step. It reads stepsAhead steps past the count, only to prefetch.
//
//go:noescape
func pour(buckets *row, q *addend, steps *step, count int)

package pool

// A fifo is a list of entries that are taken from its front. It is kept in pieces, since a
// slice of a million would be copied under the lock whenever it grew.
type fifo struct {
	pieces [][]*entry
	len    int
}

const longestPiece = 2048

func (f *fifo) push(e *entry) {
	if len(f.pieces) == 0 {
		f.pieces = append(f.pieces, nil)
	} else if last := f.pieces[len(f.pieces)-1]; len(last) == cap(last) && f.len >= longestPiece {
		f.pieces = append(f.pieces, make([]*entry, 0, longestPiece))
	}
	last := &f.pieces[len(f.pieces)-1]
	*last = append(*last, e)
	f.len++
}

func (f *fifo) first() *entry { return f.pieces[0][0] }

func (f *fifo) pop() {
	f.pieces[0][0] = nil
	f.pieces[0], f.len = f.pieces[0][1:], f.len-1
	if len(f.pieces[0]) == 0 {
		f.pieces[0], f.pieces = nil, f.pieces[1:]
	}
}

// peek returns up to most from the front, but only from one piece. They hold until the next pop.
func (f *fifo) peek(most int) []*entry { return f.pieces[0][:min(most, len(f.pieces[0]))] }

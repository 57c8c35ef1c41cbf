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
	f.drop(1)
}

// take removes up to most, but only from one piece. The caller may keep what it returns.
func (f *fifo) take(most int) []*entry {
	count := min(most, len(f.pieces[0]))
	taken := f.pieces[0][:count:count]
	f.drop(count)
	return taken
}

func (f *fifo) drop(count int) {
	f.pieces[0], f.len = f.pieces[0][count:], f.len-count
	if len(f.pieces[0]) == 0 {
		f.pieces[0], f.pieces = nil, f.pieces[1:]
	}
}

package pool

// A fifo is a list whose members hold their own links, so that joining it allocates nothing.
type fifo[T any, P linked[T]] struct{ first, last *T }

type linked[T any] interface {
	*T
	neighbours() *links[T]
}

// links let a value be in one fifo at a time.
type links[T any] struct{ before, after *T }

func (l *links[T]) neighbours() *links[T] { return l }

func (f *fifo[T, P]) pushBack(member *T) {
	f.connect(f.last, member)
	f.connect(member, nil)
}

func (f *fifo[T, P]) pushFront(member *T) {
	f.connect(member, f.first)
	f.connect(nil, member)
}

func (f *fifo[T, P]) remove(member *T) {
	its := P(member).neighbours()
	f.connect(its.before, its.after)
	*its = links[T]{}
}

// connect takes nil for either end of the list.
func (f *fifo[T, P]) connect(before, after *T) {
	if before == nil {
		f.first = after
	} else {
		P(before).neighbours().after = after
	}
	if after == nil {
		f.last = before
	} else {
		P(after).neighbours().before = before
	}
}

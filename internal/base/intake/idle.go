package intake

import (
	"container/list"
	"sync"
)

// idleLinks are the connections that are between requests, stalest first. Closing one costs its client only a new one.
type idleLinks struct {
	mu    sync.Mutex
	links list.List
}

func (i *idleLinks) add(l *link) {
	i.mu.Lock()
	defer i.mu.Unlock()
	l.idle = i.links.PushBack(l)
}

func (i *idleLinks) remove(l *link) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.unlist(l)
}

func (i *idleLinks) unlist(l *link) {
	if l.idle != nil {
		i.links.Remove(l.idle)
		l.idle = nil
	}
}

// closeStalest frees one connection's place, if any is idle. It holds the lock, so that no call begins on it meanwhile.
func (i *idleLinks) closeStalest() {
	i.mu.Lock()
	defer i.mu.Unlock()
	if stalest := i.links.Front(); stalest != nil {
		l := stalest.Value.(*link)
		i.unlist(l)
		l.hold.Release()
		l.conn.Close()
	}
}

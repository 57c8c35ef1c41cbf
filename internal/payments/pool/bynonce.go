package pool

import (
	"cmp"
	"iter"
	"slices"
)

// chunkSize bounds the entries that one insertion moves, in whatever order a sender's nonces come.
const chunkSize = 512

// A sender with several payments seldom has more than usualChain.
const usualChain = 4

// byNonce is one sender's entries, by rising nonce, in chunks of which none is empty.
type byNonce [][]numbered

// numbered repeats an entry's nonce, so that a search reads no entry.
type numbered struct {
	nonce uint64
	*entry
}

// search returns where a nonce is, or belongs. The list must not be empty.
func (l byNonce) search(nonce uint64) (chunk, at int, found bool) {
	if first := l[0]; len(l) == 1 { // most senders have a few nonces in a row
		switch guess := nonce - first[0].nonce; {
		case nonce < first[0].nonce:
			return 0, 0, false
		case nonce > first[len(first)-1].nonce:
			return 0, len(first), false
		case guess < uint64(len(first)) && first[guess].nonce == nonce:
			return 0, int(guess), true
		}
	}
	chunk, _ = slices.BinarySearchFunc(l[:len(l)-1], nonce, func(c []numbered, nonce uint64) int { return cmp.Compare(c[len(c)-1].nonce, nonce) })
	at, found = slices.BinarySearchFunc(l[chunk], nonce, func(e numbered, nonce uint64) int { return cmp.Compare(e.nonce, nonce) })
	return chunk, at, found
}

func (l byNonce) len() (count int) {
	for _, chunk := range l {
		count += len(chunk)
	}
	return count
}

func (l byNonce) at(nonce uint64) *entry {
	if len(l) > 0 {
		if chunk, at, found := l.search(nonce); found {
			return l[chunk][at].entry
		}
	}
	return nil
}

func (l byNonce) first() *entry { return l[0][0].entry }

// put replaces the entry with the same nonce, if there is one.
func (l *byNonce) put(added *entry) {
	e := numbered{added.Nonce, added}
	if len(*l) == 0 {
		*l = byNonce{{e}}
		return
	}
	chunk, at, found := l.search(e.nonce)
	if found {
		(*l)[chunk][at] = e
		return
	}
	if cap((*l)[chunk]) == 1 {
		(*l)[chunk] = slices.Grow((*l)[chunk], usualChain-1)
	}
	grown := slices.Insert((*l)[chunk], at, e)
	(*l)[chunk] = grown
	if len(grown) > chunkSize {
		half := len(grown) / 2
		*l = slices.Replace(*l, chunk, chunk+1, slices.Clone(grown[:half]), slices.Clone(grown[half:]))
	}
}

// between yields the entries from one nonce up to, but not with, another.
func (l byNonce) between(from, to uint64) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		if len(l) == 0 {
			return
		}
		for chunk, at, _ := l.search(from); chunk < len(l); chunk, at = chunk+1, 0 {
			for _, e := range l[chunk][at:] {
				if e.nonce >= to || !yield(e.entry) {
					return
				}
			}
		}
	}
}

func (l *byNonce) dropBelow(nonce uint64) {
	if len(*l) == 0 {
		return
	}
	chunk, at, _ := l.search(nonce)
	(*l)[chunk] = slices.Delete((*l)[chunk], 0, at) // which keeps its room for the next
	if len((*l)[chunk]) == 0 {
		chunk++
	}
	clear((*l)[:chunk])
	*l = (*l)[chunk:]
}

// replaceEach keeps what with returns for each entry, unless that is nil.
func (l *byNonce) replaceEach(with func(*entry) *entry) {
	var kept []numbered
	for _, chunk := range *l {
		for _, e := range chunk {
			if top := with(e.entry); top != nil {
				kept = append(kept, numbered{e.nonce, top})
			}
		}
	}
	*l = nil
	for chunk := range slices.Chunk(kept, chunkSize/2) {
		*l = append(*l, slices.Clone(chunk))
	}
}

package ledger

import (
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
)

// absent stands for the index of an address that has no account.
const absent = -1

// A directory gives each address its index, and only grows. It has one writer.
type directory struct {
	// mu is shared with an heir, as the index is.
	mu        *sync.RWMutex
	addresses column[chain.Key]
	index     addressIndex
	hasHeir   bool
}

func newDirectory() *directory { return &directory{mu: new(sync.RWMutex)} }

// heir returns a directory of the first n addresses, which goes on in the same index. d must never grow again, but can
// still be read, since each passes over the slots that don't lead to its own addresses. Two heirs could overfill
// the index, so a second call returns nil.
func (d *directory) heir(n int) *directory {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hasHeir {
		return nil
	}
	d.hasHeir = true
	heir := &directory{mu: d.mu, index: addressIndex{d.index.seed, slices.Clone(d.index.tables)}}
	for run := range d.addresses.spans(0, n) {
		heir.addresses.adopt(run)
	}
	return heir
}

func (d *directory) len() int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.addresses.len
}

// add appends addresses that the directory lacks.
func (d *directory) add(addresses []chain.Key) {
	if err := d.extend(addresses); err != nil {
		panic("ledger: a change was applied to the wrong state: " + err.Error())
	}
}

// extend is add, but fails at an address that the directory has. It may keep the slice, which must then never change.
func (d *directory) extend(addresses []chain.Key) error {
	if len(addresses) == 0 {
		return nil
	}
	d.makeRoom(addresses)
	d.mu.Lock()
	defer d.mu.Unlock()
	from := d.addresses.len
	d.addresses.adopt(addresses)
	return d.index.insert(&d.addresses, from)
}

// makeRoom builds larger tables aside, while readers go on using the old ones.
func (d *directory) makeRoom(addresses []chain.Key) {
	total := d.addresses.len + len(addresses)
	if len(d.index.tables) < tablesFor(total) {
		index, _ := newAddressIndex(&d.addresses, total) // they were distinct when they were added
		d.mu.Lock()
		d.index = index
		d.mu.Unlock()
	}
	var more tableCounts
	for i := range addresses {
		more[d.index.tableOf(d.index.hash(&addresses[i]))]++
	}
	for i := range d.index.tables {
		if d.index.crowded(i, more[i], total) {
			larger := d.index.regrown(&d.addresses, i, more[i], total)
			d.mu.Lock()
			d.index.tables[i] = larger
			d.mu.Unlock()
		}
	}
}

func (d *directory) find(address *chain.Key) int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.addresses.len == 0 {
		return absent
	}
	index, _ := d.index.probe(&d.addresses, address, d.index.hash(address))
	return index
}

// findAll looks up at most a window of addresses. It fills in each index that is
// still absent with offset plus its own, if its own is below limit.
func (d *directory) findAll(addresses []chain.Key, indexes []int, offset, limit int) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if limit <= 0 || d.addresses.len == 0 {
		return
	}
	var hashes [window]uint64
	var wanted [window]uint8
	n := 0
	for i := range addresses {
		if indexes[i] == absent {
			hashes[n], wanted[n] = d.index.hash(&addresses[i]), uint8(i)
			n++
		}
	}
	d.index.prefetch(hashes[:n])
	var guesses [window]int
	for j, hash := range hashes[:n] {
		guesses[j] = min(d.index.guess(hash), d.addresses.len-1)
	}
	d.prefetch(guesses[:n])
	for j, i := range wanted[:n] {
		index := guesses[j]
		if index != absent && !same(d.addresses.at(index), &addresses[i]) {
			index, _ = d.index.probe(&d.addresses, &addresses[i], hashes[j])
		}
		if index != absent && index < limit {
			indexes[i] = offset + index
		}
	}
}

// confirm makes each index absent unless it belongs to its address.
func (d *directory) confirm(addresses []chain.Key, indexes []int) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	d.prefetch(indexes)
	for i, index := range indexes {
		if index != absent && !same(d.addresses.at(index), &addresses[i]) {
			indexes[i] = absent
		}
	}
}

// same is == without a call.
func same(a, b *chain.Key) bool {
	return [16]byte(a[:]) == [16]byte(b[:]) && [16]byte(a[16:]) == [16]byte(b[16:])
}

//go:noinline
func (d *directory) prefetch(indexes []int) (unused byte) {
	for _, index := range indexes {
		if index != absent {
			unused += d.addresses.at(index)[0]
		}
	}
	return unused
}

// read appends the addresses from index from up to end, or as many as there are.
func (d *directory) read(into []chain.Key, from, end int) []chain.Key {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for from < min(end, d.addresses.len) {
		run := d.addresses.span(from, end)
		into, from = append(into, run...), from+len(run)
	}
	return into
}

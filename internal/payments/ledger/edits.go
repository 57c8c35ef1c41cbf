package ledger

import (
	"encoding/binary"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
)

// Edits turn a run of accounts into the same run of another state. No bytes at all leave it as it is.
//
//	accounts kept | accounts added after those | their addresses (32 each) | for each account that is set: accounts skipped | balance | nonce
//
// Numbers are varints, and an added account starts empty. Edits give values and not amounts, so one too many does no harm.

var errBadEdits = errors.New("the changes to a run of accounts are malformed")

// A nonce is written with its two flags lowest, so that it stays short.
const (
	nonceCountBits = 51
	nonceCountMask = 1<<nonceCountBits - 1
	nonceMask      = 1<<(nonceCountBits+2) - 1
)

func flagsLowest(n uint64) uint64 { return n&^nonceMask | n&nonceCountMask<<2 | n>>nonceCountBits&3 }

func flagsInPlace(n uint64) uint64 { return n&^nonceMask | n>>2&nonceCountMask | n&3<<nonceCountBits }

type editWriter struct {
	buf  []byte
	next int
}

// beginEdits leaves the added addresses to the caller.
func beginEdits(buf []byte, kept, added int) editWriter {
	return editWriter{buf: binary.AppendUvarint(binary.AppendUvarint(buf, uint64(kept)), uint64(added))}
}

// set takes rising places in the run.
func (w *editWriter) set(place int, account chain.Account) {
	w.buf = binary.AppendUvarint(w.buf, uint64(place-w.next))
	w.buf = binary.AppendUvarint(binary.AppendUvarint(w.buf, account.Balance), flagsLowest(account.Nonce))
	w.next = place + 1
}

// AppendEdits appends those that turn one run into another, by comparing them. They are never empty.
func AppendEdits(buf, before, after []byte) []byte {
	address := func(run []byte, place int) *chain.Key { return (*chain.Key)(run[place*AccountBytes:]) }
	kept, count := 0, len(after)/AccountBytes
	for most := min(len(before)/AccountBytes, count); kept < most && same(address(before, kept), address(after, kept)); {
		kept++
	}
	w := beginEdits(buf, kept, count-kept)
	for place := kept; place < count; place++ {
		w.buf = append(w.buf, address(after, place)[:]...)
	}
	for place := range count {
		if account := accountIn(after, place); place >= kept || account != accountIn(before, place) {
			w.set(place, account)
		}
	}
	return w.buf
}

// EditsStandAlone reports that edits keep nothing of the run that they are applied to.
func EditsStandAlone(edits []byte) bool { return len(edits) > 0 && edits[0] == 0 }

// ApplyEdits changes a run in place, and returns it at its new length.
func ApplyEdits(run, edits []byte) ([]byte, error) {
	if len(edits) == 0 {
		return run, nil
	}
	malformed := false
	number := func() uint64 {
		value, n := binary.Uvarint(edits)
		malformed, edits = malformed || n <= 0, edits[max(n, 0):]
		return value
	}
	const addressBytes = len(chain.Key{})
	kept, added := number(), number()
	if malformed || kept > uint64(len(run)/AccountBytes) || added > uint64(len(edits)/addressBytes) {
		return nil, errBadEdits
	}
	run = run[:kept*AccountBytes]
	for range added {
		run, edits = chain.AppendAccount(append(run, edits[:addressBytes]...), chain.Account{}), edits[addressBytes:]
	}
	for rest := run; len(edits) > 0; rest = rest[AccountBytes:] {
		skipped, balance, nonce := number(), number(), number()
		if malformed || skipped >= uint64(len(rest)/AccountBytes) {
			return nil, errBadEdits
		}
		rest = rest[skipped*AccountBytes:]
		chain.AppendAccount(rest[:addressBytes], chain.Account{Balance: balance, Nonce: flagsInPlace(nonce)})
	}
	return run, nil
}

// An Editor gives the edits from an earlier state to a Still, at a cost that follows the accounts that changed.
type Editor struct {
	state *State
	// had is how many accounts the earlier state had.
	had     int
	changed *Marks

	indexes   []int
	addresses []chain.Key
	page      []chain.Account
}

// Editor needs marks on all accounts that have changed since the state had that many.
func (s *State) Editor(had int, changed *Marks) *Editor {
	return &Editor{state: s, had: had, changed: changed, page: make([]chain.Account, min(s.Len(), pageLen))}
}

// AppendEdits appends those to run i, which holds accounts.
func (e *Editor) AppendEdits(buf []byte, r Runs, i uint64) []byte {
	from, end := r.bounds(i)
	firstAdded := min(max(e.had, from), end)
	w := beginEdits(buf, firstAdded-from, end-firstAdded)
	e.addresses = e.state.addresses(e.addresses[:0], firstAdded, end)
	for i := range e.addresses {
		w.buf = append(w.buf, e.addresses[i][:]...)
	}
	for at := from; at < end; at += pageLen {
		e.indexes = slices.AppendSeq(e.indexes[:0], e.changed.within(at, min(at+pageLen, end)))
		e.state.accounts.gatherInPage(e.indexes, e.page)
		for _, index := range e.indexes {
			w.set(index-from, e.page[index%pageLen])
		}
	}
	if w.next == 0 && firstAdded == end {
		return buf
	}
	return w.buf
}

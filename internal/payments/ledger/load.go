package ledger

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/hugepages"
	"harbor.example/kestrel/tx/trie"
)

// Blank returns a state with no accounts, which can only be read.
func Blank(first chain.LedgerRules, at chain.BatchRef) *State {
	s := &State{at: at, accounts: newBalances(column[chain.Account]{}), shared: newDirectory(), own: newDirectory()}
	s.book.Store(&chain.RuleBook{First: first})
	return s
}

// A Loader collects a state's accounts, orders, lasting records and amendments.
type Loader struct {
	addresses  column[chain.Key]
	accounts   column[chain.Account]
	outline    *Outline
	amendments chain.Amendments
	moved      chain.Supply
	// records has those of each span.
	records [][]chain.PackedRecord
	lasting *trie.Outline
	chunks  []*trie.Trie
	// like, if it is set, has the accounts.
	like *likeness
	// ahead is the part of Load's work that Keep has done.
	ahead headStart
}

// SetRun takes run i in the form that State.Run gives. The caller checks the runs against a root.
// Room is made only up to that run, since a false root can claim any Total.
func (l *Loader) SetRun(r Runs, i uint64, run []byte) {
	l.expect(r)
	if _, ok := r.chunk(i); ok {
		chunk, _ := trie.Decode(run) // a damaged one leaves the root wrong
		l.setChunk(r, i, chunk)
		return
	}
	if at, ok := r.recordRun(i); ok {
		if l.like.span(r.Orders.Spans[at.span]) != nil {
			return
		}
		if count := int(r.Orders.Spans[at.span].Span.Count); l.records[at.span] == nil {
			l.records[at.span] = hugepages.Make[chain.PackedRecord](count, count)
		}
		chain.DecodeRecords(l.records[at.span][at.from:at.end], run)
		return
	}
	_, end := r.bounds(i)
	l.grow(end, r)
	l.setAccounts(r, i, run)
}

func (l *Loader) setChunk(r Runs, i uint64, chunk *trie.Trie) {
	l.expect(r)
	if at, _ := r.chunk(i); l.chunks[at] == nil {
		l.chunks[at] = chunk
	}
}

// has reports that a run is in a section of the state that the loader is like.
func (l *Loader) has(r Runs, i uint64) bool {
	if chunk, ok := r.chunk(i); ok {
		return l.chunks[chunk] != nil
	}
	at, ok := r.recordRun(i)
	return ok && l.like.span(r.Orders.Spans[at.span]) != nil
}

func (l *Loader) grow(n int, r Runs) {
	if l.like != nil {
		l.like.grow(&l.addresses, n, int(r.Total))
	} else if n > l.accounts.len {
		l.addresses.resize(n)
		l.accounts.resize(n)
	}
}

// ReadRuns takes all the runs of a cut whose Total can be trusted. read may reuse buf. Unless the runs are tiny, several cores call it at once.
func (l *Loader) ReadRuns(r Runs, read func(buf []byte, i uint64) ([]byte, error)) error {
	each := func(from, end uint64, set func(Runs, uint64, []byte)) (err error) {
		var run []byte
		for i := from; i < end; i++ {
			if l.has(r, i) {
				continue
			}
			if run, err = read(run, i); err != nil {
				return err
			}
			set(r, i, run)
		}
		return nil
	}
	l.expect(r)
	if r.Size < pageLen {
		return each(0, r.Count(), l.SetRun)
	}
	l.grow(int(r.Total), r)
	errs := make([]error, r.AccountRuns())
	cores.Split(int(r.Total), func(from, to int) {
		if first, end := (uint64(from)+r.Size-1)/r.Size, (uint64(to)+r.Size-1)/r.Size; first < end {
			errs[first] = each(first, end, l.setAccounts)
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	return each(r.AccountRuns(), r.Count(), l.SetRun)
}

func (l *Loader) expect(r Runs) {
	l.amendments, l.moved = r.Amendments, r.Supply
	if l.lasting == nil && r.Lasting != nil {
		l.lasting, l.chunks = r.Lasting, l.like.chunks(r)
	}
	if l.outline == nil {
		l.outline, l.records = r.Orders, make([][]chain.PackedRecord, len(r.Orders.spans()))
		for i, named := range r.Orders.spans() {
			if known := l.like.span(named); known != nil {
				l.records[i] = known.records
			}
		}
	}
}

func (l *Loader) setAccounts(r Runs, i uint64, run []byte) {
	for at, end := r.bounds(i); at < end; {
		count := len(l.addresses.span(at, end))
		if l.like != nil {
			l.like.set(&l.addresses, at, run[:count*AccountBytes])
		} else {
			decodeAddresses(l.addresses.span(at, end), run)
			decodeAccounts(l.accounts.span(at, end), run)
		}
		at, run = at+count, run[count*AccountBytes:]
	}
}

// Run appends run i to buf. It only reads, so it may run beside Load.
func (l *Loader) Run(buf []byte, r Runs, i uint64) []byte {
	if chunk, ok := r.chunk(i); ok {
		return l.chunks[chunk].Append(buf)
	}
	if at, ok := r.recordRun(i); ok {
		return chain.AppendRecords(buf, l.records[at.span][at.from:at.end]...)
	}
	room := pageRooms.Get().(*pageRoom)
	defer pageRooms.Put(room)
	for at, end := r.bounds(i); at < end; {
		accounts := l.accounts.span(at, end)
		if l.like != nil {
			accounts = l.like.accounts.run(room.accounts[:min(end-at, pageLen)], at)
		}
		buf, at = appendAccounts(buf, l.addresses.span(at, end), accounts), at+len(accounts)
	}
	return buf
}

// Load returns the accounts as a trunk named at, which takes over their memory. first are the rules of genesis. The fee
// account is opened last if it is not among them.
func (l *Loader) Load(first chain.LedgerRules, at chain.BatchRef) (*State, error) {
	own, names, err := l.directory()
	if err != nil {
		return nil, err
	}
	s := l.state(first, at, own)
	s.hashAll(names, l.ahead.leaves)
	s.TakeChanged()
	s.Apply(at, s.openFeeAccount(s.Book().Rules().FeeAccount), nil)
	return s, nil
}

// directory returns the addresses with their index, and the hashes of as many of their first leaves as are known.
func (l *Loader) directory() (d *directory, names column[chain.Hash], err error) {
	if d, names = l.like.inherit(&l.addresses); d != nil {
		for run := range l.addresses.spans(d.addresses.len, l.addresses.len) {
			if err := d.extend(run); err != nil {
				return nil, names, err
			}
		}
		return d, names, nil
	}
	d = newDirectory()
	d.addresses = l.addresses.sharingPages()
	if l.ahead.index != nil {
		d.index, err = l.ahead.index.finish()
	} else {
		d.index, err = newAddressIndex(&d.addresses, d.addresses.len)
	}
	return d, l.ahead.names, err
}

// state returns one that has no index or tree yet.
func (l *Loader) state(first chain.LedgerRules, at chain.BatchRef, own *directory) *State {
	s := &State{at: at, accounts: newBalances(l.accounts.sharingPages()), shared: newDirectory(), own: own, lasting: l.lasting.Join(l.chunks)}
	if l.like != nil {
		s.accounts = l.like.accounts
	}
	s.book.Store(&chain.RuleBook{First: first, Amendments: l.amendments, Supply: l.moved})
	spans := make([]*span, len(l.records))
	for i, named := range l.outline.spans() {
		spans[i] = l.like.span(named)
		if spans[i] == nil {
			spans[i] = newSpan(named.Span, l.records[i])
		}
	}
	s.orders = l.outline.table(spans, uint64(s.Book().Rules().OrderTable))
	return s
}

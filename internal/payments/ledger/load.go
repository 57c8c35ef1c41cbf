package ledger

import (
	"cmp"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/hugepages"
)

// Blank returns a state with no accounts, which can only be read.
func Blank(first chain.LedgerRules, at chain.BatchRef) *State {
	s := &State{at: at, accounts: newBalances(column[chain.Account]{}), shared: &directory{}, own: &directory{}}
	s.book.Store(&chain.RuleBook{First: first})
	return s
}

// A Loader collects a state's accounts, orders and amendments.
type Loader struct {
	addresses  column[chain.Key]
	accounts   column[chain.Account]
	outline    *Outline
	amendments chain.Amendments
	// records has those of each span.
	records [][]chain.PackedRecord
}

// SetRun takes run i in the form that State.Run gives. The caller checks the runs against a root.
// Room is made only up to that run, since a false root can claim any Total.
func (l *Loader) SetRun(r Runs, i uint64, run []byte) {
	l.expect(r)
	if at, ok := r.recordRun(i); ok {
		if count := int(r.Orders.Spans[at.span].Span.Count); l.records[at.span] == nil {
			l.records[at.span] = hugepages.Make[chain.PackedRecord](count, count)
		}
		chain.DecodeRecords(l.records[at.span][at.from:at.end], run)
		return
	}
	if _, end := r.bounds(i); end > l.accounts.len {
		l.addresses.resize(end)
		l.accounts.resize(end)
	}
	l.setAccounts(r, i, run)
}

// ReadRuns takes all the runs of a cut whose Total can be trusted. read may reuse buf. Unless the runs are tiny, several cores call it at once.
func (l *Loader) ReadRuns(r Runs, read func(buf []byte, i uint64) ([]byte, error)) error {
	each := func(from, end uint64, set func(Runs, uint64, []byte)) (err error) {
		var run []byte
		for i := from; i < end; i++ {
			if run, err = read(run, i); err != nil {
				return err
			}
			set(r, i, run)
		}
		return nil
	}
	if r.Size < pageLen {
		return each(0, r.Count(), l.SetRun)
	}
	l.expect(r)
	l.addresses.resize(int(r.Total))
	l.accounts.resize(int(r.Total))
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
	l.amendments = r.Amendments
	if l.outline == nil {
		l.outline, l.records = r.Orders, make([][]chain.PackedRecord, len(r.Orders.spans()))
	}
}

func (l *Loader) setAccounts(r Runs, i uint64, run []byte) {
	for at, end := r.bounds(i); at < end; {
		accounts := l.accounts.span(at, end)
		decodeAddresses(l.addresses.span(at, end), run)
		decodeAccounts(accounts, run)
		at, run = at+len(accounts), run[len(accounts)*AccountBytes:]
	}
}

// Run appends run i to buf. It only reads, so it may run beside Load.
func (l *Loader) Run(buf []byte, r Runs, i uint64) []byte {
	if at, ok := r.recordRun(i); ok {
		return chain.AppendRecords(buf, l.records[at.span][at.from:at.end]...)
	}
	for at, end := r.bounds(i); at < end; {
		accounts := l.accounts.span(at, end)
		buf, at = appendAccounts(buf, l.addresses.span(at, end), accounts), at+len(accounts)
	}
	return buf
}

// Load returns the accounts as a trunk named at, which takes over their memory. first are the rules of genesis. The fee
// account is opened last if it is not among them.
func (l *Loader) Load(first chain.LedgerRules, at chain.BatchRef) (*State, error) {
	own := &directory{addresses: l.addresses.sharingPages()}
	s := &State{at: at, accounts: newBalances(l.accounts.sharingPages()), shared: &directory{}, own: own}
	s.book.Store(&chain.RuleBook{First: first, Amendments: l.amendments})
	rules := s.Book().Rules()
	s.orders = l.outline.table(l.records, uint64(rules.OrderTable))
	var err error
	if own.index, err = newAddressIndex(&own.addresses, own.addresses.len); err != nil {
		return nil, err
	}
	s.hashAll()
	s.TakeChanged()
	s.Apply(at, s.openFeeAccount(rules.FeeAccount), nil)
	return s, nil
}

package history_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/history/historytest"
)

const start = chain.Time(1_800_000_000_000)

// A model plays a random life of a node, and works out every receipt from the whole chain by brute force.
type model struct {
	*historytest.Chain
	t        *testing.T
	rng      *rand.Rand
	payments []*modelPayment
	byID     map[chain.Hash]*modelPayment
	// placed is the present chain's receipts, in order.
	placed []placement
	// feed follows wallet 0, and told is the last that it said of each payment.
	feed *history.Follower
	told map[chain.Hash]chain.Receipt
	// newFeed says that the feed began after this step's changes.
	newFeed bool
	seen    map[string]int
}

type modelPayment struct {
	chain.Payment
	id       chain.Hash
	admitted bool
	// announcedIn is the highest seq of a batch that the node was told had committed it.
	announcedIn uint64
	// forgettable says that a restart may have cost the node what it knew.
	forgettable bool
	last        chain.Receipt
}

type placement struct {
	*modelPayment
	receipt chain.Receipt
	batch   chain.BatchHeader
}

func TestReceiptsFollowTheModel(t *testing.T) {
	slow.NeedsFaultsTag(t)
	seen := map[string]int{}
	for seed := range uint64(120) {
		m := &model{Chain: historytest.New(4, start), t: t, rng: rand.New(rand.NewPCG(seed, 1)), byID: map[chain.Hash]*modelPayment{}, seen: seen}
		m.follow()
		for step := range 60 {
			name := m.step()
			m.readChain()
			if err := errors.Join(m.checkReceipts(), m.checkStatement(), m.checkAccounts(), m.checkNonces(), m.checkReverted()); err != nil {
				t.Fatalf("seed %d, step %d (%s): %v", seed, step, name, err)
			}
		}
	}
	for _, want := range []string{
		"pending>committed", "pending>failed", "pending>dropped expired", "pending>dropped replaced", "committed>final", "committed>reverted",
		"failed>dropped insufficient_funds", "failed>reverted", "reverted>committed", "reverted>failed", "reverted>dropped expired",
		"reverted>dropped replaced", "lacks history", "from before a snapshot", "listed as reverted", "dropped on demand",
	} {
		if seen[want] == 0 {
			t.Errorf("no run had %q", want)
		}
	}
}

func (m *model) follow() {
	m.newFeed = true
	m.feed, m.told = must.Get(m.History.Follow("", &history.Party{Account: m.Wallets[0].Public(), Failed: true})), map[chain.Hash]chain.Receipt{}
}

func (m *model) step() string {
	m.Now = m.Now.Add(time.Duration(m.rng.IntN(9)) * time.Second)
	head := m.Head().Height
	m.newFeed = false
	switch n := m.rng.IntN(100); {
	case n < 30 && len(m.Orphans) > 0:
		m.Carry(1 + m.rng.IntN(len(m.Orphans)))
		return "carry"
	case n < 20:
		m.send()
		return "send"
	case n < 55:
		m.commit()
		return "commit"
	case n < 60:
		m.Idle()
		return "idle"
	case n < 75 && head > m.Final:
		m.Finalize(m.Final + 1 + chain.Height(m.rng.IntN(int(head-m.Final))))
		return "finalize"
	case n < 85:
		m.Reset()
		return "reset"
	case n < 88:
		m.Prune(m.Base + chain.Height(m.rng.IntN(int(m.Final-m.Base)+1)))
		return "prune"
	case n < 90:
		m.Silent = true
		m.commit()
		m.Finalize(m.Head().Height)
		m.commit()
		m.Join()
		m.follow()
		return "join from a snapshot"
	case n < 95:
		m.restart()
		return "restart"
	default:
		m.resend()
		return "resend"
	}
}

func (m *model) send() {
	for range m.rng.IntN(6) {
		from := m.rng.IntN(3)
		// The final nonce makes rivals for what is committed; the head's makes new payments and gaps.
		account, _, _ := m.Store.Head(m.Wallets[from].Public())
		if m.rng.IntN(4) == 0 {
			account, _, _ = m.Store.Final(m.Wallets[from].Public())
		}
		amount := uint64(len(m.payments))
		if m.rng.IntN(5) == 0 {
			amount += historytest.Balance * 10
		}
		p := &modelPayment{Payment: m.Pay(from, m.rng.IntN(4), amount, account.Nonce+uint64(m.rng.IntN(3)))}
		p.id = p.ID(m.ChainID)
		m.payments, m.byID[p.id] = append(m.payments, p), p
		if p.admitted = !m.Silent && m.rng.IntN(4) > 0; p.admitted {
			if receipt, err := m.History.Admit(&p.Payment, p.id, func() error { return nil }); err != nil || receipt.Status != chain.StatusPending {
				m.t.Fatalf("a new payment got %+v, %v", receipt, err)
			}
		}
	}
}

func (m *model) commit() {
	m.send()
	var candidates []chain.Payment
	for _, i := range m.rng.Perm(len(m.payments)) {
		if m.rng.IntN(5) > 0 {
			candidates = append(candidates, m.payments[i].Payment)
		}
	}
	slices.SortStableFunc(candidates, func(a, b chain.Payment) int { return int(a.Nonce) - int(b.Nonce) })
	m.Commit(candidates...)
}

// resend checks the short cut that Admit takes against a full search.
func (m *model) resend() {
	for _, p := range m.payments {
		want, wantErr := m.History.Receipt(p.id)
		if wantErr != nil {
			m.sendForgotten(p)
			continue
		}
		submitted := false
		got, err := m.History.Admit(&p.Payment, p.id, func() error { submitted = true; return errors.New("full") })
		if err != nil || got != want || submitted == want.Status.Decided() {
			m.t.Fatalf("sent again, %+v got %+v, %v; submitted: %v", want, got, err, submitted)
		}
	}
}

// sendForgotten sends a payment that the node does not know, as if the pool refused it.
func (m *model) sendForgotten(p *modelPayment) {
	known := *p
	known.admitted = true
	truth, _ := m.expect(&known)
	refusal := errors.New("too late")
	got, err := m.History.Admit(&p.Payment, p.id, func() error { return refusal })
	switch {
	case truth.Status == chain.StatusDropped && got == truth && err == nil:
		m.seen["dropped on demand"]++
		p.admitted, p.last = true, got // no event tells of a payment that the node had forgotten
	case truth.Status == chain.StatusDropped || !errors.Is(err, refusal):
		m.t.Fatalf("sent again, %+v got %+v, %v", truth, got, err)
	}
}

func (m *model) checkNonces() error {
	sender := m.Wallets[m.rng.IntN(3)].Public()
	var next uint64
	for _, at := range m.placed {
		if at.From != sender {
			continue
		}
		next++
		got, err := m.History.ByNonce(sender, at.Nonce)
		if gone := at.receipt.Height <= m.Base; gone != errors.Is(err, history.ErrGone) || (!gone && (got.Receipt != at.receipt || got.Payment != at.Payment)) {
			return errors.Join(fmt.Errorf("nonce %d gave %+v, want %+v", at.Nonce, got.Receipt, at.receipt), err)
		}
	}
	reverted := slices.ContainsFunc(m.payments, func(p *modelPayment) bool {
		receipt, _ := m.History.Receipt(p.id)
		return p.From == sender && p.Nonce == next && receipt.Status == chain.StatusReverted
	})
	if got, err := m.History.ByNonce(sender, next); reverted != (got.Receipt.Status == chain.StatusReverted) || reverted == errors.Is(err, history.ErrUnknown) {
		return errors.Join(fmt.Errorf("the unused nonce %d gave %+v", next, got.Receipt), err)
	}
	return nil
}

func (m *model) checkReverted() error {
	account := m.Wallets[m.rng.IntN(4)].Public()
	page, err := m.History.Payments(history.Query{Account: account, Failed: true, Limit: 1000, NewestFirst: m.rng.IntN(2) == 0})
	if err != nil {
		return err
	}
	want := 0
	for _, p := range m.payments {
		if receipt, _ := m.History.Receipt(p.id); receipt.Status == chain.StatusReverted && (p.From == account || p.To == account) {
			if want++; !slices.ContainsFunc(page.Reverted, func(row api.AccountPayment) bool { return row.Receipt == receipt }) {
				return fmt.Errorf("%+v is not listed", receipt)
			}
		}
	}
	if m.seen["listed as reverted"] += want; len(page.Reverted) != want {
		return fmt.Errorf("%d payments are listed as reverted, want %d", len(page.Reverted), want)
	}
	return nil
}

func (m *model) restart() {
	clean := m.rng.IntN(3) == 0
	if clean {
		if err := m.History.Close(); err != nil {
			m.t.Fatal(err)
		}
	} else if m.rng.IntN(2) == 0 {
		m.IndexDir = disk.NewMemory()
	}
	listed := map[chain.Hash]bool{}
	for _, header := range append(m.Batches(chain.BatchRef{}, m.Head().Tip), m.Orphans...) {
		for _, claim := range must.Get(m.Store.Batch(header.ID())).Claims(m.ChainID) {
			listed[claim.Digest] = true
		}
	}
	for _, p := range m.payments {
		p.admitted = false
		p.forgettable = p.forgettable || (!clean && !listed[p.id] && p.announcedIn > 0)
	}
	m.Restart()
	m.follow()
}

func (m *model) readChain() {
	m.placed = nil
	for height, block := range m.Blocks[1:] {
		for _, header := range m.Batches(m.Blocks[height].Header.Tip, block.Header.Tip) {
			batch := must.Get(m.Store.Batch(header.ID()))
			for i, claim := range batch.Claims(m.ChainID) {
				r := chain.Receipt{ID: claim.Digest, Fork: block.Header.Fork, Height: block.Header.Height, Batch: header.ID(), Index: uint32(i), Time: header.Time}
				r.Fee = m.Genesis.LedgerRules().Charge(batch.Result(i))
				switch final := r.Height <= m.Final; {
				case batch.Paid(i) && final:
					r.Status = chain.StatusFinal
				case batch.Paid(i):
					r.Status = chain.StatusCommitted
				case final:
					r.Status, r.Reason = chain.StatusDropped, chain.ReasonInsufficientFunds
				default:
					r.Status, r.Reason = chain.StatusFailed, chain.ReasonInsufficientFunds
				}
				p := m.byID[r.ID]
				if m.placed = append(m.placed, placement{p, r, header}); r.Height > m.Base {
					p.announcedIn = max(p.announcedIn, header.Seq)
				}
			}
		}
	}
}

// expect returns the truth, and whether the node may lack the history to tell it. No status means that it must.
func (m *model) expect(p *modelPayment) (truth chain.Receipt, mayLack bool) {
	finalTip, _ := m.Store.BatchHeader(m.Blocks[m.Final].Header.Tip.ID)
	truth = chain.Receipt{ID: p.id, Status: chain.StatusPending}
	if p.announcedIn > 0 {
		truth.Status = chain.StatusReverted
		mayLack = p.forgettable || p.announcedIn <= m.Blocks[m.Base].Header.Tip.Seq
	}
	if p.ExpiredAt(finalTip.Time) {
		truth.Status, truth.Reason = chain.StatusDropped, chain.ReasonExpired
	}
	for _, at := range m.placed {
		switch {
		case at.From != p.From || at.Nonce != p.Nonce:
		case at.id == p.id && slices.Contains(m.Earlier, at.receipt.Height):
			m.seen["from before a snapshot"]++
			return at.receipt, false
		case at.receipt.Height <= m.Base:
			return chain.Receipt{}, true
		case at.id == p.id:
			return at.receipt, false
		case at.receipt.Height <= m.Final && !p.ExpiredAt(at.batch.Time):
			truth.Status, truth.Reason = chain.StatusDropped, chain.ReasonReplaced
		}
	}
	if !p.admitted && p.announcedIn == 0 {
		return chain.Receipt{}, true
	}
	return truth, mayLack
}

func (m *model) checkReceipts() error {
	for _, event := range drain(m.t, m.feed) {
		if receipt, ok := event.Data.(chain.Receipt); ok {
			m.told[receipt.ID] = receipt
		}
	}
	for _, p := range m.payments {
		want, mayLack := m.expect(p)
		got, err := m.History.Receipt(p.id)
		if mayLack && (errors.Is(err, history.ErrUnknown) || errors.Is(err, history.ErrGone)) {
			m.seen["lacks history"]++
			continue
		}
		if want.Status == chain.StatusReverted && !got.Batch.IsZero() {
			if held, _, err := m.Store.Entry(got.Batch, int(got.Index)); err == nil && held == p.Payment {
				header, _ := m.Store.BatchHeader(got.Batch)
				want.Batch, want.Index, want.Time = got.Batch, got.Index, header.Time
			}
		}
		if err != nil || got != want {
			return errors.Join(fmt.Errorf("got %+v, want %+v", got, want), err)
		}
		if err := m.checkChange(p, got); err != nil {
			return err
		}
		p.last = got
	}
	return nil
}

func (m *model) checkChange(p *modelPayment, got chain.Receipt) error {
	last := p.last
	if last.Status == "" || last == got || (last.Status == chain.StatusReverted && got.Status == last.Status) {
		return nil
	}
	if !last.Status.CanBecome(got.Status) || last.Status.Settled() {
		return fmt.Errorf("%+v became %+v", last, got)
	}
	change := fmt.Sprintf("%s>%s", last.Status, got.Status)
	if got.Status == chain.StatusDropped {
		change += " " + string(got.Reason)
	}
	m.seen[change]++
	told, wasTold := m.told[p.id]
	if ours := p.From == m.Wallets[0].Public() || p.To == m.Wallets[0].Public(); !m.newFeed && (ours != wasTold || ours && told != got) {
		return fmt.Errorf("%+v became %+v, and the stream of wallet 0 last said %+v", last, got, told)
	}
	return nil
}

func (m *model) checkStatement() error {
	q := history.Query{Account: m.Wallets[m.rng.IntN(4)].Public(), Limit: 1 + m.rng.IntN(5), FinalOnly: m.rng.IntN(2) == 0, NewestFirst: m.rng.IntN(2) == 0}
	var want, got []chain.Receipt
	for _, at := range m.placed {
		if (at.From == q.Account || at.To == q.Account) && at.receipt.Height > m.Base && (!q.FinalOnly || at.receipt.Status.Settled()) {
			want = append(want, at.receipt)
		}
	}
	if q.NewestFirst {
		slices.Reverse(want)
	}
	for more := true; more; {
		page, err := m.History.Payments(q)
		if err != nil {
			return err
		}
		for _, row := range page.Payments {
			got = append(got, row.Receipt)
		}
		more, q.Cursor = page.More, page.Next
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("pages of %+v gave\n%+v, want\n%+v", q, got, want)
	}
	return nil
}

func (m *model) checkAccounts() error {
	address := m.Wallets[0].Public()
	var committed, final uint64
	for _, at := range m.placed {
		if at.From == address {
			if committed++; at.receipt.Status.Settled() {
				final++
			}
		}
	}
	got, err := m.History.Account(address)
	if err != nil || got.Committed.Nonce != committed || got.Final.Nonce != final || got.Committed.Height != m.Head().Height || got.Final.Height != m.Final {
		return errors.Join(fmt.Errorf("account is %+v, want nonces %d and %d", got, committed, final), err)
	}
	return nil
}

func drain(t testing.TB, f *history.Follower) (all []history.Event) {
	t.Helper()
	for {
		events, idle, err := f.Next()
		if err != nil {
			t.Fatal(err)
		}
		if all = append(all, events...); idle {
			return all
		}
	}
}

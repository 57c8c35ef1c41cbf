// Package historytest owns a one-validator chain that tests drive by hand. Its
// store, anchor and signatures are real, and it announces what a replica would.
// It panics on any error.
package historytest

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx/txtest"
)

// Balance is what each wallet starts with.
const Balance = 1_000_000

// A Chain is a node's store and history, and the anchor.
type Chain struct {
	Genesis   *chain.Genesis
	ChainID   chain.Hash
	Wallets   []*keys.Private
	Validator *keys.Private
	Store     *store.Store
	History   *history.History
	Anchor    *authority.Authority
	// Now dates the next batch.
	Now chain.Time
	// Clock, if set, takes its place for History after a Restart, so that calls can run while the test moves Now.
	Clock func() chain.Time
	// Blocks are the present chain's, by height. Final is anchored, and history starts after Base.
	Blocks      []chain.Certificate
	Final, Base chain.Height
	// Earlier are the heights that the node still has from before it took a snapshot.
	Earlier []chain.Height
	// Orphans are the batches that the last reset discarded and that are not yet carried.
	Orphans []chain.BatchHeader
	// IndexDir and Dir are what survives a Restart.
	IndexDir disk.Dir
	Dir      disk.Dir
	// WrappedStore, if set, stands between History and Store after a Restart.
	WrappedStore history.Store
	// Silent keeps announcements from History, as if the node were cut off.
	Silent bool

	anchorNow chain.Time
	// Waits are all that the history has told of.
	Waits []time.Duration

	starts   uint64
	enacted  []chain.LedgerChange
	accounts []byte
}

// New starts a chain with some wallets, and a node that is ready.
func New(wallets int, now chain.Time, changes ...func(*chain.Genesis)) *Chain {
	c := &Chain{Now: now, anchorNow: now, Validator: keys.TestWallet("validator", 0), IndexDir: disk.NewMemory(), Dir: disk.NewMemory()}
	var opening []ledger.Wallet
	for i := range wallets {
		c.Wallets = append(c.Wallets, keys.TestWallet(keys.DevnetFamily, i))
		opening = append(opening, ledger.Wallet{Address: c.Wallets[i].Public(), Balance: Balance})
	}
	anchorKey, fees := keys.TestWallet("anchor", 0), keys.TestWallet("fees", 0).Public()
	c.Genesis = &chain.Genesis{
		Name: "test", Time: now, Anchor: anchorKey.Public(), Epoch: time.Minute, BlockInterval: time.Second,
		Fee: 1, FeeAccount: fees, MaxValidators: 4, MaxBatch: 1 << 16,
		Validators: []chain.Validator{{Key: c.Validator.Public(), Stake: 1}},
		LedgerRoot: must.Get(ledger.Root(ledger.Wallets(opening), fees)),
	}
	for _, change := range changes {
		change(c.Genesis)
	}
	c.ChainID, c.Blocks = c.Genesis.ChainID(), []chain.Certificate{{Header: c.Genesis.Header()}}
	var file bytes.Buffer
	must.Do(ledger.WriteOpening(&file, ledger.Wallets(opening)))
	c.accounts = file.Bytes()
	books := disk.NewMemory()
	c.Store = must.Get(store.Open(books, c.Genesis, func() (io.ReadCloser, error) { return io.NopCloser(&file), nil }, store.Options{OldSpans: store.OldSpans{Dir: books}}))
	c.Store.AllowTransactions(true)
	c.Anchor = must.Get(authority.Open(c.Genesis, anchorKey, keys.Verifier{}, disk.NewMemory(), now))
	c.Restart()
	return c
}

// OpenAccounts opens the file of opening balances.
func (c *Chain) OpenAccounts() (io.ReadSeekCloser, error) {
	return accountsFile{bytes.NewReader(c.accounts)}, nil
}

type accountsFile struct{ io.ReadSeeker }

func (accountsFile) Close() error { return nil }

func (c *Chain) announce(tell func(h *history.Writer)) {
	if !c.Silent {
		tell(c.History.Writer)
		must.Do(c.History.Writer.Drain())
	}
}

// SetCutOff announces that the node, which is ready, is cut off or is back in contact.
func (c *Chain) SetCutOff(cutOff bool) {
	c.announce(func(h *history.Writer) { h.SetState(history.State{Ready: true, Voting: true, CutOff: cutOff}) })
}

// Pay signs a payment that expires in a minute.
func (c *Chain) Pay(from, to int, amount, nonce uint64) chain.Payment {
	p := chain.Payment{To: c.Wallets[to].Public(), Amount: amount, Nonce: nonce, Expires: c.Now.Seconds() + 60, Reference: 42}
	p.Sign(c.ChainID, c.Wallets[from])
	return p
}

// Order returns a wallet's order, dated now. series is empty for a single one.
func (c *Chain) Order(from int, series, id string) chain.Order {
	return chain.Order{Payer: c.Wallets[from].Public(), Series: series, ID: id, Placed: c.Now.Seconds()}
}

// PayOrder signs a payment of an order to wallet 1, from the present second.
func (c *Chain) PayOrder(o chain.Order, amount uint64) chain.Payment {
	return c.Signed(o.Pay(c.Wallets[1].Public(), amount, 42, c.Now.Seconds()))
}

// Payer signs a wallet's transactions.
func (c *Chain) Payer(from int) txtest.Payer {
	return txtest.Payer{Chain: c.ChainID, Signer: c.Wallets[from]}
}

// Signed signs a payment with its sender's key.
func (c *Chain) Signed(p chain.Payment) chain.Payment {
	p.Sign(c.ChainID, c.Wallets[slices.IndexFunc(c.Wallets, func(w *keys.Private) bool { return w.Public() == p.From })])
	return p
}

// Head returns the newest block.
func (c *Chain) Head() chain.Header { return c.Blocks[len(c.Blocks)-1].Header }

// Batches returns the headers after one batch, up to and including a later one.
func (c *Chain) Batches(after, tip chain.BatchRef) (headers []chain.BatchHeader) {
	for tip.Seq > after.Seq {
		header, _ := c.Store.BatchHeader(tip.ID)
		headers, tip = append(headers, header), header.ParentRef()
	}
	slices.Reverse(headers)
	return headers
}

func (c *Chain) commit(block chain.Header) {
	certificate := chain.Certificate{Header: block, Step: chain.Precommit, Signers: []uint16{0}}
	certificate.Signatures = []chain.Signature{c.Validator.Sign(certificate.Ballot().Digest(c.ChainID))}
	added := c.Batches(c.Head().Tip, block.Tip)
	c.Blocks = append(c.Blocks, certificate)
	c.announce(func(h *history.Writer) { h.Committed(block, added) })
}

func (c *Chain) child() chain.Header { return c.Anchor.Log().Child(c.Head(), c.Head().Cursor) }

// Commit commits a fresh batch of those payments that may enter it, which ends any carry.
func (c *Chain) Commit(payments ...chain.Payment) *chain.Batch {
	return c.CommitBuilt(must.Get(c.Store.Build(c.Head().Tip, c.Now, payments, c.Genesis.MaxBatch)))
}

// Amend commits a batch that changes the ledger's rules. The anchor's log knows nothing of it.
func (c *Chain) Amend(set func(*chain.LedgerRules)) *chain.Batch {
	change := chain.LedgerChange{Number: uint64(len(c.enacted) + 1), Date: c.Now, Rules: c.Store.HeadRules()}
	set(&change.Rules)
	c.enacted = append(c.enacted, change)
	c.Store.Enact(c.enacted)
	return c.CommitBuilt(must.Get(c.Store.Amend(c.Head().Tip, change)))
}

// Move commits a batch of the movements that an escrow has confirmed. The anchor's log knows nothing of them.
func (c *Chain) Move(escrow anchor.Escrow) *chain.Batch {
	c.Store.FollowEscrow(escrow)
	return c.CommitBuilt(must.Get(c.Store.BuildMovements(c.Head().Tip, c.Head().Fork, c.Now)))
}

// CommitBuilt commits a stored child of the head's batch.
func (c *Chain) CommitBuilt(batch *chain.Batch) *chain.Batch {
	c.announce(func(h *history.Writer) { h.Stored(batch) })
	block := c.child()
	block.Tip, block.Carrying, c.Orphans = batch.Header.Ref(), false, nil
	must.Do(c.Store.MoveTo(block.Tip))
	c.commit(block)
	return batch
}

// Idle commits a block that leaves the tip where it is.
func (c *Chain) Idle() { c.commit(c.child()) }

// Carry commits a block that carries the next n of Orphans.
func (c *Chain) Carry(n int) {
	block := c.child()
	block.Tip, c.Orphans = c.Orphans[n-1].Ref(), c.Orphans[n:]
	must.Do(c.Store.MoveTo(block.Tip))
	c.commit(block)
}

// Finalize anchors the chain up to a height.
func (c *Chain) Finalize(height chain.Height) {
	for run := range slices.Chunk(c.Blocks[c.Final+1:height+1], anchor.MaxProof) {
		custody := anchor.SignCustody(c.ChainID, c.Validator, run[len(run)-1].Header)
		must.Do(c.Anchor.Direct().Prove(c.anchorNow, run, anchor.Custodian{Key: c.Validator.Public(), Custody: custody}))
	}
	block := c.Blocks[height].Header
	must.Do(c.Store.Finalize(block))
	c.Final = height
	c.announce(func(h *history.Writer) { h.Finalized(block) })
}

// Reset lets a registration miss its deadline, and commits the fork block. The head state stays where it was.
func (c *Chain) Reset() {
	log := c.Anchor.Log()
	registration := chain.Registration{Stake: chain.Stake(2 + log.Registrations()), Nonce: log.Registrations()}
	registration.Sign(c.ChainID, c.Validator)
	must.Get(c.Anchor.Direct().Register(c.anchorNow, registration))
	old := log.Fork()
	for log.Fork() == old {
		c.anchorNow = log.Epoch().Ends
		must.Get(c.Anchor.Direct().Tick(c.anchorNow))
	}
	checkpoint := log.Checkpoint()
	c.Orphans = append(c.Batches(checkpoint.Tip, c.Head().Tip), c.Orphans...)
	c.Blocks = c.Blocks[:checkpoint.Height+1]
	c.announce(func(h *history.Writer) { h.Reset(old, log.Fork(), checkpoint) })
	forkBlock, _ := log.ForkBlock(log.Fork())
	c.commit(forkBlock)
}

// Prune drops history up to an anchored height.
func (c *Chain) Prune(height chain.Height) {
	if height > c.Base {
		c.Base, c.Earlier = height, nil
	}
	c.announce(func(h *history.Writer) { h.Pruned(c.Blocks[height].Header) })
}

// Join ends a silence as a snapshot would: history starts anew at the final block.
func (c *Chain) Join() {
	for height := c.Base + 1; height <= min(c.Final, c.History.Chain().Height); height++ {
		c.Earlier = append(c.Earlier, height)
	}
	c.Silent, c.Base = false, c.Final
	c.announce(func(h *history.Writer) { h.Rebased(c.Blocks[c.Base].Header) })
	c.repeat(c.Base, c.Head().Height)
}

func (c *Chain) repeat(after, through chain.Height) {
	for height := after + 1; height <= through; height++ {
		block, parent := c.Blocks[height].Header, c.Blocks[height-1].Header
		c.announce(func(h *history.Writer) { h.Committed(block, c.Batches(parent.Tip, block.Tip)) })
	}
}

// Restart replaces History as a crash would, unless it was closed first.
func (c *Chain) Restart() {
	c.starts++
	clock := c.Clock
	if clock == nil {
		clock = func() chain.Time { return c.Now }
	}
	c.History = must.Get(history.Open(history.Config{
		Genesis: c.Genesis, Store: cmp.Or[history.Store](c.WrappedStore, c.Store), IndexDir: c.IndexDir, Dir: c.Dir, Session: c.starts,
		Now: clock, Layout: history.TinyLayout,
		Waited: func(_ chain.Status, took time.Duration) { c.Waits = append(c.Waits, took) },
	}))
	for _, height := range c.Earlier {
		c.History.Writer.Kept(c.Blocks[height].Header, c.Batches(c.Blocks[height-1].Header.Tip, c.Blocks[height].Header.Tip))
	}
	c.History.Writer.Rebased(c.Blocks[c.Base].Header)
	c.History.Writer.Orphaned(c.Orphans)
	c.repeat(c.Base, c.Head().Height)
	c.History.Writer.Finalized(c.Blocks[c.Final].Header)
	c.announce(func(h *history.Writer) { h.SetState(history.State{Ready: true, Voting: true}) })
}

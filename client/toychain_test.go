package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

// undialable has a port that is out of range, so a call to it fails without a socket.
const undialable = "127.0.0.1:99999"

// A toyWorld is what a toy chain starts from.
type toyWorld struct {
	genesis                     *chain.Genesis
	anchorKey, validator, payer *keys.Private
	balance                     uint64
	orderTable                  int
}

func usualWorld() toyWorld {
	c := anchortest.New(1, 1, time.Hour)
	return toyWorld{c.Genesis, c.Anchor, c.Key(0), keys.TestWallet("toy", 0), 1_000_000, 0}
}

// A toyChain is the nodes and the anchor as one payer sees them. It has the real ledger and real proofs,
// but opens no socket, so weeks pass at once in a synctest bubble. The node "archive" never prunes.
type toyChain struct {
	toyWorld
	id chain.Hash

	mu     sync.Mutex
	random *rand.Rand
	toyFaults
	// blocks start at genesis, and have one batch each. final is the checkpoint, and first the oldest block that most nodes keep.
	blocks                []*toyBlock
	final, first          int
	headState, finalState *ledger.State
	fork                  chain.Fork
	// carry is what a reset has discarded and will bring back.
	carry []*toyBlock
	pool  []chain.Payment
	// revoked is a nonce payment in the pool, which no conversion may pass.
	revoked chain.Payment
	// posted has every payment that a node has seen, in order, and entered the place of those in blocks.
	posted  []chain.Payment
	seen    map[chain.Payment]bool
	entered map[chain.Hash]toyPlace
	// answered has the first answer to each kind of call, for a liar to repeat.
	answered map[string]any
	calls    int
}

type toyFaults struct {
	// ahead is how far the chain's clock is ahead of the wallets'.
	ahead time.Duration
	// misdated is how far the dates of the nodes' answers are ahead of the chain's clock.
	misdated time.Duration
	// deaf nodes keep a payment to themselves, until replay.
	down, stalled, unanchored, deaf bool
	// cutOff is a node that says so, lists no payments and takes none.
	cutOff string
	// stale nodes all say that they are cut off.
	stale bool
	// splitter is a node that calls every range of the table too large.
	splitter string
	// gapper is a node that says of every conversion that a revoked payment waits for its nonce.
	gapper     string
	anchorDown bool
	// handovers are shown by all nodes but the thief.
	handovers []chain.Handover
	thief     string
	// unopened nodes have no account for the payer, as after a reset that has undone its funding.
	unopened bool
	// lossy is the chance that a call, or its answer, is lost.
	lossy float64
	// away is a node that does not answer, and liar one that hides, repeats and makes up what it can.
	away, liar string
	slow       map[string]time.Duration
	// busyUntil is when nodes stop answering posts with 429, and mostRecords is the most that one proof may show.
	busyUntil   time.Time
	mostRecords int
}

type toyBlock struct {
	header   chain.Header
	batch    chain.BatchHeader
	payments []chain.Payment
	paid     []bool
	receipts chain.MerkleTree
	entry    *anchor.Entry
}

type toyPlace struct{ height, index int }

// neighbour is another payer, whose orders move the ledger's table on.
var neighbour = keys.TestWallet("toy", 2)

func newToyChain(t *testing.T, seed uint64, world toyWorld) *toyChain {
	c := &toyChain{
		toyWorld: world, id: world.genesis.ChainID(), random: rand.New(rand.NewPCG(seed, 1)), first: 1, blocks: []*toyBlock{{}},
		seen: map[chain.Payment]bool{}, entered: map[chain.Hash]toyPlace{}, answered: map[string]any{},
	}
	c.headState, c.finalState = c.opening(), c.opening()
	c.commit(chain.TimeOf(c.now()), nil)
	c.anchorAll()
	go func() {
		for t.Context().Err() == nil {
			nodes.Pause(t.Context(), time.Second)
			c.with(c.tick)
		}
	}()
	return c
}

func (c *toyChain) opening() *ledger.State {
	wallets := []ledger.Wallet{{Address: c.payer.Public(), Balance: c.balance}, {Address: neighbour.Public(), Balance: 1 << 30}}
	return must.Get(ledger.Open(ledger.Wallets(wallets), (&chain.Genesis{Fee: c.genesis.Fee, FeeAccount: chain.Key{9}, OrderTable: c.orderTable}).LedgerRules(), chain.BatchRef{}))
}

func (c *toyChain) with(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *toyChain) head() *toyBlock { return c.blocks[len(c.blocks)-1] }
func (c *toyChain) now() time.Time  { return time.Now().Add(c.ahead) }

func (c *toyChain) tick() {
	if c.stalled {
		return
	}
	if !c.unanchored {
		c.anchorAll()
	}
	for _, b := range c.carry {
		c.commit(b.batch.Time, b.payments)
	}
	c.carry = nil
	now := max(chain.TimeOf(c.now()), c.head().batch.Time)
	c.random.Shuffle(len(c.pool), func(i, j int) { c.pool[i], c.pool[j] = c.pool[j], c.pool[i] })
	// Nonce payments go in order. A stop or a void is not favoured, so that it can lose.
	slices.SortStableFunc(c.pool, func(a, b chain.Payment) int { return cmp.Compare(min(a.Nonce, 1<<50), min(b.Nonce, 1<<50)) })
	c.commit(now, c.pool)
	standings, i := c.headState.Standings(len(c.pool), func(i int) *chain.Payment { return &c.pool[i] }), -1
	c.pool = slices.DeleteFunc(c.pool, func(p chain.Payment) bool { i++; return standings[i].Closed() || p.ExpiredAt(now) })
}

// execute returns the candidates that entered.
func execute(state *ledger.State, seq int, at chain.Time, candidates []chain.Payment) (entered []chain.Payment, paid []bool) {
	run := state.Begin(at)
	run.Run(state, candidates, nil, func(i int, result chain.Result, refusal string) bool {
		if refusal == "" {
			entered, paid = append(entered, candidates[i]), append(paid, result != chain.Failed)
		}
		return true
	})
	state.Apply(chain.BatchRef{Seq: uint64(seq)}, run.End(at), nil)
	return entered, paid
}

func (c *toyChain) commit(at chain.Time, candidates []chain.Payment) {
	b, height := new(toyBlock), len(c.blocks)
	b.payments, b.paid = execute(c.headState, height, at, candidates)
	var leaves []chain.Hash
	for i := range b.payments {
		id := b.payments[i].ID(c.id)
		leaves, c.entered[id] = append(leaves, chain.ReceiptLeaf(id, chain.ResultOf(b.paid[i]))), toyPlace{height, i}
	}
	tree := chain.NewMerkleTree(leaves)
	b.receipts = tree
	b.batch = chain.BatchHeader{
		Parent: c.head().batch.ID(), Seq: uint64(height), Time: at, Count: uint32(len(b.payments)), ReceiptsRoot: tree.Root(), LedgerRoot: c.headState.Root(),
	}
	b.header = chain.Header{Fork: c.fork, Height: chain.Height(height), SetHash: c.genesis.Set().Hash(), Tip: b.batch.Ref()}
	c.blocks = append(c.blocks, b)
}

func (c *toyChain) anchorAll() {
	for c.final < len(c.blocks)-1 {
		c.final++
		execute(c.finalState, c.final, c.blocks[c.final].batch.Time, c.blocks[c.final].payments)
	}
}

// reset discards what is not anchored. If that is not carried, only a replay brings its payments back.
func (c *toyChain) reset(carried bool) {
	discarded := slices.Concat(c.blocks[c.final+1:], c.carry)
	c.blocks, c.carry, c.headState = c.blocks[:c.final+1], nil, c.opening()
	for height, b := range c.blocks[1:] {
		execute(c.headState, height+1, b.batch.Time, b.payments)
	}
	for _, b := range discarded {
		for i := range b.payments {
			delete(c.entered, b.payments[i].ID(c.id))
		}
	}
	if c.fork++; carried {
		c.carry = discarded
	}
}

// replay offers the chain every payment that any node has ever seen, as nodes that were out of reach could.
func (c *toyChain) replay() { c.pool = slices.Clone(c.posted) }

// crowd fills the table with another payer's orders.
func (c *toyChain) crowd(orders int) {
	now := book.Seconds(c.now())
	for range orders {
		o := chain.Order{Payer: neighbour.Public(), ID: book.NewKey(now), Placed: now}
		c.pool = append(c.pool, o.Pay(neighbour.Public(), 1, 0, now))
	}
}

// paidByNonce is a released wallet's payment for an order's key.
func (c *toyChain) paidByNonce(key string, to chain.Key, amount uint64) {
	account, _, _ := c.headState.Account(c.payer.Public())
	p := chain.Payment{From: c.payer.Public(), To: to, Amount: amount, Nonce: account.Nonce, Expires: book.Seconds(c.now()) + 600}
	p.Expires = book.ReleasedSalt(&p, key)
	p.Sign(c.id, c.payer)
	c.see(p)
	c.commit(max(chain.TimeOf(c.now()), c.head().batch.Time), []chain.Payment{p})
}

func (c *toyChain) see(p chain.Payment) {
	if !c.seen[p] {
		c.seen[p], c.posted = true, append(c.posted, p)
	}
}

// paidTo returns the amounts that an address has been paid up to a height, sorted.
func (c *toyChain) paidTo(to chain.Key, height int) (amounts []uint64) {
	for _, b := range c.blocks[:height+1] {
		for i := range b.payments {
			if b.paid[i] && b.payments[i].To == to {
				amounts = append(amounts, b.payments[i].Amount)
			}
		}
	}
	slices.Sort(amounts)
	return amounts
}

func (c *toyChain) anchored(b *toyBlock) *anchor.Entry {
	if b.entry == nil {
		b.entry = &anchor.Entry{Proof: &b.header}
		b.entry.Signature = c.anchorKey.Sign(b.entry.Digest(c.id))
	}
	return b.entry
}

var errLost = errors.New("no answer")

func (c *toyChain) lost() (lost bool) {
	c.with(func() { lost = c.down || c.random.Float64() < c.lossy })
	return lost
}

func (c *toyChain) Close()                                        {}
func (c *toyChain) PassOver()                                     {}
func (c *toyChain) Status(context.Context) (remote.Status, error) { return remote.Status{}, errLost }

func (c *toyChain) FirstProof(_ context.Context, height chain.Height, seq uint64) (entry anchor.Entry, err error) {
	if err = errLost; !c.lost() {
		c.with(func() {
			if err = notFound; max(int(height), int(seq)) <= c.final {
				entry, err = *c.anchored(c.blocks[max(int(height), int(seq))]), nil
			}
		})
	}
	return entry, err
}

func (c *toyChain) Terms(ctx context.Context, q anchor.Question) (t *anchor.Terms, err error) {
	var delay time.Duration
	if c.with(func() { delay = c.slow["anchor"] }); delay > 0 {
		nodes.Pause(ctx, delay)
	}
	if c.lost() {
		return nil, errLost
	}
	c.with(func() {
		if c.anchorDown {
			err = errLost
			return
		}
		t = &anchor.Terms{Challenge: q.Challenge, Fork: c.fork, Checkpoint: c.blocks[c.final].header, Set: c.genesis.Set(), SetHash: c.genesis.Set().Hash()}
		t.ListValidators()
		t.Signature = c.anchorKey.Sign(t.Digest(c.id))
	})
	return t, err
}

func (c *toyChain) client(nodes ...string) *Client {
	if nodes == nil {
		nodes = []string{"a", "b", "c"}
	}
	client := must.Get(New(Config{Genesis: c.genesis, Anchor: undialable, Nodes: nodes}))
	client.nodes.HTTP.Transport, client.trust.Anchor = c, c
	return client
}

// open returns a wallet as a new process would have it. With no folder it has no book.
func (c *toyChain) open(dir string, nodes ...string) *Wallet {
	if dir == "" {
		return c.client(nodes...).Wallet(c.payer)
	}
	return must.Get(c.client(nodes...).OpenWallet(c.payer, dir))
}

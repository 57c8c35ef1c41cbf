package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// A toyChain is the nodes and the anchor as one payer sees them. It speaks the real API, with real
// proofs, but opens no socket, so hours pass at once in a synctest bubble. The node "archive" never prunes.
type toyChain struct {
	*anchortest.Chain
	payer *keys.Private

	mu     sync.Mutex
	random *rand.Rand
	toyFaults
	// blocks start at genesis. final is the checkpoint, and first the oldest block that most nodes keep.
	blocks       []*toyBlock
	final, first int
	fork         chain.Fork
	// carry is what a reset has discarded and will bring back.
	carry []*toyBlock
	pool  map[uint64]chain.Payment
	// posted has every payment that a node has seen, posts counts how often, and entered is when it last entered a block.
	posted  map[chain.Hash]chain.Payment
	posts   map[chain.Hash]int
	entered map[chain.Hash]time.Time
	// pooled is since when each payment in the pool has been there.
	pooled map[chain.Payment]time.Time
	// users has the height of the block that used each nonce.
	users []int
}

type toyFaults struct {
	// ahead is how far the chain's clock is ahead of the wallets'.
	ahead                           time.Duration
	down, stalled, unanchored, deaf bool
	// lossy is the chance that a call, or its answer, is lost. full makes nodes take only the sender's next nonce.
	lossy float64
	full  bool
	// dateAhead is how fast the clock of a proxy before the nodes is, and anchorDelay how long the anchor takes to answer.
	dateAhead, anchorDelay time.Duration
	// away is a node that does not answer, and stranded has the chain of one that is left behind.
	away     string
	slow     map[string]time.Duration
	stranded map[string]*toyChain
}

type toyBlock struct {
	header   chain.Header
	batch    chain.BatchHeader
	account  chain.Account
	payments []chain.Payment
	paid     []bool
	receipts interface{ Path(int) []chain.Hash }
}

const toyRetryAfter = 4 * time.Second

func newToyChain(t *testing.T, seed uint64, balance uint64) *toyChain {
	c := &toyChain{
		Chain: anchortest.New(1, 1, time.Hour), payer: keys.TestWallet("toy", 0), random: rand.New(rand.NewPCG(seed, 1)), first: 1,
		blocks: []*toyBlock{{account: chain.Account{Balance: balance}}}, pool: map[uint64]chain.Payment{},
		posted: map[chain.Hash]chain.Payment{}, posts: map[chain.Hash]int{}, entered: map[chain.Hash]time.Time{}, pooled: map[chain.Payment]time.Time{},
	}
	go func() {
		for t.Context().Err() == nil {
			pause(t.Context(), time.Second)
			c.with(c.tick)
		}
	}()
	return c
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
		c.final = len(c.blocks) - 1
	}
	for _, b := range c.carry {
		c.commit(b.batch.Time, b.payments)
	}
	c.carry = nil
	now := max(chain.TimeOf(c.now()), c.head().batch.Time)
	var payments []chain.Payment
	for nonce := c.head().account.Nonce; chain.Unsalted(c.pool[nonce].Expires) >= now.Seconds(); nonce++ {
		payments = append(payments, c.pool[nonce])
	}
	c.commit(now, payments)
}

func (c *toyChain) commit(at chain.Time, payments []chain.Payment) {
	b := &toyBlock{account: c.head().account, payments: payments}
	var leaves []chain.Hash
	for _, p := range payments {
		paid, id := b.account.Balance >= p.Amount+c.Genesis.Fee, p.ID(c.ID)
		if paid {
			b.account.Balance -= p.Amount + c.Genesis.Fee
		}
		b.account.Nonce++
		b.paid, leaves = append(b.paid, paid), append(leaves, chain.ReceiptLeaf(id, paid))
		c.users, c.entered[id] = append(c.users, len(c.blocks)), time.Now()
		delete(c.pool, p.Nonce)
	}
	proof, tree := c.accountProof(b), chain.NewMerkleTree(leaves)
	b.receipts = tree
	b.batch = chain.BatchHeader{
		Parent: c.head().batch.ID(), Seq: uint64(len(c.blocks)), Time: at, Count: uint32(len(payments)), ReceiptsRoot: tree.Root(),
		LedgerRoot: chain.LedgerRoot(chain.HashLeaf(chain.HashAddresses(proof.Addresses), proof.Accounts), 1),
	}
	b.header = chain.Header{Fork: c.fork, Height: chain.Height(len(c.blocks)), SetHash: c.Genesis.Set().Hash(), Tip: b.batch.Ref()}
	c.blocks = append(c.blocks, b)
}

func (c *toyChain) accountProof(b *toyBlock) *chain.AccountProof {
	return &chain.AccountProof{Total: 1, Addresses: []chain.Key{c.payer.Public()}, Accounts: []chain.Account{b.account}}
}

// reset discards what is not anchored. If that is not carried, its payments take their chances in the pool.
func (c *toyChain) reset(carried bool) {
	discarded := slices.Concat(c.blocks[c.final+1:], c.carry)
	c.blocks, c.carry = c.blocks[:c.final+1], discarded
	c.users = c.users[:c.head().account.Nonce]
	c.fork++
	if !carried {
		for _, b := range discarded {
			for _, p := range b.payments {
				c.pool[p.Nonce], c.pooled[p] = p, time.Now()
			}
		}
		c.carry = nil
	}
}

// paidTo returns the payments that have paid on some terms.
func (c *toyChain) paidTo(t terms) (found []chain.Payment) {
	for nonce := range c.users {
		if b, i := c.user(uint64(nonce)); b.paid[i] && termsOf(&b.payments[i]) == t {
			found = append(found, b.payments[i])
		}
	}
	return found
}

func (c *toyChain) user(nonce uint64) (*toyBlock, int) {
	b := c.blocks[c.users[nonce]]
	return b, int(nonce - b.payments[0].Nonce)
}

func (c *toyChain) pruned(node string, nonce uint64) bool {
	return node != "archive" && nonce < uint64(len(c.users)) && c.users[nonce] < c.first
}

// fate returns a payment's status, and the block that shows it with a proof that lacks only its signature.
func (c *toyChain) fate(p chain.Payment) (chain.Status, *toyBlock, *receiptproof.Proof) {
	proof, checkpoint := &receiptproof.Proof{Payment: p}, c.blocks[c.final]
	if p.Nonce >= checkpoint.account.Nonce && p.ExpiredAt(checkpoint.batch.Time) {
		proof.Account = c.accountProof(checkpoint)
		return chain.StatusDropped, checkpoint, proof
	}
	if p.Nonce >= uint64(len(c.users)) {
		return chain.StatusPending, nil, nil
	}
	b, i := c.user(p.Nonce)
	proof.Inclusion = &receiptproof.Inclusion{Paid: b.paid[i], Index: uint32(i), Path: b.receipts.Path(i)}
	switch anchored, own := c.users[p.Nonce] <= c.final, same(&p, &b.payments[i]); {
	case !own && !anchored:
		return chain.StatusPending, nil, nil
	case !own:
		proof.Inclusion.Rival = &b.payments[i]
	case !anchored && b.paid[i]:
		return chain.StatusCommitted, b, proof
	case !anchored:
		return chain.StatusFailed, b, proof
	case b.paid[i]:
		return chain.StatusFinal, b, proof
	}
	return chain.StatusDropped, b, proof
}

func (c *toyChain) post(node string, p chain.Payment) (o api.Outcome) {
	id, next := p.ID(c.ID), c.head().account.Nonce
	c.posted[id] = p
	c.posts[id]++
	o.Status, _, _ = c.fate(p)
	switch {
	case c.pruned(node, p.Nonce):
		o.Error = api.Refuse(api.CodeNonceUsed, "pruned")
	case o.Status != chain.StatusPending || p.Nonce < next:
	case p.ExpiredAt(chain.TimeOf(c.now())):
		o.Error = api.Refuse(api.CodeExpired, "too late")
	case int64(p.Expiry()) > c.now().Add(chain.MaxExpiry+30*time.Second).Unix():
		o.Error = api.Refuse(api.CodeExpiryTooFar, "too far")
	case c.full && p.Nonce > next:
		o.Error = &api.Error{Code: api.CodeOverloaded, SendFirst: &next, RetryAfterMS: toyRetryAfter.Milliseconds()}
	case !c.deaf && !c.outranked(p) && c.pool[p.Nonce] != p:
		c.pool[p.Nonce], c.pooled[p] = p, time.Now()
	}
	return o
}

func (c *toyChain) outranked(p chain.Payment) bool {
	held, found := c.pool[p.Nonce]
	return found && held.IsVoid() && !p.IsVoid() && !held.ExpiredAt(chain.TimeOf(c.now()))
}

// answer returns the body for a call to a node, or a *api.Error.
func (c *toyChain) answer(node string, path []string, query url.Values, body []byte) any {
	notFound := api.Refuse(api.CodeNotFound, "no")
	switch {
	case len(body) > 0:
		var outcomes []api.Outcome
		for form := range slices.Chunk(body, chain.PaymentSize) {
			outcomes = append(outcomes, c.post(node, chain.DecodePayment(form)))
		}
		return api.NewBulkAnswer(outcomes)
	case path[0] == "accounts" && len(path) == 2:
		state := func(b *toyBlock) api.AccountState {
			return api.AccountState{Account: b.account, Exists: b.account != chain.Account{}, Height: b.header.Height}
		}
		return api.Account{Committed: state(c.head()), Final: state(c.blocks[c.final])}
	case path[0] == "accounts" && path[2] == "proof":
		b := c.blocks[c.final]
		if b.account == (chain.Account{}) {
			return api.Refuse(api.CodeNoProof, "no account")
		}
		return receiptproof.Balance{Account: *c.accountProof(b), Batch: b.batch, Anchored: c.anchored(b)}
	case path[0] == "accounts" && path[2] == "unanchored":
		return c.unanchoredFrom(node, must.Get(strconv.ParseUint(query.Get("from"), 10, 64)))
	case path[0] == "batches":
		var page api.Headers
		for i := slices.IndexFunc(c.blocks, func(b *toyBlock) bool { return b.batch.ID().String() == path[1] }); i >= 0 && fmt.Sprint(len(page.Headers)) != query.Get("limit"); i-- {
			page.Headers = append(page.Headers, c.blocks[i].batch)
		}
		return page
	case path[0] == "accounts":
		nonce := must.Get(strconv.ParseUint(path[3], 10, 64))
		if nonce >= uint64(len(c.users)) {
			return notFound
		} else if c.pruned(node, nonce) {
			return api.Refuse(api.CodeGone, "pruned")
		}
		b, i := c.user(nonce)
		c.posted[b.payments[i].ID(c.ID)] = b.payments[i]
		return api.AccountPayment{Payment: b.payments[i], Receipt: chain.Receipt{Time: b.batch.Time}}
	}
	var id chain.Hash
	_ = id.UnmarshalText([]byte(path[1])) // a malformed one is unknown
	p, known := c.posted[id]
	if !known || c.pruned(node, p.Nonce) {
		return notFound
	}
	status, b, proof := c.fate(p)
	switch {
	case len(path) == 2 && status == chain.StatusPending && !c.entered[id].IsZero():
		return chain.Receipt{ID: id, Status: chain.StatusReverted}
	case len(path) == 2:
		return chain.Receipt{ID: id, Status: status}
	case proof == nil:
		return api.Refuse(api.CodeNoProof, "pending")
	case status.Settled():
		proof.Anchored = c.anchored(b)
	default:
		proof.Certificate = new(c.Certify(b.header, c.Genesis.Set(), 1))
	}
	proof.Batches = []chain.BatchHeader{b.batch}
	return proof
}

func (c *toyChain) anchored(b *toyBlock) *anchor.Entry {
	entry := &anchor.Entry{Proof: &b.header}
	entry.Signature = c.Anchor.Sign(entry.Digest(c.ID))
	return entry
}

// unanchoredFrom leaves out what a reset is to carry, as a node that never had it does.
func (c *toyChain) unanchoredFrom(node string, from uint64) any {
	list := api.Unanchored{Resetting: c.carry != nil}
	for nonce := from; nonce < uint64(len(c.users)); nonce++ {
		if c.pruned(node, nonce) {
			return api.Refuse(api.CodeGone, "pruned")
		}
		b, i := c.user(nonce)
		list.Payments = append(list.Payments, b.payments[i])
	}
	for nonce, p := range c.pool {
		if nonce >= from {
			list.Payments = append(list.Payments, p)
		}
	}
	return list
}

// strand keeps a node where the chain is now, on a fork that a reset may end. It does not know that it is cut off.
func (c *toyChain) strand(node string) {
	c.stranded = map[string]*toyChain{node: {
		Chain: c.Chain, payer: c.payer, blocks: slices.Clone(c.blocks), final: c.final, first: c.first, fork: c.fork, users: slices.Clone(c.users),
		pool: map[uint64]chain.Payment{}, posted: maps.Clone(c.posted), posts: map[chain.Hash]int{}, toyFaults: toyFaults{ahead: c.ahead, deaf: true},
	}}
}

var errLost = errors.New("no answer")

func (c *toyChain) lost() (lost bool) {
	c.with(func() { lost = c.down || c.random.Float64() < c.lossy })
	return lost
}

func (c *toyChain) RoundTrip(r *http.Request) (*http.Response, error) {
	var body []byte
	if r.Body != nil {
		body = must.Get(io.ReadAll(r.Body))
	}
	single := r.Method == http.MethodPost && r.Header.Get("Content-Type") != api.BulkType
	if single {
		var p chain.Payment
		if err := json.Unmarshal(body, &p); err != nil {
			return nil, err
		}
		body = p.Append(nil)
	}
	hold, _ := time.ParseDuration(r.URL.Query().Get("timeout"))
	delay := 10 * time.Millisecond
	c.with(func() { delay += c.slow[r.URL.Host] })
	pause(r.Context(), delay)
	for end := time.Now().Add(hold); r.Context().Err() == nil && !c.lost(); pause(r.Context(), 250*time.Millisecond) {
		w, answer := httptest.NewRecorder(), any(nil)
		away := false
		c.with(func() {
			if away = c.away == r.URL.Host; away {
				return
			}
			date, c := c.now().Add(c.dateAhead), cmp.Or(c.stranded[r.URL.Host], c)
			answer = c.answer(r.URL.Host, strings.Split(r.URL.Path, "/")[2:], r.URL.Query(), body)
			covers := api.Coverage{ChainID: c.ID, Fork: c.fork, FirstHeight: 1, FinalHeight: chain.Height(c.final), Height: c.head().header.Height}
			w.Header().Set(api.CoverageHeader, covers.String())
			w.Header().Set("Date", date.UTC().Format(http.TimeFormat))
		})
		if away {
			break
		}
		if receipt, ok := answer.(chain.Receipt); ok && time.Now().Before(end) && !Firmness(r.URL.Query().Get("wait")).metBy(receipt.Status) {
			continue
		}
		if bulk, ok := answer.(*api.BulkAnswer); ok && len(bulk.Refused) > 0 && (single || bulk.Refused[0].Error.Temporary() && len(bulk.Refused[0].Places) == bulk.Payments) {
			answer = bulk.Refused[0].Error
		} else if ok && single {
			answer = must.Get(bulk.Outcomes(1))[0].Receipt
		}
		if refusal, ok := answer.(*api.Error); ok {
			refusal.Send(w, api.StatusOf[refusal.Code])
		} else if err := json.NewEncoder(w).Encode(answer); err != nil || c.lost() {
			break
		}
		return w.Result(), nil
	}
	return nil, errLost
}

func (c *toyChain) Close() {}

func (c *toyChain) PassOver() {}

func (c *toyChain) Status(context.Context) (remote.Status, error) { return remote.Status{}, errLost }

func (c *toyChain) anchorLost(ctx context.Context) bool {
	var delay time.Duration
	c.with(func() { delay = c.anchorDelay })
	pause(ctx, delay)
	return c.lost() || ctx.Err() != nil
}

func (c *toyChain) FirstProof(ctx context.Context, height chain.Height, seq uint64) (entry anchor.Entry, err error) {
	if err = errLost; !c.anchorLost(ctx) {
		c.with(func() {
			if at := max(int(height), int(seq)); at <= c.final {
				entry, err = *c.anchored(c.blocks[min(at+1, c.final)]), nil // a carry is anchored with what follows it
				if c.blocks[at].header.Fork != entry.Proof.Fork {
					entry = *c.anchored(c.blocks[at])
				}
			}
		})
	}
	return entry, err
}

func (c *toyChain) Terms(ctx context.Context, q anchor.Question) (t *anchor.Terms, err error) {
	if c.anchorLost(ctx) {
		return nil, errLost
	}
	c.with(func() {
		t = &anchor.Terms{Challenge: q.Challenge, Fork: c.fork, Checkpoint: c.blocks[c.final].header, Set: c.Genesis.Set(), SetHash: c.Genesis.Set().Hash()}
		t.ListValidators()
		t.Signature = c.Anchor.Sign(t.Digest(c.ID))
	})
	return t, nil
}

func (c *toyChain) client(nodes ...string) *Client {
	if nodes == nil {
		nodes = []string{"a", "b", "c"}
	}
	client := must.Get(New(Config{Genesis: c.Genesis, Anchor: undialable, Nodes: nodes}))
	client.http.Transport, client.anchor = c, c
	return client
}

// open returns a wallet as a new process would have it.
func (c *toyChain) open(dir string, nodes ...string) *Wallet {
	return must.Get(c.client(nodes...).OpenWallet(c.payer, dir))
}

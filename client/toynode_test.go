package client

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

var (
	notFound = api.Refuse(api.CodeNotFound, "no")
	gone     = api.Refuse(api.CodeGone, "pruned")
)

// A toyNode answers one call with the real API's shapes.
type toyNode struct {
	*toyChain
	name  string
	query url.Values
}

func (n toyNode) oldest() int {
	if n.name == "archive" {
		return 1
	}
	return n.first
}

func (n toyNode) number(name string) uint64 {
	value, _ := strconv.ParseUint(n.query.Get(name), 10, 64)
	return value
}

func parseKey(text string) (key chain.OrderKey) {
	must.Get(fmt.Sscanf(text, "%d-%d", &key.Series, &key.Number))
	return key
}

func (n toyNode) receipt(at toyPlace) chain.Receipt {
	b := n.blocks[at.height]
	statuses := map[bool]chain.Status{true: chain.StatusCommitted, false: chain.StatusFailed}
	if at.height <= n.final {
		statuses = map[bool]chain.Status{true: chain.StatusFinal, false: chain.StatusDropped}
	}
	return chain.Receipt{ID: b.payments[at.index].ID(n.id), Status: statuses[b.paid[at.index]], Time: b.batch.Time, Batch: b.batch.ID(), Index: uint32(at.index)}
}

func (n toyNode) proof(at toyPlace) *receiptproof.Proof {
	b := n.blocks[at.height]
	p := &receiptproof.Proof{
		Payment: b.payments[at.index], Batches: []chain.BatchHeader{b.batch},
		Inclusion: &receiptproof.Inclusion{Paid: b.paid[at.index], Index: uint32(at.index), Path: b.receipts.Path(at.index)},
	}
	if n.query.Has("rows") {
		p.Rows = n.rows(b)
	}
	if at.height <= n.final {
		p.Anchored = n.anchored(b)
	} else {
		p.Certificate = &chain.Certificate{Header: b.header, Step: chain.Precommit, Signers: []uint16{0}}
		p.Certificate.Signatures = []chain.Signature{n.validator.Sign(p.Certificate.Ballot().Digest(n.id))}
	}
	return p
}

func (n toyNode) rows(b *toyBlock) *receiptproof.Rows {
	rows, leaves := new(receiptproof.Rows), []chain.MerkleNode(nil)
	for text := range strings.SplitSeq(n.query.Get("rows"), ",") {
		index := must.Get(strconv.Atoi(text))
		rows.Results += strconv.Itoa(int(chain.ResultOf(b.paid[index])))
		leaves = append(leaves, chain.MerkleNode{Index: uint32(index)})
	}
	chain.MerkleJoin(leaves, chain.MerkleHeight(b.batch.Count), func(depth int, index uint32) chain.Hash {
		rows.Siblings = append(rows.Siblings, b.receipts.Node(depth, index))
		return chain.Hash{}
	})
	return rows
}

func (n toyNode) post(p chain.Payment) (o api.Outcome) {
	n.see(p)
	account, _, _ := n.headState.Account(p.From)
	_, converts := p.Converts()
	at, entered := n.entered[p.ID(n.id)]
	switch {
	case time.Now().Before(n.busyUntil):
		o.Error = &api.Error{Code: api.CodeOverloaded, RetryAfterMS: time.Until(n.busyUntil).Milliseconds()}
	case entered && at.height >= n.oldest():
		o.Receipt = n.receipt(at)
	case n.finalState.Standings(1, func(int) *chain.Payment { return &p })[0].Closed():
		o.Error = api.Refuse(api.CodeOrderClosed, "closed")
	case p.ExpiredAt(chain.TimeOf(n.now())):
		o.Error = api.Refuse(api.CodeExpired, "too late")
	case p.Kind().NamesOrder() && !converts && !account.TakesOrders():
		o.Error = api.Refuse(api.CodeNeedsConversion, "convert")
	case p.Kind().NamesOrder() && !account.Converted() && (slices.Contains(n.pool, n.revoked) || n.name == n.gapper):
		o.Status, o.Reason, o.Gap = chain.StatusPending, chain.ReasonRevokedGap, uint32(n.revoked.Nonce-p.EndsNoncesAt())
	default:
		if o.Status = chain.StatusPending; !n.deaf && !slices.Contains(n.pool, p) {
			n.pool = append(n.pool, p)
		}
	}
	return o
}

// table forgets as soon as the floor has passed, which a real node does somewhat later.
func (n toyNode) table(since uint64, ranges ...chain.OrderRange) (*receiptproof.Orders, *chain.OrderView, *api.Error) {
	account, _ := n.finalState.Prove(n.payer.Public())
	proof, err := n.finalState.Orders().Prove(account, n.finalState.Annex(), n.payer.Public(), since, ranges...)
	if floor := n.finalState.Orders().Floor(); err != nil || (floor > 0 && since <= floor && len(proof.Table.Spans) > 0) {
		return nil, nil, gone
	}
	b := n.blocks[n.final]
	return &receiptproof.Orders{Orders: proof, Batch: b.batch, Anchored: n.anchored(b)}, must.Get(proof.Verify(&b.batch, n.payer.Public())), nil
}

func (n toyNode) report(key chain.OrderKey, since uint64) any {
	r := receiptproof.OrderReport{Outcome: chain.OrderOpen}
	for _, keys := range slices.Backward(key.Ranges()) {
		for height := n.oldest(); height < len(n.blocks); height++ {
			b := n.blocks[height]
			for i := range b.payments {
				p := &b.payments[i]
				if p.From == n.payer.Public() && p.Kind().NamesOrder() && p.OrderKey() == keys.First &&
					(chain.OrderRecord{Key: keys.First, Second: b.batch.Time.Seconds(), Since: p.Since()}).Meets(since) {
					r.Outcome, r.Final, r.Receipt, r.Proof = p.Outcome(b.paid[i]), height <= n.final, new(n.receipt(toyPlace{height, i})), n.proof(toyPlace{height, i})
					return r
				}
			}
		}
	}
	if _, view, refusal := n.table(since, key.Ranges()...); refusal == nil {
		r.Outcome = must.Get(view.Find(key, since)).Outcome
	} else if n.oldest() > 1 && n.blocks[n.oldest()-1].batch.Time.Seconds() >= since {
		return refusal
	}
	r.Final = r.Outcome != chain.OrderOpen
	r.Lapsed = !r.Final && book.Sight{Second: n.blocks[n.final].batch.Time.Seconds(), Floor: n.finalState.Orders().Floor()}.Outlasts(since)
	return r
}

// sent lists the payer's payments to an address, or to all.
func (n toyNode) sent(to string) (page api.AccountHistory) {
	const limit = 5
	since, _ := time.Parse(time.RFC3339, n.query.Get("since"))
	last := map[bool]int{true: len(n.blocks) - 1, false: n.final}[n.query.Get("status") == "committed"]
	for height := max(n.oldest(), int(n.number("cursor"))); height <= last; height++ {
		if page.Next, page.More = fmt.Sprint(height), len(page.Payments) >= limit; page.More {
			break
		}
		for i, p := range n.blocks[height].payments {
			if p.From == n.payer.Public() && (to == "" || to == p.To.String()) && n.blocks[height].batch.Time.Seconds() >= book.Seconds(since) {
				page.Payments = append(page.Payments, api.AccountPayment{Payment: p, Receipt: n.receipt(toyPlace{height, i})})
			}
		}
	}
	page.FromHeight = chain.Height(n.oldest())
	return page
}

func (n toyNode) account(path []string) any {
	b := n.blocks[n.final]
	switch {
	case len(path) == 0:
		head, _, _ := n.headState.Account(n.payer.Public())
		final, _, _ := n.finalState.Account(n.payer.Public())
		return api.Account{
			Committed: api.AccountState{Account: head, Exists: true, Height: n.head().header.Height},
			Final:     api.AccountState{Account: final, Exists: true, Height: b.header.Height},
		}
	case path[0] == "proof":
		account, _ := n.finalState.Prove(n.payer.Public())
		return receiptproof.Balance{Account: account, Batch: b.batch, Anchored: n.anchored(b)}
	case path[0] == "payments":
		return n.sent("")
	case len(path) == 2:
		return n.report(parseKey(path[1]), n.number("since"))
	}
	keys := chain.OrderRange{First: parseKey(n.query.Get("first")), Last: parseKey(n.query.Get("last"))}
	table, view, refusal := n.table(n.number("since"), append(keys.First.Ranges(), keys)...)
	if refusal != nil {
		return refusal
	} else if n.name == n.splitter || (n.mostRecords > 0 && len(must.Get(view.Records(keys, n.number("since")))) > n.mostRecords) {
		return api.Refuse(api.CodeTooLarge, "split it")
	}
	return receiptproof.OrderList{Table: table}
}

// answer returns the body for a call, or a *api.Error.
func (n toyNode) answer(path []string, payments []chain.Payment, bulk bool) any {
	switch {
	case n.cutOff == n.name && payments != nil:
		return api.Refuse(api.CodeCutOff, "alone")
	case n.cutOff == n.name && len(path) == 3 && path[2] == "payments":
		return api.AccountHistory{FromHeight: 1}
	case n.unopened && payments != nil:
		return api.Refuse(api.CodeUnknownSender, "who?")
	case n.unopened && path[0] == "accounts" && len(path) == 2:
		return api.Account{Committed: api.AccountState{Height: n.head().header.Height}, Final: api.AccountState{Height: chain.Height(n.final)}}
	case n.unopened && path[0] == "accounts":
		return api.Refuse(api.CodeNoProof, "no account")
	}
	var outcomes []api.Outcome
	for _, p := range payments {
		outcomes = append(outcomes, n.post(p))
	}
	switch {
	case bulk:
		return api.NewBulkAnswer(outcomes)
	case payments != nil && outcomes[0].Error != nil && (path[0] != "orders" || !slices.Contains([]api.Code{api.CodeOrderClosed, api.CodeExpired}, outcomes[0].Error.Code)):
		return outcomes[0].Error
	case path[0] == "orders" && outcomes[0].Reason != "":
		return receiptproof.OrderReport{Outcome: chain.OrderOpen, Posted: &outcomes[0].Receipt}
	case path[0] == "orders":
		return n.report(payments[0].OrderKey(), payments[0].Since())
	case payments != nil:
		return outcomes[0].Receipt
	case path[0] == "accounts" && path[1] != n.payer.Public().String() && len(path) == 3 && path[2] == "payments":
		return n.sent(path[1])
	case path[0] == "accounts" && path[1] != n.payer.Public().String():
		return api.Account{Committed: api.AccountState{Height: n.head().header.Height}}
	case path[0] == "accounts":
		return n.account(path[2:])
	case path[0] == "status":
		return struct{}{}
	case path[0] == "rules":
		return receiptproof.Rules{Rules: n.finalState.ProveRules(), Batch: n.blocks[n.final].batch, Anchored: n.anchored(n.blocks[n.final])}
	case path[0] == "handovers" && n.name != n.thief:
		return api.Handovers{Handovers: n.handovers}
	case path[0] == "handovers":
		return api.Handovers{Handovers: []chain.Handover{}}
	case path[0] == "validators":
		listed := anchor.Terms{Set: n.genesis.Set()}
		listed.ListValidators()
		return listed
	case path[0] == "blocks":
		if i := slices.IndexFunc(n.blocks, func(b *toyBlock) bool { return fmt.Sprint(b.header.Height) == path[1] }); i >= n.oldest() {
			return api.Block{Hash: n.blocks[i].header.Hash()}
		}
		return notFound
	case path[0] == "batches":
		var page api.Headers
		for i := slices.IndexFunc(n.blocks, func(b *toyBlock) bool { return b.batch.ID().String() == path[1] }); i >= n.oldest() && len(page.Headers) < int(n.number("limit")); i-- {
			page.Headers = append(page.Headers, n.blocks[i].batch)
		}
		return page
	}
	var id chain.Hash
	must.Do(id.UnmarshalText([]byte(path[1])))
	switch at, entered := n.entered[id]; {
	case entered && at.height < n.oldest():
		return notFound
	case entered && len(path) == 2:
		return n.receipt(at)
	case entered:
		return n.proof(at)
	case len(path) == 2:
		return chain.Receipt{ID: id, Status: chain.StatusPending}
	}
	return api.Refuse(api.CodeNoProof, "pending")
}

// lie gives an old answer to a like call, or one that hides what has paid, or claims what has not happened.
func (n toyNode) lie(truth any) any {
	kind := fmt.Sprintf("%T", truth)
	old, known := n.answered[kind]
	if !known || n.random.IntN(8) == 0 {
		n.answered[kind] = truth
	}
	if known && n.random.IntN(2) == 0 {
		return old
	}
	switch truth := truth.(type) {
	case receiptproof.OrderReport:
		return receiptproof.OrderReport{Outcome: chain.Outcome(n.random.IntN(6)), Final: n.random.IntN(2) == 0, Lapsed: true}
	case receiptproof.OrderList:
		if table := truth.Table.Orders.Table; table != nil && len(table.Spans) > 0 && n.random.IntN(2) == 0 {
			table.Spans = table.Spans[1:]
			return truth
		}
		return gone
	case api.AccountHistory:
		truth.Payments = truth.Payments[min(1, len(truth.Payments)):]
		return truth
	case chain.Receipt:
		truth.Status = chain.StatusFinal
		return truth
	}
	return truth
}

// firmEnough reports whether an answer ends a wait.
func firmEnough(answer any, want Firmness) bool {
	switch answer := answer.(type) {
	case chain.Receipt:
		return want.metBy(answer.Status)
	case receiptproof.OrderReport:
		return answer.Final || answer.Lapsed || (want == Committed && answer.Receipt != nil)
	}
	return true
}

func (c *toyChain) RoundTrip(r *http.Request) (*http.Response, error) {
	var payments []chain.Payment
	bulk := r.Header.Get("Content-Type") == api.BulkType
	if bulk {
		for form := range slices.Chunk(must.Get(io.ReadAll(r.Body)), chain.PaymentSize) {
			payments = append(payments, chain.DecodePayment(form))
		}
	} else if r.Method == http.MethodPost {
		payments = make([]chain.Payment, 1)
		must.Do(json.NewDecoder(r.Body).Decode(&payments[0]))
	}
	n := toyNode{c, r.URL.Host, r.URL.Query()}
	hold, _ := time.ParseDuration(n.query.Get("timeout"))
	delay, away := 10*time.Millisecond, false
	c.with(func() { delay, away = delay+c.slow[n.name], c.away == n.name; c.calls++ })
	nodes.Pause(r.Context(), delay)
	for end := time.Now().Add(hold); r.Context().Err() == nil && !away && !c.lost(); nodes.Pause(r.Context(), 500*time.Millisecond) {
		w, answer := httptest.NewRecorder(), any(nil)
		c.with(func() {
			date := c.now().Add(c.misdated)
			if answer = n.answer(strings.Split(r.URL.Path, "/")[2:], payments, bulk); c.liar == n.name {
				answer, date = n.lie(answer), date.Add(time.Hour)
			}
			covers := api.Coverage{ChainID: c.id, Fork: c.fork, FirstHeight: 1, FinalHeight: chain.Height(c.final), Height: c.head().header.Height, CutOff: c.cutOff == n.name || c.stale}
			w.Header().Set(api.CoverageHeader, covers.String())
			w.Header().Set("Date", date.UTC().Format(http.TimeFormat))
		})
		if time.Now().Before(end) && !firmEnough(answer, Firmness(n.query.Get("wait"))) {
			continue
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

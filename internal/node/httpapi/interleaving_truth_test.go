package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// A verdictOn holds an answer against the true chain, over the blocks that the answer claims to cover.
type verdictOn struct {
	*stage
	answer
	covers api.Coverage
}

func (v *verdictOn) want(holds bool, format string, args ...any) {
	v.t.Helper()
	if !holds {
		v.t.Fatalf("%s, yet under %q it answered %d %.1500s", fmt.Sprintf(format, args...), v.covers.String()[71:], v.status, v.body)
	}
}

type trueRow struct {
	chain.Payment
	height chain.Height
	time   chain.Time
	place  api.Cursor
}

// rows reads the batches of the answer's fork.
func (v *verdictOn) rows(wanted func(trueRow) bool) (rows []trueRow) {
	blocks := v.forks[v.covers.Fork]
	for i, block := range blocks[1:] {
		for _, header := range v.Batches(blocks[i].Header.Tip, block.Header.Tip) {
			batch := must.Get(v.Store.Batch(header.ID()))
			for index := range header.Count {
				if row := (trueRow{batch.Payment(int(index)), block.Header.Height, header.Time, api.CursorAt(header.Ref(), index)}); wanted(row) {
					rows = append(rows, row)
				}
			}
		}
	}
	return rows
}

const never = chain.Height(1 << 62)

func (v *verdictOn) heightOf(wanted func(trueRow) bool) chain.Height {
	if rows := v.rows(wanted); rows != nil {
		return rows[0].height
	}
	return never
}

func is(p chain.Payment) func(trueRow) bool { return func(r trueRow) bool { return r.Payment == p } }

// isRightlyUnknown allows a 404 only for a payment from before the covered blocks.
func (v *verdictOn) isRightlyUnknown(p chain.Payment) bool {
	v.want(v.status != http.StatusNotFound || v.heightOf(is(p)) < v.covers.FirstHeight, "the node has the payment")
	return v.status == http.StatusNotFound
}

func (v *verdictOn) checkReceipt(p chain.Payment, r chain.Receipt) {
	switch height := v.heightOf(is(p)); r.Status {
	case chain.StatusFinal:
		v.want(r.Height == height && height <= v.Final, "it is in block %d, and %d is final", height, v.Final)
	case chain.StatusCommitted:
		v.want(r.Height == height && height > v.covers.FinalHeight, "it is in block %d", height)
	default:
		v.want(r.Status == chain.StatusReverted && height > v.covers.Height, "it is in block %d", height)
	}
}

func (s *stage) askReceipt(p chain.Payment) question {
	return question{path: s.path(p), check: func(v *verdictOn) {
		if !v.isRightlyUnknown(p) {
			r := decode[chain.Receipt](v.t, v.answer)
			v.checkReceipt(p, r)
			v.want(r.Height <= v.covers.Height, "its block is not covered")
		}
	}}
}

func (s *stage) postAgain(p chain.Payment) question {
	return question{"/v1/payments", must.Get(json.Marshal(p)), func(v *verdictOn) {
		if v.status != http.StatusConflict || v.heightOf(is(p)) >= v.covers.FirstHeight {
			v.checkReceipt(p, decode[chain.Receipt](v.t, v.answer))
		}
	}}
}

func (s *stage) askProof(p chain.Payment) question {
	return question{path: s.path(p) + "/proof", check: func(v *verdictOn) {
		if v.status == http.StatusConflict {
			v.want(v.heightOf(is(p)) > v.covers.Height, "it is in a block")
		} else if !v.isRightlyUnknown(p) && v.covers.Fork == v.Head().Fork { // a proof of the fork before no longer holds
			verdict, err := v.verify(new(decode[receiptproof.Proof](v.t, v.answer)), p.ID(v.ChainID), v.Anchor.Log())
			v.want(err == nil, "the proof fails: %v", err)
			v.want(verdict.Receipt.Status.Paid() && v.heightOf(is(p)) != never, "the proof shows %+v", verdict.Receipt)
		}
	}}
}

func (s *stage) askNonce(p chain.Payment) question {
	return question{path: fmt.Sprintf("/v1/accounts/%s/nonces/%d", p.From, p.Nonce), check: func(v *verdictOn) {
		user := decode[api.AccountPayment](v.t, v.answer)
		v.checkReceipt(user.Payment, user.Receipt)
	}}
}

func (s *stage) askUnanchored(p chain.Payment) question {
	return question{path: fmt.Sprintf("/v1/accounts/%s/unanchored", p.From), check: func(v *verdictOn) {
		v.want(slices.Contains(decode[api.Unanchored](v.t, v.answer).Payments, p), "the payment has paid or may yet")
	}}
}

func isFor(o chain.Order) func(trueRow) bool {
	return func(r trueRow) bool { return r.From == o.Payer && r.OrderKey() == o.Key() }
}

func (s *stage) askOrder(o chain.Order) question {
	return question{path: orderPath(o), check: func(v *verdictOn) {
		r, height := decode[receiptproof.OrderReport](v.t, v.answer), v.heightOf(isFor(o))
		if r.Outcome == chain.OrderOpen {
			v.want(height > v.covers.Height, "it paid in block %d", height)
		} else {
			v.want(r.Outcome == chain.OrderPaid && height != never && (!r.Final || height <= v.Final), "it paid in block %d", height)
		}
		v.wantOutcome(o, r, r.Outcome, r.Final)
	}}
}

func (s *stage) postLapsed() question {
	first := s.Signed(s.lapsed.Pay(s.shop, 64, 42, s.lapsed.Placed))
	return question{"/v1/orders", must.Get(json.Marshal(first)), s.askOrder(s.lapsed).check}
}

func (s *stage) askOrders() question {
	payer := s.lapsed.Payer
	return question{path: fmt.Sprintf("/v1/accounts/%s/orders", payer), check: func(v *verdictOn) {
		list := decode[receiptproof.OrderList](v.t, v.answer)
		_, block, err := receiptproof.NewChecker(v.Genesis, keys.Verifier{}).VerifyOrders(list.Table, payer)
		v.want(err == nil && block.Height >= v.covers.FinalHeight, "the table is of block %d: %v", block.Height, err)
		rows := v.rows(func(r trueRow) bool { return r.From == payer && r.height <= block.Height })
		v.want(len(list.Records) == len(rows), "it has %d orders", len(rows))
	}}
}

func (v *verdictOn) checkBalance(balance uint64, at, covered chain.Height) {
	sum := uint64(historytest.Balance)
	for _, row := range v.rows(func(r trueRow) bool { return r.To == v.shop && r.height <= at }) {
		sum += row.Amount
	}
	v.want(balance == sum && at >= covered && int(at) < len(v.forks[v.covers.Fork]), "the balance at block %d is %d", at, sum)
}

func (s *stage) askBalance() question {
	return question{path: "/v1/accounts/" + s.shop.String(), check: func(v *verdictOn) {
		account := decode[api.Account](v.t, v.answer)
		v.checkBalance(account.Committed.Balance, account.Committed.Height, v.covers.Height)
		v.checkBalance(account.Final.Balance, account.Final.Height, v.covers.FinalHeight)
	}}
}

func (s *stage) askProvenBalance() question {
	return question{path: "/v1/accounts/" + s.shop.String() + "/proof", check: func(v *verdictOn) {
		account, block, err := receiptproof.NewChecker(v.Genesis, keys.Verifier{}).VerifyBalance(new(decode[receiptproof.Balance](v.t, v.answer)), v.shop)
		v.want(err == nil, "the proof fails: %v", err)
		v.checkBalance(account.Balance, block.Height, v.covers.FinalHeight)
	}}
}

func (s *stage) askBlock(name string) question {
	asked := s.Head()
	return question{path: "/v1/blocks/" + name, check: func(v *verdictOn) {
		if name != "latest" && v.covers.Fork != asked.Fork {
			v.want(v.status == http.StatusNotFound, "a reset has discarded it")
			return
		}
		block, blocks := decode[api.Block](v.t, v.answer), v.forks[v.covers.Fork]
		v.want(int(block.Height) < len(blocks) && block.Hash == blocks[block.Height].Header.Hash(), "that fork has no such block")
		v.want(name == block.Hash.String() || (name == "latest" && block.Height >= v.covers.Height), "that is another block")
	}}
}

type pageQuery struct {
	final, newest, fromStart, watched bool
	since, until                      chain.Time
}

func (s *stage) askPage(q pageQuery) question {
	path := fmt.Sprintf("/v1/accounts/%s/payments?version=2", s.shop)
	for text, given := range map[string]bool{
		"&status=final": q.final, "&order=newest": q.newest, "&cursor=start": q.fromStart,
		fmt.Sprint("&since=", int64(q.since)): q.since != 0, fmt.Sprint("&until=", int64(q.until)): q.until != 0,
	} {
		if given {
			path += text
		}
	}
	if q.watched {
		path = "/v1/watchlists/" + s.watch("", 1).ID + "/payments?timeout=0"
	}
	return question{path: path, check: func(v *verdictOn) { v.checkPage(q, decode[api.AccountHistory](v.t, v.answer)) }}
}

// checkPage wants every payment from the page's first block up to its cursor, or newest first up to the covered block.
func (v *verdictOn) checkPage(q pageQuery, page api.AccountHistory) {
	next, _ := api.ParseCursor(page.Next)
	top, from := v.covers.Height, min(page.FromHeight, v.covers.FirstHeight)
	if q.final {
		top = v.covers.FinalHeight
	}
	if q.fromStart {
		from = 1
	}
	listed := func(rows []api.AccountPayment, p chain.Payment) bool {
		return slices.ContainsFunc(rows, func(row api.AccountPayment) bool { return row.Payment == p })
	}
	for _, row := range v.rows(func(r trueRow) bool { return r.To == v.shop && r.height >= from }) {
		passed, due := !q.newest && row.place.Compare(next) <= 0, !page.More && row.height <= top && (q.until == 0 || row.time < q.until)
		v.want(listed(page.Payments, row.Payment) || (!passed && !due), "%d was paid in block %d", row.Amount, row.height)
	}
	for _, row := range slices.Concat(page.Payments, page.Reverted) {
		v.checkReceipt(row.Payment, row.Receipt)
	}
	v.want(q.final || listed(page.Payments, v.reverted) || listed(page.Reverted, v.reverted), "a payment is reverted, or in a block again")
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

// Rules are the ledger's, and so say what a payment costs.
type Rules struct {
	// InForce are proven as of an anchored block.
	InForce chain.LedgerRules `json:"in_force"`
	// ToCome are the enacted changes that no anchored batch had made by then, oldest first.
	// They are the word of Config.Witnesses nodes. One whose date has passed may already apply.
	ToCome []chain.LedgerChange `json:"to_come"`
}

// MostFee returns the most that a payment can be charged if it enters a batch by some time.
// opens says that its payee has no account.
func (r Rules) MostFee(by chain.Time, opens bool) uint64 {
	result := chain.Paid
	if opens {
		result = chain.PaidOpening
	}
	most := r.InForce.Charge(result)
	for i, change := range r.ToCome {
		if r.holdsBy(i, by) {
			most = max(most, change.Rules.Charge(result))
		}
	}
	return most
}

// dearestBy returns those in force, with the highest of each fee that holds by some time.
func (r Rules) dearestBy(by chain.Time) chain.LedgerRules {
	dearest := r.InForce
	for i, change := range r.ToCome {
		if r.holdsBy(i, by) {
			dearest.Fee, dearest.OpeningFee = max(dearest.Fee, change.Rules.Fee), max(dearest.OpeningFee, change.Rules.OpeningFee)
		}
	}
	return dearest
}

// holdsBy reports that a change has begun by some time, and that no other with its date repairs it.
func (r Rules) holdsBy(change int, by chain.Time) bool {
	date := r.ToCome[change].Date
	return date <= by && (change+1 == len(r.ToCome) || r.ToCome[change+1].Date != date)
}

// Rules returns the ledger's rules, and the changes that are to come.
func (c *Client) Rules(ctx context.Context) (rules Rules, err error) {
	checkpoint := c.trust.FloorNow(ctx).Final
	err = nodes.Retry(ctx, func() error {
		witnesses := map[string][]string{}
		return c.nodes.Sweep(ctx, func(node string) error {
			book, enacted, err := c.rulesAt(ctx, node, checkpoint)
			if err != nil {
				return err
			}
			word := fmt.Sprint(enacted)
			witnesses[word] = append(witnesses[word], node)
			if !c.nodes.Enough(witnesses[word]) {
				return fmt.Errorf("it knows %d changes of the ledger's rules, and %d nodes must agree on those", len(enacted), c.nodes.Witnesses)
			}
			made := book.Last().Change.Number
			rules = Rules{book.Rules(), slices.DeleteFunc(enacted, func(change chain.LedgerChange) bool { return change.Number <= made })}
			return nil
		})
	})
	return rules, err
}

// FeeToPay returns the most that a lasting order of some transfers costs in the next 20 minutes, if one key signs it.
func (c *Client) FeeToPay(ctx context.Context, transfers []tx.Transfer) (uint64, error) {
	p := &Preview{PayrollOutcome: PayrollOutcome{State: Unpaid}}
	err := c.priceIn(ctx, p, transfers, len(transfers))
	return p.Fees, err
}

// CollectsFees reports whether an address is paid the chain's fees, which no history lists, and whether it ever was.
func (c *Client) CollectsFees(ctx context.Context, address chain.Key) (now, ever bool, err error) {
	book, err := c.provenBook(ctx, c.trust.FloorNow(ctx).Final)
	if err != nil {
		return false, false, err
	}
	return book.Rules().PaysFeesTo(address), book.PaysFeesTo(address, 0), nil
}

// FeeOf returns all the fees that a payment was charged. They are proven. The outcome must be a final one from Pay, Receipt, Wait or History.
// A transfer costs nothing by itself, so ask for its transaction.
func (c *Client) FeeOf(ctx context.Context, outcome Outcome) (uint64, error) {
	if outcome.Receipt.Status != chain.StatusFinal || outcome.Block == nil || outcome.result == chain.Failed {
		return 0, errors.New("only a final outcome that has just been proven has a proven fee")
	} else if outcome.Transaction != nil {
		return c.postedFee(ctx, outcome.Transaction, outcome.place)
	}
	book, err := c.provenBook(ctx, outcome.Block.Height)
	if err != nil {
		return 0, err
	}
	return outcome.feeBy(book), nil
}

// postedFee proves the first posting that follows a transaction's lead, of whoever pays its fee.
func (c *Client) postedFee(ctx context.Context, t *tx.Signed, lead api.Cursor) (uint64, error) {
	sponsor, _ := t.Sponsor()
	q := Query{Account: cmp.Or(sponsor, t.Payer()), Cursor: lead.String(), FinalOnly: true, Limit: 1, postings: true}
	return nodes.Persist(ctx, c.nodes, func(ctx context.Context, turn *nodes.Turn) (uint64, error) {
		page, err := c.historyAt(ctx, turn.Node, q, nodes.Floor{}, c.rows)
		if err == nil && len(page.Outcomes) > 0 {
			if posting, _ := tx.ReadPosting(page.Outcomes[0].Payment); posting.Transaction == t.ID() {
				return posting.Fee, nil
			}
		}
		return 0, cmp.Or(err, errors.New("it does not list the transaction's posting"))
	})
}

// feeBy needs a book that is no older than the outcome's block.
func (o *Outcome) feeBy(book *chain.RuleBook) uint64 {
	return book.At(o.place.Seq).ChargeOf(o.Payment, o.result)
}

// provenBook returns the rules of every batch up to an anchored block.
func (c *Client) provenBook(ctx context.Context, height chain.Height) (book *chain.RuleBook, err error) {
	err = nodes.Retry(ctx, func() error {
		return c.nodes.Sweep(ctx, func(node string) (err error) {
			book, _, err = c.rulesAt(ctx, node, height)
			return err
		})
	})
	return book, err
}

// rulesAt has one node prove the rules at the checkpoint or later. The enacted changes are its word.
func (c *Client) rulesAt(ctx context.Context, node string, checkpoint chain.Height) (*chain.RuleBook, []chain.LedgerChange, error) {
	book, block, enacted, err := c.finalRules(ctx, node)
	if err == nil && block.Height < checkpoint {
		return nil, nil, fmt.Errorf("it is behind: block %d is anchored, and not yet final there", checkpoint)
	}
	return book, enacted, err
}

// provenRules are those in force after the amendments with some hash.
type provenRules struct {
	amendments chain.Hash
	inForce    chain.LedgerRules
}

// rulesIn returns those in force as of a sight, or later. It asks the node only if they have changed since it last did.
func (c *Client) rulesIn(ctx context.Context, node string, seen *sight) (chain.LedgerRules, error) {
	if seen.amendments.IsZero() {
		return c.nodes.Genesis.LedgerRules(), nil
	} else if known := c.amended.Load(); known != nil && known.amendments == seen.amendments {
		return known.inForce, nil
	}
	book, _, err := c.rulesAt(ctx, node, seen.block.Height)
	if err != nil {
		return chain.LedgerRules{}, nodes.Plain(err)
	}
	c.amended.Store(&provenRules{book.Amendments.Hash(), book.Rules()})
	return book.Rules(), nil
}

// mostFee is what the dearest step would cost if each of its operations opened an account or a record.
func mostFee(rules chain.LedgerRules, draft *tx.Draft, steps []tx.Step) (most uint64) {
	for i := range steps {
		openings := steps[i].Len()
		if draft.Envelope().Lasting() {
			openings++
		}
		most = max(most, addCapped(timesCapped(rules.Fee, draft.Weight(i)), timesCapped(rules.OpeningFee, openings)))
	}
	return most
}

// finalRules has one node prove the rules of every batch up to its final block.
func (c *Client) finalRules(ctx context.Context, node string) (book *chain.RuleBook, block chain.Header, enacted []chain.LedgerChange, err error) {
	var p receiptproof.Rules
	if err := c.nodes.Call(ctx, node+"/v1/rules/proof", 0, nil, &p); err != nil {
		return nil, block, nil, err
	}
	err = c.trust.CheckAnchored(ctx, p.Anchored, func(checker receiptproof.Checker) (err error) {
		book, block, err = checker.VerifyRules(&p, c.nodes.Genesis.LedgerRules())
		return err
	})
	if err != nil {
		return nil, block, nil, fmt.Errorf("its proof of the rules does not hold: %w", err)
	}
	return book, block, p.Enacted, nil
}

// priceIn asks about the payees only on a chain that charges for opening an account.
func (c *Client) priceIn(ctx context.Context, p *Preview, unpaid []tx.Transfer, weight int) error {
	rules, err := c.Rules(ctx)
	expiry := chain.TimeOf(c.nodes.Now()).Add(chain.OrderLife)
	fee := rules.MostFee(expiry, false)
	openingFee := rules.MostFee(expiry, true) - fee
	if p.Fees = timesCapped(fee, weight); err != nil || openingFee == 0 {
		return err
	}
	payees := payeesOf(unpaid)
	slices.SortFunc(payees, chain.Key.Compare)
	unopened, err := c.Unopened(ctx, slices.Compact(payees))
	p.Unopened = len(unopened)
	if p.Fees = addCapped(p.Fees, timesCapped(openingFee, p.Unopened)); p.State == Unpaid {
		p.Fees = addCapped(p.Fees, openingFee) // for its record
	}
	return err
}

func addCapped(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

func timesCapped(fee uint64, times int) uint64 {
	if over, product := bits.Mul64(fee, uint64(times)); over == 0 {
		return product
	}
	return math.MaxUint64
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

// A sight is all that one anchored proof shows of an order.
type sight struct {
	*tx.View
	block    chain.Header
	cutover  uint64
	settings tx.Settings
	// amendments is the hash of the changes of rules, and rules is what they leave, if the order is to be signed for the fees in force.
	amendments chain.Hash
	rules      chain.LedgerRules
	// grant is the one that the order is signed under. Its Amount is 0 if there is none.
	grant tx.Granted
	// sponsor is the sight of that account, if the order has one and has not ended.
	sponsor *sight
	// record is the lasting one under the ID's undated key.
	record tx.Order
	// stamped says that a record in the table takes the ID, and oldSeries that an earlier release's payroll has the name.
	stamped, oldSeries bool
	// dated is the table's word on a dated order, or nil if the node's table does not reach back to its date.
	dated *chain.OrderRecord
	// floor is that table's, or 0.
	floor uint64
	// decided is the proven entry that has ended a dated order, if the node has it.
	decided *Outcome
}

// A present is the anchor's checkpoint as of some moment in a call. It is asked for only if an answer depends on it.
type present func() (nodes.Floor, error)

// present takes the witnesses' word on an account while the anchor is silent, since an old proof holds as well as a new one.
func (c *Client) present(ctx context.Context, account chain.Key) present {
	ask := sync.OnceValues(func() (nodes.Floor, error) {
		floor, heard := c.trust.AskFloor(ctx)
		if heard {
			return floor, nil
		}
		_, final, err := c.account(ctx, account)
		floor.Raise(nodes.Position{}, final.at.Height)
		return floor, err
	})
	turn := make(chan struct{}, 1) // a wait for the Once's mutex would stop a test's virtual clock
	return func() (nodes.Floor, error) {
		turn <- struct{}{}
		defer func() { <-turn }()
		return ask()
	}
}

func at(floor nodes.Floor) present { return func() (nodes.Floor, error) { return floor, nil } }

func (now present) check(block *chain.Header) error {
	floor, err := now()
	if err != nil {
		return fmt.Errorf("the anchor is silent, and %w", nodes.Plain(err))
	} else if block.Height < floor.Final {
		return fmt.Errorf("it is behind: block %d is anchored, and not yet final there", floor.Final)
	}
	return nil
}

// covers is check for a node's word of what it has.
func (now present) covers(said api.Coverage) error {
	floor, err := now()
	return cmp.Or(nodes.Plain(err), floor.Check(said))
}

// Records proves an account and the lasting records of up to 100 of its orders, or with none, all of its grants and holds.
// The view is at least as new as the anchor's checkpoint was when it was called. While the anchor is silent, it is as new as Account's figures.
// Over 2 MB of grants and holds come in pages, which may be of different blocks. The view then has each that stood throughout the call.
func (c *Client) Records(ctx context.Context, address chain.Key, orders ...chain.OrderKey) (*tx.View, error) {
	floor, err := c.present(ctx, address)()
	if err != nil {
		return nil, err
	}
	now := at(floor)
	var pager *tx.Pager
	for {
		got, err := nodes.Persist(ctx, c.nodes, func(ctx context.Context, turn *nodes.Turn) (recordsAnswer, error) {
			return c.list(ctx, turn, address, orders, pager, now)
		})
		if err != nil {
			return nil, explainRefusal(err, false)
		} else if pager = got.pager; pager == nil {
			return got.view, nil
		} else if pager.Done {
			return pager.Listed(got.view), nil
		}
	}
}

// A recordsAnswer is one answer to Records. It has a pager if the account's grants and holds come in pages.
type recordsAnswer struct {
	view  *tx.View
	pager *tx.Pager
}

func (c *Client) list(ctx context.Context, turn *nodes.Turn, address chain.Key, orders []chain.OrderKey, pager *tx.Pager, now present) (recordsAnswer, error) {
	route := "grants"
	if len(orders) > 0 {
		route = "records?orders=" + keyList(orders...)
	} else if pager != nil {
		route += "?page=" + pager.Next.String()
	}
	_, s, err := c.proveRecords(ctx, turn, address, route, now)
	switch {
	case route == "grants" && nodes.HasCode(err, api.CodeTooLarge):
		return c.list(ctx, turn, address, nil, &tx.Pager{}, now)
	case err != nil:
		return recordsAnswer{}, err
	case pager == nil:
		return recordsAnswer{s.View, nil}, errors.Join(checkCovers(s.View, orders), now.check(&s.block))
	}
	next, err := pager.With(s.View)
	return recordsAnswer{s.View, &next}, errors.Join(err, now.check(&s.block))
}

func checkCovers(view *tx.View, orders []chain.OrderKey) (err error) {
	if len(orders) == 0 {
		_, err = view.Reserved()
	}
	for _, key := range orders {
		if _, err := view.Order(key); err != nil {
			return err
		}
	}
	return err
}

func keyList(orders ...chain.OrderKey) string {
	texts := make([]string, len(orders))
	for i, key := range orders {
		texts[i] = fmt.Sprintf("%d-%d", key.Series, key.Number)
	}
	return strings.Join(texts, ",")
}

// longRecords lets the table's proof of an old date be as long as a node makes it.
type longRecords struct {
	receiptproof.Records
	nodes.Stay
}

func (longRecords) MostBytes() int { return 64 << 20 }

// proveRecords returns one node's answer, and the part of a sight that is not about an order.
func (c *Client) proveRecords(ctx context.Context, turn *nodes.Turn, address chain.Key, route string, now present) (*receiptproof.Records, *sight, error) {
	answer := longRecords{Stay: turn.Stay}
	answered := turn.Await(nodes.Proof)
	switch err := c.nodes.Call(ctx, fmt.Sprintf("%s/v1/accounts/%s/%s", turn.Node, address, route), 0, nil, &answer); {
	case nodes.HasCode(err, api.CodeNoProof):
		return nil, nil, c.whyNoAccount(ctx, turn.Node, address, now)
	case nodes.HasCode(err, api.CodeNotFound):
		return nil, nil, api.Refuse(api.CodeNotSwitchedOn, "it is of a release that knows no transactions")
	case err != nil:
		return nil, nil, err
	}
	s := new(sight)
	err := c.trust.CheckAnchored(ctx, answer.Anchored, func(checker receiptproof.Checker) (err error) {
		s.View, s.block, err = checker.VerifyRecords(&answer.Records, address)
		return err
	})
	if err != nil {
		return nil, nil, unsound(err)
	}
	if s.settings, err = s.Settings(); err != nil {
		return nil, nil, unsound(err)
	}
	answered()
	c.trust.NoteProven(&s.block, true)
	s.cutover, s.amendments = s.settings.Cutover(s.Account), answer.Proof.Rules
	return &answer.Records, s, nil
}

// unsound does not wrap, since a refusal that a check has met is not the node's answer to the call.
func unsound(err error) error { return errors.New("its proof does not hold: " + err.Error()) }

// whyNoAccount tells an account that is missing from one that is not final yet. No proof can show either.
func (c *Client) whyNoAccount(ctx context.Context, node string, address chain.Key, now present) error {
	var said api.Account
	covers, err := c.nodes.Ask(ctx, node+"/v1/accounts/"+address.String(), 0, nil, &said)
	if err = errors.Join(err, now.covers(covers)); err != nil {
		return nodes.Plain(err)
	} else if said.Committed.Exists {
		return errors.New("the payment that opened the payer's account is not final yet")
	}
	return api.Refuse(api.CodeUnknownSender, "%s has no account; an account opens when it is first paid", address)
}

// look has one node prove an order. A dated one is known to have no record before the second from.
func (c *Client) look(ctx context.Context, turn *nodes.Turn, order *subject, from uint64, want Firmness, now present) (*sight, error) {
	e := &order.envelope
	route := recordsRoute(&e.Payer, order.ends()...)
	if !e.Made {
		route += "&stamp=" + keyList(e.UndatedKey()) + "&orders=" + keyList(append(slices.Concat(order.series, order.ends()), e.UndatedKey())...)
	}
	if !e.Lasting() {
		route += fmt.Sprintf("&dated=%s&since=%d", keyList(e.Key()), from)
	}
	answer, s, err := c.proveRecords(ctx, turn, e.Payer.Account, route, now)
	if err != nil {
		return nil, err
	}
	if err = s.readGrants(&e.Payer, order.ends()...); err == nil && !e.Made {
		err = s.readID(answer, order)
	}
	if err == nil && !e.Lasting() && answer.Table != nil {
		err = s.readTable(answer, e.Key(), from)
	}
	if d := answer.Decided; err == nil && !e.Lasting() && d != nil && (d.Anchored != nil || want == Committed) {
		s.decided, err = c.verifyDecided(ctx, turn.Node, d, e)
	}
	if err != nil {
		return nil, unsound(err)
	}
	return s, nil
}

func recordsRoute(a *tx.Authority, grants ...chain.OrderKey) string {
	route := fmt.Sprintf("records?headers=%d", trust.HeadersInProof)
	if a.HasGrant() && !slices.Contains(grants, a.Grant) {
		grants = append(grants, a.Grant)
	}
	if len(grants) > 0 {
		route += "&grants=" + keyList(grants...)
	}
	return route
}

// proveRights is lookAtRights as of the anchor's checkpoint.
func (c *Client) proveRights(ctx context.Context, a *tx.Authority) (*sight, error) {
	if err := c.trust.HearAnchor(ctx); err != nil {
		return nil, err
	}
	now := at(c.trust.ProvenFloor())
	seen, err := nodes.Persist(ctx, c.nodes, func(ctx context.Context, turn *nodes.Turn) (*sight, error) {
		seen, err := c.lookAtRights(ctx, turn, a, now)
		if err != nil {
			return nil, err
		}
		return seen, seen.checkRecent(now)
	})
	return seen, explainRefusal(err, false)
}

// lookAtRights has one node prove who may sign for an authority.
func (c *Client) lookAtRights(ctx context.Context, turn *nodes.Turn, a *tx.Authority, now present) (*sight, error) {
	_, s, err := c.proveRecords(ctx, turn, a.Account, recordsRoute(a), now)
	if err != nil {
		return nil, err
	} else if err := s.readGrants(a); err != nil {
		return nil, unsound(err)
	}
	return s, nil
}

func (s *sight) readGrants(a *tx.Authority, ended ...chain.OrderKey) (err error) {
	if a.HasGrant() {
		s.grant, _, err = s.Grant(a.Grant)
	}
	for _, key := range ended {
		_, _, noGrant := s.Grant(key)
		_, noOrder := s.Order(key)
		err = cmp.Or(err, noGrant, noOrder)
	}
	return err
}

// signers returns the keyholders that the ledger wants for an authority over the account.
func (s *sight) signers(a tx.Authority) tx.Keyholders {
	switch {
	case a.HasGrant():
		return s.grant.Keyholders
	case s.settings.Controller.Keys != nil:
		return s.settings.Controller
	case s.settings.Controls(a.Account, a.Keyholders):
		return a.Keyholders
	}
	return tx.OneKey(a.Account)
}

// checkRecent fails unless all that it shows is from the anchor's checkpoint.
func (s *sight) checkRecent(now present) error {
	if s.sponsor != nil {
		return cmp.Or(now.check(&s.block), now.check(&s.sponsor.block))
	}
	return now.check(&s.block)
}

func (s *sight) readID(answer *receiptproof.Records, order *subject) (err error) {
	for _, key := range order.series {
		record, err := s.Order(key)
		if err != nil {
			return err
		}
		s.oldSeries = s.oldSeries || record.State == tx.Old
	}
	undated := order.envelope.UndatedKey()
	if s.record, err = s.Order(undated); err != nil || answer.Stamp == nil {
		return err
	}
	table, err := answer.Stamp.Table.Verify(&answer.Batch, s.Address)
	if err == nil {
		_, s.stamped, err = receiptproof.StampOf(table, undated, answer.Stamp.Second)
	}
	return err
}

func (s *sight) readTable(answer *receiptproof.Records, key chain.OrderKey, from uint64) error {
	table, err := answer.Table.Verify(&answer.Batch, s.Address)
	if err != nil {
		return err
	}
	record, err := table.Find(key, from)
	s.dated, s.floor = &record, table.Floor
	return err
}

// verifyDecided checks that an entry has entered, and is the order's own.
func (c *Client) verifyDecided(ctx context.Context, node string, d *receiptproof.Transaction, e *tx.Envelope) (*Outcome, error) {
	if p := &d.Payment; len(d.Bytes) == 0 {
		if p.From != e.Payer.Account || !p.Kind().NamesOrder() || p.OrderKey() != e.Key() {
			return nil, errors.New("its payment is another order's")
		}
		outcome, err := c.verify(ctx, node, &d.Proof, p.ID(e.Chain))
		if err == nil && outcome.Receipt.Batch.IsZero() {
			err = errors.New("its payment has not entered")
		}
		return &outcome, err
	}
	t, err := tx.Decode(e.Chain, d.Bytes)
	if err != nil {
		return nil, err
	} else if t.Payer() != e.Payer.Account || t.Key() != e.Key() {
		return nil, errors.New("its transaction is another order's")
	}
	outcome, err := c.verifyEntered(ctx, node, &d.Proof, t)
	return &outcome, err
}

// verifyEntered checks that a transaction is committed or final.
func (c *Client) verifyEntered(ctx context.Context, node string, p *receiptproof.Proof, t *tx.Signed) (Outcome, error) {
	outcome, err := c.verify(ctx, node, p, t.ID())
	if err == nil && !outcome.Receipt.Status.Paid() {
		err = errors.New("its transaction has not entered")
	}
	outcome.Payment, outcome.Transaction = nil, t
	return outcome, err
}

package check

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// A recordsAnswer is a node's proof of some of a payer's lasting orders, or of all its holds if there are no keys.
type recordsAnswer struct {
	node  string
	payer chain.Key
	keys  []chain.OrderKey
	receiptproof.Records
}

// askRecords asks about a payer's newest orders with no date.
func (a *answers) askRecords(ctx context.Context, client *load.Client, node string, record *load.Record, payer chain.Key) {
	var keys []chain.OrderKey
	var names []string
	for _, job := range slices.Backward(record.Jobs) {
		if i := slices.IndexFunc(job.Tries, func(t load.Try) bool { return t.Lasting }); i >= 0 && job.Payer == payer && len(keys) < api.MaxRecordKeys {
			key := job.Tries[i].Key
			keys, names = append(keys, key), append(names, fmt.Sprintf("%d-%d", key.Series, key.Number))
		}
	}
	ask := func(path string, keys []chain.OrderKey) {
		records, err := load.Get[receiptproof.Records](ctx, client, node, fmt.Sprint("/v1/accounts/", payer, path))
		if a.answered(err) && records.Anchored != nil && records.Anchored.Proof != nil {
			height := records.Anchored.Proof.Height
			a.keep(height, func() { a.records[height] = append(a.records[height], &recordsAnswer{node, payer, keys, records}) })
		}
	}
	if ask("/grants", nil); len(keys) > 0 {
		ask("/records?orders="+strings.Join(names, ","), keys)
	}
}

// compareRecords takes those that speak of the block which the model has just finished.
func (s *inspector) compareRecords(answers []*recordsAnswer) {
	for _, got := range answers {
		if err := s.matchRecords(got); err != nil {
			s.add(Ledger, "%s gave a proof of the records of %s, but %v", load.WithoutKey(got.node), got.payer, err)
		} else {
			s.Coverage.Records += len(got.keys)
		}
	}
}

func (s *inspector) matchRecords(got *recordsAnswer) error {
	block := got.Anchored.Proof
	if got.Proof == nil || block.Hash() != s.blocks[s.block].Hash || block.Tip != got.Batch.Ref() {
		return errors.New("it is not of the chain's block")
	}
	view, err := got.Proof.Verify(&got.Batch, got.payer)
	if err != nil {
		return err
	}
	if got.keys == nil {
		reserved, err := view.Reserved()
		if want := s.model.Reserved()[got.payer]; err == nil && reserved != want {
			return fmt.Errorf("it has holds of %d, and the model has %d", reserved, want)
		}
		grants, uncovered := view.Grants()
		if want := s.model.Granted(got.payer); uncovered == nil && !reflect.DeepEqual(grants, want) {
			return fmt.Errorf("it has the grants %v, and the model has %v", grants, want)
		}
		return errors.Join(err, uncovered)
	}
	if len(got.Orders) != len(got.keys) {
		return fmt.Errorf("it lists %d of %d orders", len(got.Orders), len(got.keys))
	}
	for i, key := range got.keys {
		proven, err := view.Order(key)
		if err != nil {
			return err
		}
		want := s.model.Orders[rules.IDOf(got.payer, key)]
		if !want.Is(proven) || got.Orders[i].State != proven.State.String() {
			return fmt.Errorf("it shows order %v as %s and lists it as %s, where the model has %q with %d steps", key, proven.State, got.Orders[i].State, want.State, want.Entered())
		}
	}
	return nil
}

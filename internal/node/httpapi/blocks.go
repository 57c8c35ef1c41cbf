package httpapi

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

func (s *server) getStatus(c *call) error {
	now := s.summary()
	var floor uint64
	fee := s.Genesis.Fee
	if now.Ready {
		floor, fee = s.Store.FloorAfter(now.Tip), s.Store.RulesAfter(now.Tip).Fee
	}
	return c.answer(func() (any, error) {
		return api.Status{
			ChainID: s.chainID, Fee: fee, Ready: now.Ready, Voting: now.Voting, CutOff: now.CutOff,
			Fork: now.Fork, Height: now.Height, FinalHeight: now.FinalHeight, OrderFloor: floor, Release: release.Version(),
		}, nil
	})
}

func (s *server) getBlock(c *call) error {
	return s.whenSteady(c, func() error { return s.sendBlock(c) })
}

func (s *server) sendBlock(c *call) error {
	height, err := s.heightNamed(c)
	if err != nil {
		return err
	}
	listed, err := c.batchesListed()
	if err != nil {
		return err
	}
	return c.answer(func() (any, error) {
		block, err := s.past.Block(height)
		block.Batches = newest(block.Batches, listed)
		if err != nil {
			now := s.summary()
			err = fmt.Errorf("block %d: %w (it has heights %d to %d)", height, err, now.FirstHeight, now.Height)
		}
		return block, err
	})
}

// batchesListed lets a caller bound a block, which may carry any number of batches.
func (c *call) batchesListed() (int, error) { return c.count("batches", math.MaxInt, maxPage) }

func newest[T any](list []T, most int) []T { return list[max(len(list)-most, 0):] }

// heightNamed reads a height, a block's hash, or the word latest.
func (s *server) heightNamed(c *call) (height chain.Height, err error) {
	text := strings.TrimSpace(c.r.PathValue("height"))
	var hash chain.Hash
	switch {
	case strings.EqualFold(text, "latest"):
		return s.summary().Height, nil
	case hash.UnmarshalText([]byte(text)) == nil:
		// This is a search, so it must not take the workers of those who follow the chain.
		err = s.reports.work(c.r.Context(), c.client, func() (err error) {
			height, err = s.past.HeightOf(hash)
			return err
		})
		return height, about("block", hash, err)
	}
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, api.Refuse(api.CodeBadRequest, "height must be a whole number from 1, a block's hash or latest, not %.40q", text)
	}
	return chain.Height(number), nil
}

func (s *server) getBatch(c *call) error { return s.sendBatch(c, asJSON, jsonType, s.encodeBatch) }

func (s *server) getBatchIDs(c *call) error {
	return s.sendBatch(c, asResults, "application/octet-stream", s.encodeResults)
}

func (s *server) sendBatch(c *call, form form, contentType string, encode func(*chain.Batch) []byte) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	body, err := cached(s, c, id, form, func(b *chain.Batch) ([]byte, int) {
		body := encode(b)
		return body, cap(body)
	})
	if err != nil {
		return err
	}
	return c.send(contentType, body)
}

// entryJSONBytes is a little over the usual length of an entry.
const entryJSONBytes = 528

// encodeBatch writes an api.Batch by hand, since encoding/json would scan each entry again.
func (s *server) encodeBatch(b *chain.Batch) []byte {
	rules := s.Store.RulesOf(b.Header.Ref())
	body := fmt.Appendf(make([]byte, 0, (b.Len()+1)*entryJSONBytes), `{"id":"%s","parent":"%s","fee_account":"%s","payments":[`,
		b.Header.ID(), b.Header.Parent, rules.FeeAccount)
	for i := range b.Len() {
		if i > 0 {
			body = append(body, ',')
		}
		entry := s.entry(b, i)
		entry.Time, entry.Fee = b.Header.Time, rules.ChargeOf(&entry.Payment, b.Result(i))
		body = entry.AppendJSON(body)
	}
	body = append(body, ']')
	if change, amends := b.LedgerChange(); amends {
		body = append(append(body, `,"change":`...), must.Get(json.Marshal(change))...)
	}
	return append(body, "}\n"...)
}

func (s *server) encodeResults(b *chain.Batch) []byte {
	body := make([]byte, 0, b.Len()*api.ResultSize)
	for i := range b.Len() {
		body = s.entry(b, i).Append(body)
	}
	return body
}

func (s *server) entry(b *chain.Batch, i int) api.Entry {
	p := b.Payment(i)
	return api.Entry{Payment: p, Result: api.Result{ID: p.ID(s.chainID), Paid: b.Paid(i), Opened: b.Result(i) == chain.PaidOpening}}
}

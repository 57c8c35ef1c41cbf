package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// A reader gives blocks, batches and accounts, and the lists and streams of what has happened to them.
type reader struct {
	*backend
	encodings  *cache
	streams    *intake.Quota
	watchlists watchlists
	opening    openingBalances
	// life ends the indexing of those balances.
	life context.Context
}

func newReader(ctx context.Context, b *backend, limits Limits) *reader {
	return &reader{
		backend: b, encodings: newCache(cacheBytes), streams: intake.NewQuota(int64(limits.Streams), "event streams"), life: ctx,
		watchlists: watchlists{most: limits.Watched, quota: intake.NewQuota(limits.Watched, "watched addresses"), byID: map[string]*watchlist{}},
	}
}

func (rd *reader) getStatus(c *call) error {
	now := rd.summary()
	var floor uint64
	fee := rd.Genesis.Fee
	if now.Ready {
		floor, fee = rd.Store.FloorAfter(now.Tip), rd.Store.RulesAfter(now.Tip).Fee
	}
	return c.answer(func() (any, error) {
		return api.Status{
			ChainID: rd.chainID, Fee: fee, Ready: now.Ready, Voting: now.Voting, CutOff: now.CutOff,
			Fork: now.Fork, Height: now.Height, FinalHeight: now.FinalHeight, OrderFloor: floor, Release: release.Version(),
		}, nil
	})
}

func (rd *reader) getBlock(c *call) error {
	return rd.whenSteady(c, func() error { return rd.sendBlock(c, func(block api.Block) any { return block }) })
}

func (rd *reader) sendBlock(c *call, answer func(api.Block) any) error {
	height, err := rd.heightNamed(c)
	if err != nil {
		return err
	}
	listed, err := c.batchesListed()
	if err != nil {
		return err
	}
	return c.answer(func() (any, error) {
		block, err := rd.past.Block(height)
		block.Batches = newest(block.Batches, listed)
		if err != nil {
			now := rd.summary()
			err = fmt.Errorf("block %d: %w (it has heights %d to %d)", height, err, now.FirstHeight, now.Height)
		}
		return answer(block), err
	})
}

// batchesListed lets a caller bound a block, which may carry any number of batches.
func (c *call) batchesListed() (int, error) { return c.count("batches", math.MaxInt, maxPage) }

func newest[T any](list []T, most int) []T { return list[max(len(list)-most, 0):] }

// heightNamed reads a height, a block's hash, or the word latest.
func (rd *reader) heightNamed(c *call) (height chain.Height, err error) {
	text := strings.TrimSpace(c.r.PathValue("height"))
	var hash chain.Hash
	switch {
	case strings.EqualFold(text, "latest"):
		return rd.summary().Height, nil
	case hash.UnmarshalText([]byte(text)) == nil:
		// This is a search, so it must not take the workers of those who follow the chain.
		err = rd.reports.work(c.r.Context(), c.client, func() (err error) {
			height, err = rd.past.HeightOf(hash)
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

func (rd *reader) getBatch(c *call) error { return rd.sendBatch(c, asJSON, jsonType, rd.encodeBatch) }

func (rd *reader) getBatchIDs(c *call) error {
	return rd.sendBatch(c, asResults, "application/octet-stream", rd.encodeResults)
}

func (rd *reader) sendBatch(c *call, form form, contentType string, encode func(*chain.Batch) []byte) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	body, err := cached(rd.backend, rd.encodings, c, id, form, func(b *chain.Batch) ([]byte, int) {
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
func (rd *reader) encodeBatch(b *chain.Batch) []byte {
	rules := rd.Store.RulesOf(b.Header.Ref())
	body := fmt.Appendf(make([]byte, 0, (b.Len()+1)*entryJSONBytes), `{"id":"%s","parent":"%s","fee_account":"%s","payments":[`,
		b.Header.ID(), b.Header.Parent, rules.FeeAccount)
	for i := range b.Len() {
		if i > 0 {
			body = append(body, ',')
		}
		entry := rd.entry(b, i)
		entry.Time, entry.Fee = b.Header.Time, rules.ChargeOf(&entry.Payment, b.Result(i))
		body = entry.AppendJSON(body)
	}
	body = append(body, ']')
	if change, amends := b.LedgerChange(); amends {
		body = append(append(body, `,"change":`...), must.Get(json.Marshal(change))...)
	}
	return append(body, "}\n"...)
}

func (rd *reader) encodeResults(b *chain.Batch) []byte {
	body := make([]byte, 0, b.Len()*api.ResultSize)
	for i := range b.Len() {
		body = rd.entry(b, i).Append(body)
	}
	return body
}

func (rd *reader) entry(b *chain.Batch, i int) api.Entry {
	p := b.Payment(i)
	return api.Entry{Payment: p, Result: api.Result{ID: p.ID(rd.chainID), Paid: b.Paid(i), Opened: b.Result(i) == chain.PaidOpening}}
}

package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/wait"
)

const (
	maxOutlineBytes = 8 << 20
	headersPage     = 1000
	askAgainAfter   = 250 * time.Millisecond
)

// MaxSpanBytes is more than a span of the largest table of orders takes.
const MaxSpanBytes = 128 << 20

// A Remote is the Source at another node's HTTP API.
type Remote struct {
	url     string
	chainID chain.Hash
	http    *http.Client
}

// NewRemote calls nobody yet.
func NewRemote(url string, chainID chain.Hash) *Remote {
	return &Remote{url, chainID, dial.HTTP()}
}

func (r *Remote) String() string { return api.Redact(r.url) }

// Outline implements Source.
func (r *Remote) Outline(ctx context.Context, after chain.Height) (*Outline, error) {
	o := new(Outline)
	err := r.get(ctx, fmt.Sprintf("/v1/outlines/%d", after), ask.JSON(o, maxOutlineBytes))
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeNotFound {
		err = errNothingLater
	}
	return o, err
}

// Blocks implements Source.
func (r *Remote) Blocks(ctx context.Context, top chain.Header) ([]chain.Header, error) {
	var page BlockPage
	err := r.get(ctx, fmt.Sprintf("/v1/blocks/%d/headers", top.Height), ask.JSON(&page, maxOutlineBytes))
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeNotFound {
		err = errNothingLater
	}
	return page.Blocks, err
}

// Ancestors implements Source.
func (r *Remote) Ancestors(ctx context.Context, of chain.BatchRef) ([]chain.BatchHeader, error) {
	var page api.Headers
	err := r.get(ctx, fmt.Sprintf("/v1/batches/%s/headers?limit=%d", of.ID, headersPage), ask.JSON(&page, maxOutlineBytes))
	return page.Headers, err
}

// Body implements Source. The header is checked already, so it bounds the body, and a body that fits it bounds the transactions.
func (r *Remote) Body(ctx context.Context, header *chain.BatchHeader) ([]byte, error) {
	batch := &chain.Batch{Header: *header, Body: make([]byte, int(header.Count)*chain.EntrySize)}
	err := r.get(ctx, fmt.Sprintf("/v1/batches/%s/body?attached=true", header.ID()), func(answer io.Reader) (err error) {
		if _, err := io.ReadFull(answer, batch.Body); err != nil {
			return err
		}
		room := min(len(slices.Collect(batch.Leads())), chain.MaxBatchLimit/chain.MaxRoom+2) * chain.MaxRoom
		if room > 0 && sha256.Sum256(batch.Body) == header.BodyHash {
			batch.Attached, err = io.ReadAll(io.LimitReader(answer, int64(room)*chain.PaymentSize))
		}
		return err
	})
	return batch.Content(), err
}

// Span returns the stored form of an old span of orders, for the store to check.
func (r *Remote) Span(ctx context.Context, end uint64) (stored []byte, err error) {
	err = r.get(ctx, fmt.Sprintf("/v1/spans/%d", end), func(answer io.Reader) (err error) {
		stored, err = io.ReadAll(io.LimitReader(answer, MaxSpanBytes))
		return err
	})
	return stored, err
}

// get keeps to the other node's limits, by asking again while that is overloaded.
func (r *Remote) get(ctx context.Context, path string, read func(io.Reader) error) error {
	for {
		err := ask.Get(ctx, r.http, r.url+path, r.chainID, read)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeOverloaded || wait.For(ctx, askAgainAfter) != nil {
			return err
		}
	}
}

package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
)

// maxOutlineBytes allows for a carry of two days' batches.
const maxOutlineBytes = 64 << 20

const askAgainAfter = 250 * time.Millisecond

// A Remote is the Source at another node's HTTP API.
type Remote struct {
	url     string
	chainID chain.Hash
	http    *http.Client
}

// NewRemote calls nobody yet.
func NewRemote(url string, chainID chain.Hash) *Remote {
	return &Remote{url, chainID, &http.Client{
		Transport:     &http.Transport{MaxIdleConnsPerHost: fetchesAtOnce, IdleConnTimeout: restFor, TLSHandshakeTimeout: patience},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (r *Remote) String() string { return api.Redact(r.url) }

// Outline implements Source.
func (r *Remote) Outline(ctx context.Context, after chain.Height) (*Outline, error) {
	o := new(Outline)
	err := r.get(ctx, fmt.Sprintf("/v1/outlines/%d", after), func(answer io.Reader) error {
		return json.NewDecoder(io.LimitReader(answer, maxOutlineBytes)).Decode(o)
	})
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeNotFound {
		err = errNothingLater
	}
	return o, err
}

// Body implements Source. The header is checked already, so it bounds the read.
func (r *Remote) Body(ctx context.Context, batch *chain.BatchHeader) ([]byte, error) {
	body := make([]byte, int(batch.Count)*chain.EntrySize)
	return body, r.get(ctx, fmt.Sprintf("/v1/batches/%s/body", batch.ID()), func(answer io.Reader) error {
		_, err := io.ReadFull(answer, body)
		return err
	})
}

// get keeps to the other node's limits, by asking again while that is overloaded.
func (r *Remote) get(ctx context.Context, path string, read func(io.Reader) error) error {
	for {
		err := r.getOnce(ctx, path, read)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeOverloaded || wait.For(ctx, askAgainAfter) != nil {
			return err
		}
	}
}

func (r *Remote) getOnce(ctx context.Context, path string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.url+path, nil)
	if err != nil {
		return api.WithoutURL(err)
	}
	request.Header.Set(api.ChainHeader, r.chainID.String())
	response, err := r.http.Do(request)
	if err != nil {
		return api.WithoutURL(err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return read(response.Body)
	}
	var failure api.Failure
	if json.NewDecoder(io.LimitReader(response.Body, 4<<10)).Decode(&failure) != nil || failure.Error == nil {
		return fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	return failure.Error
}

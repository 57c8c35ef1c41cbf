package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/dial"
)

const maxAnswerBytes = 1 << 30

// A Client makes plain calls to nodes, each named by its URL. It believes what they say.
type Client struct{ http http.Client }

// NewClient returns a client with its own connections, which Close ends.
func NewClient() *Client {
	return clientOver(&http.Transport{
		DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
		WriteBufferSize:     64 << 10, // so that a post leaves in one write
	})
}

// newWalletClient has small buffers, since thousands wait at once.
func newWalletClient() *Client {
	return clientOver(&http.Transport{
		DialContext: new(net.Dialer).DialContext, MaxIdleConnsPerHost: MaxRate, DisableCompression: true, ReadBufferSize: 1 << 10, WriteBufferSize: 1 << 10,
	})
}

func clientOver(t *http.Transport) *Client {
	return &Client{http.Client{Transport: dial.GuardSecrets(t)}}
}

// Close ends the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// A Refusal is an answer that is not a success.
type Refusal struct {
	Status int
	Cause  api.Error
}

func (r *Refusal) Error() string { return fmt.Sprintf("HTTP %d %q", r.Status, r.Cause.Error()) }

func isOverloaded(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Status == http.StatusTooManyRequests
}

// A posting is the body of a POST.
type posting struct {
	contentType string
	body        []byte
}

// open makes a GET, or a POST if there is something to post.
func (c *Client) open(ctx context.Context, url string, post *posting) (*http.Response, error) {
	method, body := http.MethodGet, []byte(nil)
	if post != nil {
		method, body = http.MethodPost, post.body
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if post != nil {
		request.Header.Set("Content-Type", post.contentType)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 == 2 {
		return response, nil
	}
	defer response.Body.Close()
	refusal := &Refusal{Status: response.StatusCode, Cause: api.Error{Code: api.Code(fmt.Sprint("http_", response.StatusCode))}}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<16)) // without a cause, the status alone serves
	_ = json.Unmarshal(text, &api.Failure{Error: &refusal.Cause})
	return nil, fmt.Errorf("%s: %w", WithoutKey(url), refusal)
}

func (c *Client) call(ctx context.Context, limit time.Duration, url string, post *posting) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer, err := c.open(ctx, url, post)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	text := bytes.NewBuffer(make([]byte, 0, min(max(answer.ContentLength, 0), maxAnswerBytes)+bytes.MinRead))
	_, err = text.ReadFrom(io.LimitReader(answer.Body, maxAnswerBytes))
	return text.Bytes(), err
}

const (
	quickCall = 3 * time.Second
	slowCall  = 30 * time.Second
)

func callJSON[T any](ctx context.Context, c *Client, limit time.Duration, url string, post *posting) (value T, err error) {
	text, err := c.call(ctx, limit, url, post)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(text, &value); err != nil {
		return value, fmt.Errorf("%s: %w", WithoutKey(url), err)
	}
	return value, nil
}

// Status asks for a node's status.
func (c *Client) Status(ctx context.Context, node string) (api.Status, error) {
	return callJSON[api.Status](ctx, c, quickCall, node+"/v1/status", nil)
}

// A FirstLedger is the ledger's rules and root at genesis.
type FirstLedger struct {
	chain.LedgerRules
	Root chain.Hash `json:"ledger_root"`
}

// FirstLedger asks one node after another.
func (c *Client) FirstLedger(ctx context.Context, nodes []string) (first FirstLedger, err error) {
	for _, node := range nodes {
		if first, err = callJSON[FirstLedger](ctx, c, quickCall, node+"/v1/genesis", nil); err == nil {
			break
		}
	}
	return first, err
}

// Ready returns the nodes that are ready, with their statuses. It fails if there is none, or they are on different chains.
func (c *Client) Ready(ctx context.Context, nodes []string) (ready []string, statuses []api.Status, err error) {
	all, errs := make([]api.Status, len(nodes)), make([]error, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { all[i], errs[i] = c.Status(ctx, node) })
	}
	asking.Wait()
	for i, status := range all {
		if errs[i] != nil || !status.Ready {
			continue
		}
		if len(ready) > 0 && status.ChainID != statuses[0].ChainID {
			return nil, nil, fmt.Errorf("%s and %s are on different chains", WithoutKey(ready[0]), WithoutKey(nodes[i]))
		}
		ready, statuses = append(ready, nodes[i]), append(statuses, status)
	}
	if len(ready) == 0 {
		return nil, nil, fmt.Errorf("none of the %d nodes is ready: %w", len(nodes), cmp.Or(cmp.Or(errs...), errors.New("they are still catching up")))
	}
	return ready, statuses, nil
}

// Block asks for the block at a height.
func (c *Client) Block(ctx context.Context, node string, height chain.Height) (api.Block, error) {
	return callJSON[api.Block](ctx, c, quickCall, fmt.Sprint(node, "/v1/blocks/", height), nil)
}

// Batch asks for a batch with its payments.
func (c *Client) Batch(ctx context.Context, node string, id chain.Hash) (api.Batch, error) {
	return callJSON[api.Batch](ctx, c, slowCall, node+"/v1/batches/"+id.String(), nil)
}

// Receipt asks for a payment's receipt.
func (c *Client) Receipt(ctx context.Context, node string, id chain.Hash) (chain.Receipt, error) {
	return callJSON[chain.Receipt](ctx, c, quickCall, node+"/v1/payments/"+id.String(), nil)
}

// Account asks for a wallet's state.
func (c *Client) Account(ctx context.Context, node string, address chain.Key) (api.Account, error) {
	return callJSON[api.Account](ctx, c, quickCall, node+"/v1/accounts/"+address.String(), nil)
}

func (c *Client) results(ctx context.Context, node string, batch chain.Hash) ([]api.Result, error) {
	data, err := c.call(ctx, quickCall, node+"/v1/batches/"+batch.String()+"/ids", nil)
	if err != nil {
		return nil, err
	}
	return api.DecodeResults(data)
}

// bodyStart asks for so many of a batch's first entries.
func (c *Client) bodyStart(ctx context.Context, node string, batch chain.Hash, entries int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, quickCall)
	defer cancel()
	answer, err := c.open(ctx, node+"/v1/batches/"+batch.String()+"/body", nil)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	start := make([]byte, entries*chain.EntrySize)
	_, err = io.ReadFull(answer.Body, start)
	return start, err
}

// listing asks for a batch's listing, with a query that may narrow it.
func (c *Client) listing(ctx context.Context, node string, batch chain.Hash, query string) (api.Listing, error) {
	data, err := c.call(ctx, quickCall, node+"/v1/batches/"+batch.String()+"/listing"+query, nil)
	if err != nil {
		return nil, err
	}
	return api.ParseListing(data)
}

// postBulk sends at most api.MaxBulkPayments, and returns an outcome for each.
func (c *Client) postBulk(ctx context.Context, node string, payments []signed) ([]api.Outcome, error) {
	body := make([]byte, 0, chain.PaymentSize*len(payments))
	for i := range payments {
		body = payments[i].payment.Append(body)
	}
	answer, err := callJSON[api.BulkAnswer](ctx, c, quickCall, node+"/v1/payments", &posting{api.BulkType, body})
	if err != nil {
		return nil, err
	}
	return answer.Outcomes(len(payments))
}

// postJSON sends at most api.MaxPayments, and returns an outcome for each.
func (c *Client) postJSON(ctx context.Context, node string, payments []signed) ([]api.Outcome, error) {
	body := append(make([]byte, 0, 420*len(payments)), '[')
	for i := range payments {
		body = append(payments[i].payment.AppendJSON(body), ',')
	}
	body[len(body)-1] = ']'
	outcomes, err := callJSON[[]api.Outcome](ctx, c, quickCall, node+"/v1/payments", &posting{"application/json", body})
	if err == nil && len(outcomes) != len(payments) {
		return nil, fmt.Errorf("%s gave %d answers for %d payments", node, len(outcomes), len(payments))
	}
	return outcomes, err
}

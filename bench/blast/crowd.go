package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/chain"
)

// streamsOnOne is under a node's limit for one connection.
const streamsOnOne = 200

// A crowd is wallets that each post one payment in JSON at a time. It is closed loop, so it finds the most that a node takes.
type crowd struct {
	clients int
	wait    string
	http2   bool

	refused atomic.Int64
	refusal atomic.Pointer[string]
}

func (c *crowd) post(node string, t *traffic) error {
	var bodies [][]byte
	for _, body := range t.bodies {
		for binary := range slices.Chunk(body, chain.PaymentSize) {
			bodies = append(bodies, new(chain.DecodePayment(binary)).AppendJSON(nil))
		}
	}
	url, want := node+"/v1/payments", `"id"`
	if c.wait != "" {
		url = url + "?timeout=1m&wait=" + c.wait
	}
	if c.wait == string(chain.StatusFinal) {
		want = `"status":"final"`
	}
	limited, cancel := context.WithTimeout(context.Background(), giveUpAfter)
	defer cancel()
	all, ctx := errgroup.WithContext(limited)
	var next atomic.Int64
	webs, err := c.connect(node)
	if err != nil {
		return err
	}
	began, waits := time.Now(), make([]time.Duration, len(bodies))
	for _, own := range webs {
		all.Go(func() error {
			for i := next.Add(1) - 1; i < int64(len(bodies)); i = next.Add(1) - 1 {
				sent := time.Now()
				if err := c.postOne(ctx, own, url, bodies[i], want); err != nil {
					return err
				}
				waits[i] = time.Since(sent)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		return fmt.Errorf("after %d posts and %d refusals, the first of which was %q: %w", next.Load(), c.refused.Load(), *cmp.Or(c.refusal.Load(), new(string)), err)
	}
	took := time.Since(began)
	slices.Sort(waits)
	fmt.Printf("Answered: %d posts from %d clients at %.0f a second, after %d refusals. Each took: p50 %.3f s, p99 %.3f s.\n",
		len(bodies), c.clients, float64(len(bodies))/took.Seconds(), c.refused.Load(), waits[len(waits)/2].Seconds(), waits[len(waits)*99/100].Seconds())
	if refusal := c.refusal.Load(); refusal != nil {
		fmt.Printf("The first refusal: %s\n", *refusal)
	}
	return nil
}

// connect gives each client its connection. Go allows one of HTTP/2 only 100 streams until it has had an answer.
func (c *crowd) connect(node string) (webs []*http.Client, err error) {
	for i := range c.clients {
		if c.http2 && i%streamsOnOne > 0 {
			webs = append(webs, webs[i-1])
			continue
		}
		transport := &http.Transport{Protocols: new(http.Protocols), DisableCompression: true}
		transport.Protocols.SetHTTP1(!c.http2)
		transport.Protocols.SetUnencryptedHTTP2(c.http2)
		webs = append(webs, &http.Client{Transport: transport})
		response, err := webs[i].Head(node + "/v1/status")
		if err != nil {
			return nil, err
		}
		response.Body.Close()
	}
	return webs, nil
}

// postOne sends a payment until it is taken. The answer must hold want.
func (c *crowd) postOne(ctx context.Context, web *http.Client, url string, body []byte, want string) error {
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
		if err != nil {
			return err
		}
		response, err := web.Do(request)
		if err != nil {
			return err
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		switch status := response.StatusCode; {
		case err != nil:
			return err
		case status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable:
			c.refused.Add(1)
			c.refusal.CompareAndSwap(nil, new(string(bytes.TrimSpace(text))))
			time.Sleep(retryAfter)
		case status != http.StatusOK || !bytes.Contains(text, []byte(want)):
			return fmt.Errorf("%s: %s", response.Status, text)
		default:
			return nil
		}
	}
}

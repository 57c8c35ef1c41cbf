package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

const (
	postsAtOnce     = 32
	retryAfter      = 100 * time.Millisecond
	giveUpAfter     = 3 * time.Minute
	accountsChecked = 2000
	// A run in which no post commits for stallLimit has failed.
	stallLimit  = 15 * time.Second
	reportEvery = 3 * time.Second
)

var errBusy = errors.New("the node is busy")

// A door is one node's API.
type door struct {
	url    string
	client http.Client
	// refused counts payments, and the others count posts.
	refused, taken, committed atomic.Int64
}

func newDoor(url string) *door {
	return &door{url: url, client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}, Timeout: time.Minute}}
}

// blast is open loop: a post's clock starts when it is due. It times the last payment of each post until that has committed.
func (d *door) blast(t *traffic) error {
	limited, cancel := context.WithTimeout(context.Background(), t.lasts+giveUpAfter)
	defer cancel()
	all, ctx := errgroup.WithContext(limited)
	began, turns := time.Now(), make(chan struct{}, postsAtOnce)
	taken, waits := make([]time.Duration, len(t.bodies)), make([]time.Duration, len(t.bodies))
	all.Go(func() error { return d.watch(ctx, len(t.bodies)) })
	for i := 0; i < len(t.bodies) && ctx.Err() == nil; i++ {
		due := began.Add(t.due(i))
		time.Sleep(time.Until(due))
		turns <- struct{}{}
		all.Go(func() error {
			err := d.post(ctx, t.bodies[i])
			taken[i] = time.Since(began)
			<-turns
			if err == nil {
				d.taken.Add(1)
				last := chain.DecodePayment(t.bodies[i][(t.perPost-1)*chain.PaymentSize:])
				err = d.awaitCommit(ctx, last.ID(t.chainID))
			}
			waits[i] = time.Since(due)
			d.committed.Add(1)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	waits = waits[sort.Search(len(waits), func(i int) bool { return t.due(i) > ramp }):]
	slices.Sort(waits)
	count := len(waits) * t.perPost
	fmt.Printf("Taken: %d payments at %.0f a second, after %d refusals. To committed: p50 %.2f s, p99 %.2f s.\n",
		count, float64(count)/(slices.Max(taken)-ramp).Seconds(), d.refused.Load(), waits[len(waits)/2].Seconds(), waits[len(waits)*99/100].Seconds())
	return nil
}

// watch prints the progress of so many posts, so that a slow run can be told from one that has stalled.
func (d *door) watch(ctx context.Context, posts int) error {
	began := time.Now()
	movedAt, reportedAt := began, began
	for seen := int64(0); seen < int64(posts) && ctx.Err() == nil; time.Sleep(retryAfter) {
		if committed := d.committed.Load(); committed > seen {
			seen, movedAt = committed, time.Now()
		}
		if time.Since(reportedAt) >= reportEvery {
			reportedAt = time.Now()
			fmt.Printf("At %.0f s: %d posts taken, %d committed.\n", time.Since(began).Seconds(), d.taken.Load(), seen)
		}
		if time.Since(movedAt) > stallLimit {
			return fmt.Errorf("no post has committed for %s", stallLimit)
		}
	}
	return nil
}

// post sends again what is refused for lack of room.
func (d *door) post(ctx context.Context, body []byte) error {
	for ; ctx.Err() == nil; time.Sleep(retryAfter) {
		var answer api.BulkAnswer
		err := d.call(http.MethodPost, "/v1/payments", body, &answer)
		if err == nil {
			body, err = refusedOf(body, answer)
		}
		if len(body) == 0 || (err != nil && !errors.Is(err, errBusy)) {
			return err
		}
		d.refused.Add(int64(len(body) / chain.PaymentSize))
	}
	return ctx.Err()
}

func refusedOf(body []byte, answer api.BulkAnswer) (again []byte, err error) {
	for _, refusal := range answer.Refused {
		if !refusal.Error.Temporary() {
			return nil, refusal.Error
		}
		for _, place := range refusal.Places {
			again = append(again, body[place*chain.PaymentSize:][:chain.PaymentSize]...)
		}
	}
	return again, nil
}

func (d *door) awaitCommit(ctx context.Context, id chain.Hash) error {
	for ; ctx.Err() == nil; time.Sleep(retryAfter) {
		var receipt chain.Receipt
		if err := d.get(fmt.Sprintf("/v1/payments/%s?wait=committed", id), &receipt); receipt.Status.Paid() || (err != nil && !errors.Is(err, errBusy)) {
			return err
		}
	}
	return fmt.Errorf("payment %s has not paid: %w", id, ctx.Err())
}

// checkAccounts compares a sample of the senders with the model, which they must come to match.
func (d *door) checkAccounts(t *traffic) error {
	deadline := time.Now().Add(giveUpAfter)
	for i := range accountsChecked {
		wallet := rand.IntN(min(len(t.want), 1+i*i)) // the busiest senders come first
		for want := t.want[wallet]; ; time.Sleep(retryAfter) {
			var got api.Account
			err := d.get(fmt.Sprintf("/v1/accounts/%s", t.addresses[wallet]), &got)
			if err == nil && got.Final.Balance == want.Balance && got.Final.Sent() == want.Nonce {
				break
			}
			if time.Now().After(deadline) {
				return errors.Join(err, fmt.Errorf("wallet %d has %+v, and should have %+v", wallet, got.Final.Account, want))
			}
		}
	}
	fmt.Printf("Final: %d sampled accounts are right.\n", accountsChecked)
	return nil
}

func (d *door) get(path string, answer any) error { return d.call(http.MethodGet, path, nil, answer) }

func (d *door) call(method, path string, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(context.Background(), method, d.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", api.BulkType)
	response, err := d.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable:
		return errBusy
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
	}
	return json.Unmarshal(text, answer)
}

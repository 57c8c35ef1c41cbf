package main

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
)

const shortestSecret = 24

// A webhook posts credits in the form of the Standard Webhooks specification, so its libraries can check them.
type webhook struct {
	url    string
	secret []byte
	due    chan struct{}
}

var poster = newPoster()

func newPoster() *http.Client {
	// A post that times out closes its HTTP/1 connection. Over HTTP/2 the next would take the same dead one.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Client{
		Timeout:   longestCall,
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, Protocols: &protocols, TLSHandshakeTimeout: longestCall, IdleConnTimeout: longestCall},
		// A redirect would turn the post into a GET, whose success says nothing.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// newWebhook returns nil if there is no URL.
func newWebhook(url, secretText string) (*webhook, error) {
	if url == "" {
		return nil, nil
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(secretText), "whsec_"))
	if err != nil || len(secret) < shortestSecret {
		return nil, fmt.Errorf("set WEBHOOK_SECRET to %d or more random bytes in base64, as from 'openssl rand -base64 32'", shortestSecret)
	}
	if path, _, _ := strings.Cut(url, "?"); !strings.Contains(path, "://") {
		return nil, errors.New("-webhook must begin with https:// or http://")
	} else if _, err := client.CleanURL(path); err != nil {
		return nil, fmt.Errorf("-webhook: %w", err)
	}
	return &webhook{url, secret, make(chan struct{}, 1)}, nil
}

// deliver posts the outbox in order, until a post fails. A credit leaves it only once it is accepted, so a crash
// repeats some, and the receiver must go by their IDs. Its only error is a book that can't be saved.
func (b *book) deliver(ctx context.Context) error {
	b.mu.Lock()
	waiting := slices.Clone(b.Outbox)
	b.mu.Unlock()
	accepted := 0
	for ; accepted < len(waiting); accepted++ {
		if err := b.hook.post(ctx, waiting[accepted]); err != nil {
			log.Printf("%d credits wait for the webhook: %q", len(waiting)-accepted, err)
			break
		}
	}
	if accepted == 0 {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Outbox = b.Outbox[accepted:]
	return b.save()
}

func (w *webhook) post(ctx context.Context, c credit) error {
	body, _ := json.Marshal(c) // it holds only text
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return api.WithoutURL(err)
	}
	now, seal := strconv.FormatInt(time.Now().Unix(), 10), hmac.New(sha256.New, w.secret)
	fmt.Fprintf(seal, "%s.%s.%s", c.Payment, now, body)
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "Webhook-Id": {c.Payment.String()}, "Webhook-Timestamp": {now},
		"Webhook-Signature": {"v1," + base64.StdEncoding.EncodeToString(seal.Sum(nil))},
	}
	response, err := poster.Do(request)
	if err != nil {
		return api.WithoutURL(err)
	}
	if response.Body.Close(); response.StatusCode/100 != 2 {
		return errors.New(response.Status)
	}
	return nil
}

// Package ask makes one GET of a node's HTTP API, for the operator's commands and for other nodes.
// It checks nothing that the node says. Wallets use the client package, which does.
package ask

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

const maxFailureBytes = 4 << 10

// Get hands a successful answer to read, and returns a refusal as an *api.Error. Unless chainID is zero,
// a node of another chain refuses. Errors leave out the URL, since it may hold a password.
func Get(ctx context.Context, client *http.Client, url string, chainID chain.Hash, read func(io.Reader) error) error {
	nameChain := func(request *http.Request) {
		if !chainID.IsZero() {
			request.Header.Set(api.ChainHeader, chainID.String())
		}
	}
	return get(ctx, client, url, nameChain, func(response *http.Response) error { return read(response.Body) })
}

// GetUnaltered is Get for JSON that the caller has no other way to check.
func GetUnaltered(ctx context.Context, client *http.Client, url string, into any, maxBytes int64) error {
	return get(ctx, client, url, WantDigest, func(response *http.Response) error {
		var body bytes.Buffer
		if err := JSON(into, maxBytes)(io.TeeReader(response.Body, &body)); err != nil {
			return err
		}
		return CheckDigest(response.Header, body.Bytes())
	})
}

func get(ctx context.Context, client *http.Client, url string, prepare func(*http.Request), read func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return api.WithoutURL(err)
	}
	prepare(request)
	response, err := client.Do(request)
	if err != nil {
		return api.WithoutURL(err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return read(response)
	}
	// Only a node that is loading, is at its limit of connections or wants a key leaves out the header.
	var failure api.Failure
	if JSON(&failure, maxFailureBytes)(response.Body) != nil || failure.Error == nil ||
		(response.Header.Get(api.CoverageHeader) == "" && !failure.Error.Temporary() && failure.Error.Code != api.CodeUnauthorized) {
		return fmt.Errorf("%w; is it a Kestrel node?", Status(response.StatusCode))
	}
	return failure.Error
}

// A Status is a failure that is not in Kestrel's words, and so is most likely a gateway's.
type Status int

func (s Status) Error() string {
	return fmt.Sprintf("HTTP status %d %s", int(s), http.StatusText(int(s)))
}

// JSON reads an answer of at most maxBytes, for Get.
func JSON(into any, maxBytes int64) func(io.Reader) error {
	return func(answer io.Reader) error {
		data, err := io.ReadAll(io.LimitReader(answer, maxBytes))
		if err != nil {
			return err
		}
		if err := Decode(data, into); err != nil {
			return fmt.Errorf("%w; is it a Kestrel node?", err)
		}
		return nil
	}
}

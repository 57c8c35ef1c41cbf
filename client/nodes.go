package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/genesis"
)

// A Refusal is a node's error answer. Its Code is one of those in the API's reference.
type Refusal = api.Error

// maxAnswer bounds what a node can make a client read. No honest answer comes near it.
const maxAnswer = 8 << 20

var errLongAnswer = fmt.Errorf("its answer is over %d MiB", maxAnswer>>20)

// call asks one node once. held is how long the node was told that it may hold its answer.
func (c *Client) call(ctx context.Context, url string, held time.Duration, body, into any) error {
	_, err := c.ask(ctx, url, held, body, into)
	return err
}

// ask is call, for a caller that must know how much of the chain the answer covers.
func (c *Client) ask(ctx context.Context, url string, held time.Duration, body, into any) (covers api.Coverage, err error) {
	c.deepest(url, func() (api.Coverage, bool) {
		covers, err = c.askOnce(ctx, url, held, body, into)
		_, pruned := errors.AsType[gap](err)
		// A wait that found nothing has taken its time, and its caller will ask again.
		return covers, (pruned && held == 0) || hasCode(err, api.CodeNonceUsed)
	})
	return covers, err
}

func (c *Client) askOnce(ctx context.Context, url string, held time.Duration, body, into any) (api.Coverage, error) {
	ctx, watchdog, stop := c.watch(ctx, held, body)
	defer stop()
	response, covers, err := c.open(ctx, url, body)
	if err != nil {
		return covers, err
	}
	defer response.Body.Close()
	response.Body = watchedBody{response.Body, watchdog}
	return covers, decode(response, into)
}

// open gets a URL, or posts body to it, and returns the answer if that is a success on this chain.
func (c *Client) open(ctx context.Context, url string, body any) (*http.Response, api.Coverage, error) {
	method, text, contentType := http.MethodGet, []byte(nil), "application/json"
	if bulk, isBulk := body.(bulkBody); isBulk {
		method, text, contentType = http.MethodPost, bulk, api.BulkType
	} else if body != nil {
		method = http.MethodPost
		text, _ = json.Marshal(body) // payments always encode
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(text))
	if err != nil {
		return nil, api.Coverage{}, err
	}
	request.Header.Set("Content-Type", contentType)
	request.Header.Set(api.ChainHeader, c.ChainID().String())
	response, err := c.http.Do(request)
	if err != nil {
		return nil, api.Coverage{}, api.WithoutURL(err)
	}
	c.clocks.note(nodeOf(url), response)
	covers, err := c.judge(response)
	if err != nil {
		response.Body.Close()
		return nil, covers, err
	}
	return response, covers, nil
}

// judge returns an error unless an answer is a success from a node of this chain.
func (c *Client) judge(response *http.Response) (api.Coverage, error) {
	covers, err := api.ParseCoverage(response.Header.Get(api.CoverageHeader))
	var failure api.Failure
	switch {
	case err == nil && covers.ChainID != c.ChainID():
		refusal := api.WrongChain(covers.ChainID, c.ChainID())
		refusal.Message += genesis.Respelled(c.genesis, covers.ChainID)
		return covers, refusal
	case err != nil && response.StatusCode == http.StatusRequestEntityTooLarge,
		response.StatusCode != http.StatusOK && (decode(response, &failure) != nil || failure.Error == nil):
		return covers, ask.Status(response.StatusCode)
	case failure.Error != nil && failure.Error.Code == api.CodeUnauthorized: // it tells a stranger nothing of its chain
		return covers, failure.Error
	case err != nil && (failure.Error == nil || !failure.Error.Temporary()):
		return covers, fmt.Errorf("its answer has no %s header; is it a Kestrel node of this version?", api.CoverageHeader)
	case failure.Error == nil:
		return covers, nil
	case lacks(failure.Error) && covers.CutOff:
		return covers, errCutOff
	case lacks(failure.Error) && covers.FirstHeight > 1:
		return covers, gap{failure.Error, covers.FirstHeight}
	}
	return covers, failure.Error
}

// A gap is a refusal from a node that keeps no blocks before first, and so can't speak for them.
type gap struct {
	error
	first chain.Height
}

func (g gap) Unwrap() error { return g.error }

// isStranger reports that a node has refused the caller, and so has said nothing of the call.
func isStranger(err error) bool {
	return hasCode(err, api.CodeWrongChain) || hasCode(err, api.CodeUnauthorized)
}

// fullest returns the refusal of the node that keeps the most.
func fullest(refusals []error) error {
	first := func(err error) chain.Height {
		if isStranger(err) {
			return math.MaxInt64
		}
		g, _ := errors.AsType[gap](err)
		return g.first
	}
	return slices.MinFunc(refusals, func(a, b error) int { return cmp.Compare(first(a), first(b)) })
}

func decode(response *http.Response, into any) error {
	if raw, isRaw := into.(rawBody); isRaw {
		_, err := io.ReadFull(response.Body, raw)
		return err
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer+1))
	if err != nil {
		return err
	} else if len(text) > maxAnswer {
		return errLongAnswer
	}
	// Only an answer that set nothing is read twice, since pages are large.
	if err := json.Unmarshal(text, into); err != nil || !reflect.ValueOf(into).Elem().IsZero() {
		return err
	}
	return ask.Decode(text, into)
}

// refused reports whether err is an answer that asking the same node again won't change.
func refused(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && !refusal.Temporary() && refusal.Code != api.CodeInternal && refusal.Code != api.CodeNoProof
}

// lacks reports whether err says only that one node doesn't have what was asked for.
func lacks(err error) bool { return hasCode(err, api.CodeNotFound) || hasCode(err, api.CodeGone) }

func hasCode(err error, code api.Code) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Code == code
}

// overload returns err if it is a node's 429.
func overload(err error) *Refusal {
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Code == api.CodeOverloaded {
		return refusal
	}
	return nil
}

// plain returns an error that no caller can take for a refusal.
func plain(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}

// errRefused marks a refusal that enough nodes share.
var errRefused = errors.New("refused")

// sweep tries each node once, until one succeeds. It fails with errRefused if
// none does and enough of them refuse. A node that lacks something, or is of another
// chain, is no witness of what the others have, so it takes all of them to refuse in that way.
func (c *Client) sweep(ctx context.Context, try func(node string) error) error {
	var failed failures
	var refusals, abstentions []error
	first := c.first.Load()
	for i := range uint64(len(c.nodes)) {
		node := c.nodes[(first+i)%uint64(len(c.nodes))]
		err := try(node)
		if err == nil {
			c.first.CompareAndSwap(first, first+i)
			return nil
		}
		failed.add(node, err)
		if lacks(err) || isStranger(err) {
			abstentions = append(abstentions, err)
		} else if refused(err) {
			refusals = append(refusals, err)
		}
		if ctx.Err() != nil {
			c.first.CompareAndSwap(first, first+i+1) // or calls too short to get past the first nodes would never reach the others
			return failed
		}
	}
	if len(refusals) >= c.witnesses {
		return fmt.Errorf("%w: %w", errRefused, commonest(refusals))
	}
	if len(abstentions) == len(c.nodes) {
		return fmt.Errorf("%w: %w", errRefused, fullest(abstentions))
	}
	return failed
}

// failures is the error of several nodes, with a line for each cause.
type failures []failure

type failure struct{ nodes, cause string }

func (f *failures) add(node string, err error) {
	node = api.Redact(node)
	if i := slices.IndexFunc(*f, func(other failure) bool { return other.cause == err.Error() }); i >= 0 {
		(*f)[i].nodes += ", " + node
	} else {
		*f = append(*f, failure{nodes: node, cause: err.Error()})
	}
}

func (f failures) Error() string {
	lines := make([]string, len(f))
	for i, one := range f {
		lines[i] = "  " + one.nodes + ": " + one.cause
	}
	return strings.Join(lines, "\n")
}

// commonest returns a refusal with the code that most of them have.
func commonest(refusals []error) (best error) {
	counts, most := map[api.Code]int{}, 0
	for _, err := range refusals {
		refusal, _ := errors.AsType[*Refusal](err)
		counts[refusal.Code]++
		if counts[refusal.Code] > most {
			best, most = err, counts[refusal.Code]
		}
	}
	return best
}

// retry repeats try until it succeeds, is refused, or ctx ends. The pauses grow to a second.
func retry(ctx context.Context, try func() error) error {
	var last error
	for wait := 50 * time.Millisecond; ; wait = min(2*wait, time.Second) {
		err := try()
		if err == nil || errors.Is(err, errRefused) {
			return err
		}
		if ctx.Err() == nil || last == nil { // a try that was cut short says less
			last = err
		}
		pause(ctx, wait+rand.N(wait/2))
		if ctx.Err() != nil {
			return fmt.Errorf("%w, after:\n%s", context.Cause(ctx), last.Error())
		}
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

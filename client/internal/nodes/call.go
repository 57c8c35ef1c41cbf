package nodes

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/genesis"
)

// maxAnswer bounds what a node can make a client read. No honest answer comes near it.
const maxAnswer = 8 << 20

// A longAnswer is the one kind that can.
type longAnswer interface{ MostBytes() int }

var ErrLongAnswer = errors.New("its answer is too long")

// Call asks one node once. held is how long the node was told that it may hold its answer.
func (s *Set) Call(ctx context.Context, url string, held time.Duration, body, into any) error {
	_, err := s.Ask(ctx, url, held, body, into)
	return err
}

// Ask is call, for a caller that must know how much of the chain the answer covers.
func (s *Set) Ask(ctx context.Context, url string, held time.Duration, body, into any) (covers api.Coverage, err error) {
	s.Deepest(url, func() (api.Coverage, bool) {
		covers, err = s.AskOnce(ctx, url, held, body, into)
		_, pruned := errors.AsType[Gap](err)
		// A wait that found nothing has taken its time, and its caller will ask again. What is gone is refused at once.
		return covers, (pruned && (held == 0 || HasCode(err, api.CodeGone))) || HasCode(err, api.CodeNonceUsed)
	})
	return covers, err
}

func (s *Set) AskOnce(ctx context.Context, url string, held time.Duration, body, into any) (api.Coverage, error) {
	stay := s.LongestStay(ctx)
	if long, isLong := into.(interface{ doubled() int }); isLong {
		stay <<= long.doubled()
	}
	ctx, watchdog, stop := s.watch(ctx, held, stay)
	defer stop()
	response, covers, err := s.Open(ctx, url, body)
	if err != nil {
		return covers, err
	}
	defer response.Body.Close()
	response.Body = watchedBody{response.Body, watchdog}
	return covers, decode(response, into)
}

// Open gets a URL, or posts body to it, and returns the answer if that is a success on this chain.
func (s *Set) Open(ctx context.Context, url string, body any) (*http.Response, api.Coverage, error) {
	method, text, contentType := http.MethodGet, []byte(nil), "application/json"
	if bulk, isBulk := body.(Bulk); isBulk {
		method, text, contentType = http.MethodPost, bulk.Body, bulk.Type
	} else if body != nil {
		method = http.MethodPost
		text, _ = json.Marshal(body) // payments always encode
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(text))
	if err != nil {
		return nil, api.Coverage{}, err
	}
	request.Header.Set("Content-Type", contentType)
	request.Header.Set(api.ChainHeader, s.ChainID().String())
	response, err := s.HTTP.Do(request)
	if err != nil {
		return nil, api.Coverage{}, api.WithoutURL(err)
	}
	s.noteName(nodeOf(url), response)
	s.clocks.note(nodeOf(url), response)
	covers, err := s.judge(response)
	if err != nil {
		response.Body.Close()
		return nil, covers, err
	}
	return response, covers, nil
}

// judge returns an error unless an answer is a success from a node of this chain.
func (s *Set) judge(response *http.Response) (api.Coverage, error) {
	covers, err := api.ParseCoverage(response.Header.Get(api.CoverageHeader))
	var failure api.Failure
	switch {
	case err == nil && covers.ChainID != s.ChainID():
		refusal := api.WrongChain(covers.ChainID, s.ChainID())
		refusal.Message += genesis.Respelled(s.Genesis, covers.ChainID)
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
	case Lacks(failure.Error) && covers.CutOff:
		return covers, errCutOff
	case Lacks(failure.Error) && covers.FirstHeight > 1:
		return covers, Gap{failure.Error, covers.FirstHeight}
	}
	return covers, failure.Error
}

func decode(response *http.Response, into any) error {
	if raw, isRaw := into.(RawBody); isRaw {
		_, err := io.ReadFull(response.Body, raw)
		return err
	}
	most := maxAnswer
	if long, isLong := into.(longAnswer); isLong {
		most = long.MostBytes()
	}
	// The room beyond the length lets the last read find the end without a copy.
	read := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), int64(most))+bytes.MinRead))
	if _, err := read.ReadFrom(io.LimitReader(response.Body, int64(most)+1)); err != nil {
		return err
	} else if read.Len() > most {
		return fmt.Errorf("%w: it is over %d MiB", ErrLongAnswer, most>>20)
	}
	text := read.Bytes()
	if raw, isRaw := into.(*RawAnswer); isRaw {
		raw.Bytes = text
		return nil
	}
	// Only an answer that set nothing is read twice, since pages are large.
	if err := json.Unmarshal(text, into); err != nil || !reflect.ValueOf(into).Elem().IsZero() {
		return err
	}
	return ask.Decode(text, into)
}

// Deepest repeats a call until its answer is whole, or comes from the node behind the URL that keeps most.
func (s *Set) Deepest(address string, call func() (covers api.Coverage, cutShort bool)) {
	for tries := 1; ; tries++ {
		covers, cutShort := call()
		if covers.FirstHeight == 0 || !s.depths.again(address, covers.FirstHeight, cutShort, tries) {
			return
		}
		if tries%triesPerConnection == 0 {
			s.HTTP.CloseIdleConnections()
		}
	}
}

// A RawBody is an answer that is no JSON, and whose length is known.
type RawBody []byte

// A RawAnswer is one that is no JSON, and has at most so many bytes.
type RawAnswer struct {
	Most int
	Stay
	Bytes []byte
}

func (r *RawAnswer) MostBytes() int { return r.Most }

package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
)

// A stage is a chain that exists only as mocks, each of which says what it covers.
type stage struct {
	t       *testing.T
	genesis *chain.Genesis
}

func newStage(t *testing.T) stage { return stage{t, anchortest.New(1, 1, time.Second).Genesis} }

// node serves what answer returns at each call: a value, or a refusal.
func (s stage) node(answer func() (api.Coverage, any)) string {
	return mock(s.t, map[string]any{"": func(w http.ResponseWriter, _ *http.Request) {
		covers, value := answer()
		if covers.ChainID.IsZero() {
			covers.ChainID = s.genesis.ChainID()
		}
		w.Header().Set(api.CoverageHeader, covers.String())
		if code, ok := value.(api.Code); ok {
			api.Refuse(code, "no").Send(w, api.StatusOf[code])
			return
		}
		_ = json.NewEncoder(w).Encode(value)
	}})
}

func (s stage) saying(covers api.Coverage, value any) string {
	return s.node(func() (api.Coverage, any) { return covers, value })
}

func balanceAt(height chain.Height, balance uint64) (api.Coverage, any) {
	state := api.AccountState{Account: chain.Account{Balance: balance}, Height: height}
	return api.Coverage{FinalHeight: height, Height: height}, api.Account{Committed: state, Final: state}
}

// client has so much patience that no mock is ever too slow for it.
func (s stage) client(anchored chain.Height, nodes ...string) *client.Client {
	anchor := mock(s.t, map[string]any{"": remote.Status{ChainID: s.genesis.ChainID(), Checkpoint: remote.Checkpoint{Height: anchored}}})
	c := must.Get(client.New(client.Config{Genesis: s.genesis, Anchor: anchor, Nodes: nodes, Patience: time.Minute}))
	s.t.Cleanup(c.Close)
	return c
}

func downNode() string {
	down := httptest.NewServer(nil)
	down.Close()
	return down.URL
}

func TestStaleNodesDoNotOutvoteAFreshOne(t *testing.T) {
	s := newStage(t)
	fresh := s.saying(balanceAt(50, 700))
	behind, nothing := balanceAt(10, 0)
	cutOff := behind
	cutOff.CutOff = true
	for cause, c := range map[string]*client.Client{
		"cut off":          s.client(0, s.saying(cutOff, nothing), s.saying(cutOff, nothing), fresh),
		"reached block 40": s.client(40, s.saying(behind, nothing), s.saying(behind, nothing), downNode()),
		"not yet final":    s.client(40, s.saying(api.Coverage{Height: 50, FinalHeight: 10}, nothing)),
		"a newer balance":  s.client(0, s.saying(behind, nothing), s.saying(behind, nothing), fresh),
	} {
		disbelieves(t, cause, func(ctx context.Context) (any, error) { return c.Account(ctx, chain.Key{1}) })
	}

	catchingUp := func() string {
		answers := make(chan string, 2)
		answers <- "old"
		answers <- "old"
		close(answers)
		return s.node(func() (api.Coverage, any) {
			if <-answers == "old" {
				return behind, nothing
			}
			return balanceAt(50, 700)
		})
	}
	account, err := s.client(0, catchingUp(), catchingUp(), fresh).Account(t.Context(), chain.Key{1})
	if err != nil || account.Final.Balance != 700 || account.Committed.Balance != 700 {
		t.Errorf("got %+v, %v", account, err)
	}
}

func TestALiarThatClaimsToBeAheadOnlyDelaysABalance(t *testing.T) {
	s := newStage(t)
	nodes := []string{s.saying(balanceAt(1e9, 1e9)), s.saying(balanceAt(50, 700)), s.saying(balanceAt(50, 700))}
	c := must.Get(client.New(client.Config{Genesis: s.genesis, Anchor: downNode(), Nodes: nodes, Patience: 500 * time.Millisecond}))
	defer c.Close()
	if account, err := c.Account(t.Context(), chain.Key{1}); err != nil || account.Final.Balance != 700 {
		t.Errorf("got %+v, %v", account, err)
	}
}

func TestAnotherChainsNodesAreNotBelieved(t *testing.T) {
	s := newStage(t)
	foreign := api.Coverage{ChainID: chain.Hash{9}}
	c := s.client(0, s.saying(foreign, api.Account{}), s.saying(foreign, api.Account{}))
	_, noAccount := c.Account(t.Context(), chain.Key{1})
	_, noHistory := c.History(t.Context(), client.Query{})
	_, noReceipt := c.Receipt(t.Context(), chain.Hash{1})
	for _, err := range []error{noAccount, noHistory, noReceipt, c.Send(t.Context(), new(chain.Payment))} {
		if refusal, ok := errors.AsType[*client.Refusal](err); !ok || refusal.Code != api.CodeWrongChain || errors.Is(err, client.ErrUnknown) {
			t.Errorf("got %v", err)
		}
	}
	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	defer stranger.Close()
	c = s.client(0, stranger.URL)
	disbelieves(t, "is it a Kestrel node", func(ctx context.Context) (any, error) { return c.Account(ctx, chain.Key{1}) })
}

func TestNodesThatLackAPaymentDoNotSpeakForOneThatIsSilent(t *testing.T) {
	s := newStage(t)
	for _, code := range []api.Code{api.CodeNotFound, api.CodeGone} {
		a, b := s.saying(api.Coverage{}, code), s.saying(api.Coverage{}, code)
		for _, holder := range []string{downNode(), s.saying(api.Coverage{CutOff: true}, code)} {
			c := s.client(0, a, b, holder)
			disbelieves(t, "deadline exceeded", func(ctx context.Context) (any, error) { return c.Receipt(ctx, chain.Hash{1}) })
			disbelieves(t, "deadline exceeded", func(ctx context.Context) (any, error) {
				return c.History(ctx, client.Query{Cursor: api.Cursor{}.String()})
			})
		}
		if _, err := s.client(0, a, b).Receipt(t.Context(), chain.Hash{1}); !errors.Is(err, client.ErrUnknown) {
			t.Errorf("when all say %s, got %v", code, err)
		}
		pruned := s.client(0, s.saying(api.Coverage{FirstHeight: 90}, code), s.saying(api.Coverage{FirstHeight: 40}, code))
		disbelieves(t, "can't tell if it paid: no node knows the payment from block 40 on", func(ctx context.Context) (any, error) {
			return pruned.Receipt(ctx, chain.Hash{1})
		})
	}
}

func TestHistoryComesFromAFreshNodeThatKeepsTheMost(t *testing.T) {
	s := newStage(t)
	keeping := func(first, last chain.Height) string {
		return s.saying(api.Coverage{FinalHeight: last, Height: last}, api.AccountHistory{FromHeight: first, Next: api.Cursor{}.String()})
	}
	for _, newestFirst := range []bool{false, true} {
		most := keeping(300, 900)
		c := s.client(900, keeping(800, 900), keeping(1, 500), most, keeping(700, 900))
		if page, err := c.History(t.Context(), client.Query{NewestFirst: newestFirst}); err != nil || page.Node != c.NodeName(most) || page.FromHeight != 700 {
			t.Errorf("got %+v, %v", page, err)
		}
	}
}

func TestARowThatIsPrunedBeforeItsProofFailsNoPage(t *testing.T) {
	s := newStage(t)
	answers := make(chan any, 3)
	answers <- api.CodeGone
	answers <- api.AccountHistory{Payments: make([]api.AccountPayment, 1)}
	answers <- api.CodeGone
	close(answers)
	node := s.node(func() (api.Coverage, any) {
		if answer, ok := <-answers; ok {
			return api.Coverage{}, answer
		}
		return api.Coverage{}, api.AccountHistory{FromHeight: 9, Next: api.Cursor{}.String()}
	})
	if page, err := s.client(0, node).History(t.Context(), client.Query{}); err != nil || page.FromHeight != 9 {
		t.Errorf("got %+v, %v", page, err)
	}
}

func TestACursorNeverLeadsBack(t *testing.T) {
	s := newStage(t)
	c := s.client(0, s.saying(api.Coverage{}, api.AccountHistory{Next: api.Cursor{Seq: 3}.String()}))
	disbelieves(t, "does not lead on", func(ctx context.Context) (any, error) {
		return c.History(ctx, client.Query{Cursor: api.Cursor{Seq: 9}.String()})
	})
}

func TestShortCallsGetPastFrozenNodes(t *testing.T) {
	const patience = 300 * time.Millisecond
	s := newStage(t)
	frozen := map[string]any{"": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }}
	urls := []string{mock(t, frozen), mock(t, frozen)}
	for witnesses := 1; witnesses <= 2; witnesses++ {
		urls = append(urls, mock(t, map[string]any{"": api.AccountHistory{Next: api.Cursor{}.String(), FromHeight: 1}}))
		c := must.Get(client.New(client.Config{Genesis: s.genesis, Anchor: downNode(), Nodes: urls, Witnesses: witnesses, Patience: patience}))
		err := errors.New("not asked yet")
		for calls := 0; calls < 20 && err != nil; calls++ {
			ctx, cancel := context.WithTimeout(t.Context(), 2*patience-patience/10)
			_, err = c.History(ctx, client.Query{})
			cancel()
		}
		if err != nil {
			t.Errorf("no call reached the %d nodes that work: %v", witnesses, err)
		}
	}
}

package server_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/signedcall"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// A seenCall is one that a listed server which is no member was sent.
type seenCall struct{ method, path, authorization, body string }

func (s *site) repeat(c seenCall) (int, string) {
	return s.raw(c.method, c.path, c.authorization, c.body)
}

// behindFormerMember returns a client that first asks a server which relays challenges, and answers the rest as it likes.
func (s *site) behindFormerMember(answer func(http.ResponseWriter, seenCall)) *remote.Client {
	former := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(fmt.Sprint(r.Header), token) {
			s.Error("a server with no key of the anchor's was sent the operator's token")
		}
		c := seenCall{r.Method, r.URL.Path, r.Header.Get("Authorization"), string(must.Get(io.ReadAll(r.Body)))}
		if c.authorization != "" {
			answer(w, c)
			return
		}
		_, relayed := s.repeat(c)
		fmt.Fprint(w, relayed)
	}))
	s.Cleanup(former.Close)
	client := remote.NewClient(former.URL+","+s.url, chain.Key{})
	s.Cleanup(client.Close)
	return client
}

// keep returns a call of which the former member has kept a copy, while the anchor answered it.
func (s *site) keep(call func(*remote.Client) error) seenCall {
	kept := make(chan seenCall, 100)
	s.must(call(s.behindFormerMember(func(w http.ResponseWriter, c seenCall) {
		kept <- c
		w.WriteHeader(http.StatusBadGateway)
	})))
	return <-kept
}

func TestAListedServerThatIsNoMemberGetsNoToken(t *testing.T) {
	s, ctx := newSite(t, time.Minute), t.Context()
	seen := make(chan string, 100)
	client := s.behindFormerMember(func(w http.ResponseWriter, c seenCall) {
		status, answer := s.repeat(c)
		var sealed signedcall.Sealed
		_ = json.Unmarshal([]byte(answer), &sealed)
		seen <- fmt.Sprint(c, answer, string(sealed.Box))
		w.WriteHeader(status)
		fmt.Fprint(w, answer)
	})
	mine := must.Get(client.Admit(ctx, token, remote.Grant{Key: s.Key(4).Public(), MaxStake: 1}))
	must.Get(client.Register(ctx, s.Registration(4, 1, 0), mine))
	if len(seen) == 0 {
		t.Fatal("the former member relayed nothing")
	}
	for len(seen) > 0 {
		if text := <-seen; strings.Contains(text, mine[len(mine)-64:]) {
			t.Errorf("the validator's token shows in %s", text)
		}
	}
}

func TestAKeptCallCannotUndoALaterOne(t *testing.T) {
	s, ctx := newSite(t, time.Minute), t.Context()
	hold := s.keep(func(c *remote.Client) error { return c.SetFaults(ctx, token, remote.Faults{HoldProofs: true}) })
	s.setFaults(remote.Faults{})
	for _, anchor := range []*site{s, serve(t, s.Chain, disk.NewMemory())} {
		if status, answer := anchor.repeat(hold); status != http.StatusConflict || anchor.status().HoldProofs {
			t.Errorf("the copy got %d %s", status, answer)
		}
	}
}

func TestAKeptSignatureIsGoodForNoOtherCall(t *testing.T) {
	s, ctx := newSite(t, time.Minute), t.Context()
	removal := s.keep(func(c *remote.Client) error {
		_, err := c.Remove(ctx, token, s.Key(0).Public())
		return err
	})
	otherKey, otherPath := removal, removal
	otherKey.body, otherPath.path = fmt.Sprintf(`{"key":"%s"}`, s.Key(1).Public()), "/v1/tokens"
	for _, forged := range []seenCall{otherKey, otherPath} {
		if status, answer := s.repeat(forged); status == http.StatusOK || s.status().Registrations.Posted != 1 {
			t.Errorf("%v got %d %s", forged, status, answer)
		}
	}
}

func TestAListedServerCannotAnswerForTheAnchor(t *testing.T) {
	s, ctx := newSite(t, time.Minute), t.Context()
	for name, lie := range map[string]func(http.ResponseWriter){
		"success": func(w http.ResponseWriter) { fmt.Fprint(w, `{"hold_proofs":true}`) },
		"seal":    func(w http.ResponseWriter) { fmt.Fprintf(w, `{"sealed":"%064d"}`, 0) },
		"refusal": func(w http.ResponseWriter) {
			api.Refuse(api.CodeBadDeposit, "no").Send(w, http.StatusUnprocessableEntity)
		},
		"token": func(w http.ResponseWriter) { api.Refuse(api.CodeUnauthorized, "no").Send(w, http.StatusUnauthorized) },
	} {
		client := s.behindFormerMember(func(w http.ResponseWriter, _ seenCall) { lie(w) })
		if err := client.SetFaults(ctx, token, remote.Faults{HoldProofs: true}); err != nil || !s.status().HoldProofs {
			t.Errorf("a false %s kept the call from the anchor: %v", name, err)
		}
		s.setFaults(remote.Faults{})
	}
}

func TestAWrongTokenIsRefusedThoughOneMemberIsDown(t *testing.T) {
	s, down := newSite(t, time.Minute), httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer down.Close()
	client := remote.NewClient(down.URL+","+s.url+","+strings.Replace(s.url, "//", "//proxy:password@", 1), chain.Key{})
	defer client.Close()
	wantCode(t, client.SetFaults(t.Context(), "wrong", remote.Faults{}), api.CodeUnauthorized)
}

// A command repeats a call that has no lasting refusal.
func TestAWrongTokenIsRefusedForGoodByOneURLOfTwo(t *testing.T) {
	s, down := newSite(t, time.Minute), httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer down.Close()
	client := remote.NewClient(down.URL+","+s.url, chain.Key{})
	defer client.Close()
	wantCode(t, client.SetFaults(t.Context(), "wrong", remote.Faults{}), api.CodeUnauthorized)
}

func TestAGrantSpendsOnlyTheChallengesOfItsOwnKey(t *testing.T) {
	s := newSite(t, time.Minute)
	_, answer := s.raw(http.MethodGet, signedcall.ChallengePath, "", "")
	var early signedcall.Challenge
	must.Pass(t, json.Unmarshal([]byte(answer), &early))
	must.Get(s.client.Admit(t.Context(), token, remote.Grant{Key: s.Key(4).Public(), MaxStake: 1}))
	for i, want := range map[int]int{4: http.StatusConflict, 5: http.StatusOK} {
		body := must.Get(json.Marshal(remote.Grant{Key: s.Key(i).Public(), MaxStake: 9}))
		signature := signedcall.SecretOf(token).Sign(early.Bytes, http.MethodPost, "/v1/tokens", body)
		if code, said := s.raw(http.MethodPost, "/v1/tokens", signature.String(), string(body)); code != want {
			t.Errorf("after a grant to key 4, an earlier challenge for key %d got %d %s", i, code, said)
		}
	}
}

func TestSignedCallsGoSideBySide(t *testing.T) {
	s := newSite(t, time.Minute)
	var calls sync.WaitGroup
	for i := range 50 {
		grant := remote.Grant{Key: s.Key(4 + i).Public(), MaxStake: 1}
		calls.Go(func() {
			if _, err := s.client.Admit(t.Context(), token, grant); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

func TestOnlyTheUserHasATokenSentToAServerThatTakesNoSignedCall(t *testing.T) {
	sent := make(chan string, 100)
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == signedcall.ChallengePath {
			api.Refuse(api.CodeNotFound, "no such path").Send(w, http.StatusNotFound)
			return
		}
		sent <- r.Header.Get("Authorization")
		fmt.Fprint(w, `{"hold_proofs":false}`)
	}))
	defer old.Close()
	client := remote.NewClient(old.URL, chain.Key{})
	defer client.Close()
	err := client.SetFaults(t.Context(), token, remote.Faults{})
	if _, lasting := errors.AsType[*api.Error](err); !lasting || !strings.Contains(fmt.Sprint(err), "takes no signed call") || len(sent) > 0 {
		t.Errorf("got %v, after %d calls", err, len(sent))
	}
	if must.Pass(t, client.SetFaults(t.Context(), bearer, remote.Faults{})); <-sent != bearer {
		t.Error("the token was not sent as asked")
	}
}

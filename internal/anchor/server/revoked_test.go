package server

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// runWith starts an anchor with a token, and has the validators hand it what it lacks.
func runWith(t *testing.T, c *anchortest.Chain, token string, dir disk.Dir, held *anchor.Log) *restart {
	r := startWith(t, c, token, dir, held)
	r.handAllBack()
	return r
}

func (r *restart) handAllBack() {
	r.Helper()
	if length := r.latest.Load().Log().Len(); length < r.held.Len() {
		for i := range 3 {
			r.show(i, r.held.Entries(length, remote.MaxPage)...)
		}
	}
	for i := range 4 {
		r.show(i)
	}
	r.signsAfter(0, true)
}

// end stops the anchor, and returns its log.
func (r *restart) end() *anchor.Log {
	r.stop()
	return r.latest.Load().Log()
}

func (r *restart) callAs(token, method, path string, body any) int {
	request := httptest.NewRequest(method, path, bytes.NewReader(must.Get(json.Marshal(body))))
	request.Header.Set("Authorization", "Bearer "+token)
	answer := httptest.NewRecorder()
	r.routes(fromClient).ServeHTTP(answer, request)
	return answer.Code
}

func (r *restart) wantToken(token string, want int) {
	r.Helper()
	if got := r.callAs(token, http.MethodPost, "/v1/tokens", remote.Grant{Key: r.Key(9).Public(), MaxStake: 1}); got != want {
		r.Fatalf("the token %q got %d, want %d", token, got, want)
	}
}

func TestARevokedTokenStaysRevokedThroughARestore(t *testing.T) {
	for _, withData := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c, dir, backup := anchortest.New(4, 8, time.Hour), disk.NewMemory(), disk.NewMemory()
			r := runWith(t, c, "leaked", dir, anchor.NewLog(c.Genesis))
			stolen := r.tokenFor(remote.Grant{Key: c.Key(4).Public(), MaxStake: 100})
			held := r.end()
			if withData {
				backup = dir.Clone()
			}
			held = runWith(t, c, "second", dir, held).end()

			atOnce := runWith(t, c, "third", backup.Clone(), held)
			atOnce.wantToken("third", http.StatusOK)

			r = startWith(t, c, "leaked", backup, held)
			r.callAs("leaked", http.MethodPut, "/v1/faults", remote.Faults{HoldProofs: true})
			r.handAllBack()
			r.wantToken("leaked", http.StatusUnauthorized)
			for _, code := range []int{
				r.callAs(stolen, http.MethodPost, "/v1/registrations", c.Registration(4, 100, 0)),
				r.callAs("leaked", http.MethodPost, "/v1/registrations", c.Registration(4, 100, 0)),
				r.callAs("leaked", http.MethodPost, "/v1/removals", remote.Removal{Key: c.Key(0).Public()}),
				r.callAs("leaked", http.MethodPut, "/v1/faults", remote.Faults{HoldProofs: true}),
			} {
				if code != http.StatusUnauthorized {
					t.Errorf("a revoked token got %d", code)
				}
			}
			if status := r.status(); status.HoldProofs || !status.TokenRevoked {
				t.Errorf("it says %+v", status)
			}
			if !strings.Contains(r.get("/metrics").Body.String(), "\nkestrel_anchor_token_revoked 1\n") {
				t.Error("no metric says that the token is revoked")
			}

			r = runWith(t, c, "second", backup, r.end())
			r.wantToken("second", http.StatusOK)
			r = runWith(t, c, "third", backup, r.end())
			r.wantToken("third", http.StatusOK)
			runWith(t, c, "second", backup, r.end()).wantToken("second", http.StatusUnauthorized)
		})
	}
}

func TestATokenThatWasReplacedBeforeTheLogKeptTokensStaysRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, time.Hour)
		held, backup, upgraded := lived(c)
		r := runWith(t, c, "second", upgraded, held)
		r.wantToken("second", http.StatusOK)
		for range 2 {
			r = runWith(t, c, "leaked", backup, r.end())
			r.wantToken("leaked", http.StatusUnauthorized)
		}
		runWith(t, c, "third", backup, r.end()).wantToken("third", http.StatusOK)
	})
}

func TestAYoungTokenIsTakenWithABackupFromBeforeTheMarksUntilItIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, time.Hour)
		held, backup, upgraded := lived(c)
		r := runWith(t, c, "second", upgraded, held)
		for _, step := range []struct {
			token string
			want  int
		}{{"kestrel-operator-a", http.StatusOK}, {"kestrel-operator-b", http.StatusOK}, {"kestrel-operator-a", http.StatusUnauthorized}} {
			r = runWith(t, c, step.token, backup.Clone(), r.end())
			r.wantToken(step.token, step.want)
		}
	})
}

func TestASummaryKeepsTheRevokedTokens(t *testing.T) {
	c := anchortest.New(4, 4, time.Minute)
	life := anchortest.NewLife(c, 1)
	whole, skipped := anchor.NewLog(c.Genesis), anchor.NewLog(c.Genesis)
	whole.Append(life.Run(time.Minute))
	whole.Append([]anchor.Entry{{Index: whole.Len(), Token: &chain.Hash{1}}, {Index: whole.Len() + 1, Token: &chain.Hash{2}}})
	whole.Append(life.Run(10 * time.Minute))
	must.Pass(t, skipped.StartFrom(whole.Summarize(c.Anchor, anchor.Period{Batches: 100})))
	if got := skipped.Tokens(); len(got) != 2 || got[0] != (chain.Hash{1}) {
		t.Errorf("got %v", got)
	}
}

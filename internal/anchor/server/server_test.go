package server_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

const bearer = "Bearer " + token

func TestRegisterAndProve(t *testing.T) {
	s := newSite(t, time.Hour)
	want := remote.Posted{Seq: 0, DueEpoch: 1, Deadline: s.log.Epoch().Ends.Add(time.Hour)}
	if posted := s.register(4); posted != want || s.status().NextDeadline != want.Deadline {
		t.Fatalf("posted %+v with status %+v, want %+v", posted, s.status(), want)
	}
	_, err := s.client.Register(t.Context(), s.Registration(4, 100, 0), token)
	wantCode(t, err, api.CodeWrongNonce)
	if nonce, err := s.client.NextNonce(t.Context(), s.Key(4).Public()); nonce != 1 || err != nil {
		t.Errorf("next nonce is %d, %v", nonce, err)
	}

	run := s.next(3)
	wantCode(t, s.client.Prove(t.Context(), run[1:]), api.CodeBadProof)
	s.must(s.client.Prove(t.Context(), run[:2]))
	asJSON, _ := json.MarshalIndent(run, "", "  ")
	if code, answer := s.raw(http.MethodPost, "/v1/proofs", "", string(asJSON)); code != http.StatusOK {
		t.Fatal(answer)
	}
	want.Anchored = true
	if record, err := s.client.Registration(t.Context(), 0); err != nil || record.Posted != want || record.Registration != s.Registration(4, 100, 0) {
		t.Errorf("got %+v, %v", record, err)
	}
	_, status := s.raw(http.MethodGet, "/v1/status", "", "")
	for _, part := range []string{`"epoch":0`, `"fork":0,"checkpoint"`, `"registrations":{"posted":1,"anchored":1`,
		fmt.Sprintf(`"checkpoint":{"fork":0,"height":3,"hash":"%s"}`, run[2].Header.Hash())} {
		if !strings.Contains(status, part) || strings.Contains(status, "next_deadline") {
			t.Errorf("status %s lacks %s or has a deadline", status, part)
		}
	}
}

func TestHeldProofsForceAReset(t *testing.T) {
	s := newSite(t, 100*time.Millisecond)
	s.setFaults(remote.Faults{HoldProofs: true})
	posted := s.register(4)
	run := s.next(2)
	asJSON, _ := json.Marshal(run)
	if code, answer := s.raw(http.MethodPost, "/v1/proofs", "", string(asJSON)); code != http.StatusServiceUnavailable {
		t.Fatal(code, answer)
	}
	for s.log.Fork() == 0 { // reading takes no lock, so only the anchor's own clock ends these epochs
		s.extend(s.client.Entries(t.Context(), s.log.Len()))
	}
	if now := chain.TimeOf(time.Now()); now < posted.Deadline {
		t.Errorf("reset at %d, before the published deadline %d", now, posted.Deadline)
	}
	s.setFaults(remote.Faults{})
	if status := s.status(); status.Fork != 1 || status.Checkpoint.Height != 0 || status.Registrations.Overdue != 1 {
		t.Fatalf("status is %+v", status)
	}
	wantCode(t, s.client.Prove(t.Context(), run), api.CodeWrongFork)
	block, _ := s.log.ForkBlock(1)
	s.must(s.client.Prove(t.Context(), []chain.Certificate{s.Commit(s.log, block)}))
	if status := s.status(); status.Checkpoint.Hash != block.Hash() || status.Registrations.Overdue != 0 {
		t.Fatalf("status is %+v", status)
	}
}

func TestLagDelaysOneReadersEntriesAndHead(t *testing.T) {
	const lag = 200 * time.Millisecond
	s := newSite(t, time.Hour)
	slow, blind := s.reader(chain.Key{1}), s.reader(chain.Key{2})
	s.setFaults(remote.Faults{Lag: map[chain.Key]time.Duration{{1}: lag, {2}: time.Hour}})
	s.register(4)
	if s.sync(); s.log.Len() != 3 {
		t.Fatal("a reader with no lag was held back")
	}
	if entries, err := blind.AllEntries(t.Context()); len(entries) != 0 || err != nil {
		t.Fatalf("a lagged reader saw %v, %v", entries, err)
	}
	entries, err := slow.Entries(t.Context(), 2)
	if s.must(err); len(entries) != 1 || chain.TimeOf(time.Now()).Sub(entries[0].Time) < lag {
		t.Fatalf("got %+v, early or not at all", entries)
	}

	s.register(5)
	asked := time.Now()
	head, err := slow.Head(t.Context(), chain.Hash{9})
	s.must(err)
	s.must(s.log.CheckHead(keys.Verifier{}, head, chain.Hash{9}))
	if took := time.Since(asked); took < lag || head.Len != 4 {
		t.Errorf("head has %d entries after %s; want it late, and not backdated", head.Len, took)
	}

	freed := make(chan error)
	go func() { _, err := blind.Head(t.Context(), chain.Hash{9}); freed <- err }()
	s.setFaults(remote.Faults{})
	s.must(<-freed)
}

func TestRestartKeepsTheLogAndClearsFaults(t *testing.T) {
	dir, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	s := serve(t, anchortest.New(4, 8, time.Hour), dir)
	s.register(4)
	s.setFaults(remote.Faults{HoldProofs: true})
	go func(waiting *remote.Client) { _, _ = waiting.Entries(context.Background(), 2) }(s.client)
	s.must(s.stop())

	s = serve(t, s.Chain, dir)
	if posted := s.register(5); posted.Seq != 1 {
		t.Errorf("got %+v, want the second place", posted)
	}
	s.must(s.client.Prove(t.Context(), s.next(1)))
}

func TestFullDiskStopsTheAnchor(t *testing.T) {
	dir := disk.NewMemory()
	s := serve(t, anchortest.New(4, 8, time.Hour), dir)
	dir.FailAfter(0, syscall.ENOSPC)
	_, err := s.client.Register(t.Context(), s.Registration(4, 100, 0), token)
	wantCode(t, err, api.CodeNotReady)
	if err := s.wait(); !errors.Is(err, authority.ErrStorage) || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Serve returned %v", err)
	}
}

func TestReadersAreServedWhileTheDiskHangs(t *testing.T) {
	dir := disk.NewMemory()
	s := serve(t, anchortest.New(4, 8, time.Hour), dir)
	hung, release := make(chan struct{}), make(chan struct{})
	var syncs atomic.Int64
	dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.Sync && syncs.Add(1) == 1 {
			close(hung)
			<-release
		}
		return nil
	})
	flood, done := s.flood(1), make(chan struct{})
	go func() { s.postEach(flood, 1); close(done) }()
	<-hung
	if s.sync(); s.log.Registrations() != 0 {
		t.Error("a reader saw an entry that was not yet saved")
	}
	close(release)
	<-done
}

func TestFlood(t *testing.T) {
	slow.Test(t)
	dir := disk.NewMemory()
	s := serve(t, anchortest.New(4, 8, time.Hour), dir)
	var syncs atomic.Int64
	dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.Sync {
			syncs.Add(1)
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})
	flood := s.flood(5000)
	posted := s.postEach(flood[:1000], 50)
	if syncs.Load() >= 1000 {
		t.Error("no two requests shared a sync")
	}
	outcomes, err := s.client.RegisterAll(t.Context(), flood[999:], token)
	if s.must(err); outcomes[0].Posted != nil || outcomes[0].Error.Code != api.CodeWrongNonce {
		t.Fatalf("a repeat gave %+v", outcomes[0])
	}
	for _, outcome := range outcomes[1:] {
		posted = append(posted, *outcome.Posted)
	}
	s.sync()
	for i, p := range posted {
		if s.log.Registration(p.Seq) != flood[i] {
			t.Fatalf("registration %d was told the wrong place, %d", i, p.Seq)
		}
	}
	s.must(s.client.Prove(t.Context(), s.next(1)))
	if counts := s.status().Registrations; counts != (remote.Counts{Posted: 5000, Anchored: 5000}) {
		t.Errorf("got %+v", counts)
	}
}

func TestBadRequestsGetAClearErrorAndChangeNothing(t *testing.T) {
	s := newSite(t, time.Hour)
	key := s.Key(0).Public().String()
	good, _ := json.Marshal(s.Registration(4, 100, 0))
	for _, c := range []struct {
		request, authorization, body string
		status                       int
		message                      string
	}{
		{"GET /", "", "", 404, "no path"},
		{"DELETE /v1/status", "", "", 405, "takes GET"},
		{"GET /v1/log?from=-1", "", "", 400, "from: want a whole number"},
		{"GET /v1/log?from=3", "", "", 409, "lose its disk"},
		{"GET /v1/log?wait=1h", "", "", 400, "wait: want a duration"},
		{"GET /v1/log?reader=zz", "", "", 400, "reader: want 64 hex digits"},
		{"GET /v1/head", "", "", 400, "challenge is missing"},
		{"GET /v1/head?challenge=", "", "", 400, "challenge is missing"},
		{"GET /v1/keys/12", "", "", 400, "key: want 64 hex digits"},
		{"GET /v1/registrations/0", "", "", 404, "0 are posted"},
		{"PUT /v1/faults", "", `{"hold_proofs":true}`, 401, "token"},
		{"PUT /v1/faults", bearer + "x", `{"hold_proofs":true}`, 401, "token"},
		{"PUT /v1/faults", "Basic " + token, `{"hold_proofs":true}`, 401, "token"},
		{"PUT /v1/faults", bearer, ``, 400, "empty"},
		{"PUT /v1/faults", bearer, `{"hold_proof":true}`, 400, "unknown field"},
		{"PUT /v1/faults", bearer, `{"hold_proofs":true}{}`, 400, "text follows"},
		{"PUT /v1/faults", bearer, `{"hold_proofs":true,"lag":{"node0":"4s"}}`, 400, "node key"},
		{"PUT /v1/faults", bearer, `{"lag":{"` + key + `":"-4s"}}`, 400, "want a duration"},
		{"PUT /v1/faults", bearer, `{"lag":{"` + key + `":4}}`, 400, "want a duration"},
		{"POST /v1/registrations", "", string(good), 401, "token"},
		{"POST /v1/registrations", bearer, `{"stake":5}`, 422, "missing or of small order"},
		{"POST /v1/registrations", bearer, `{"key":"` + key + `","stake":5}`, 422, "not signed"},
		{"POST /v1/registrations", bearer, `[` + string(good) + `,{"stake":-1}]`, 400, "index 1"},
		{"POST /v1/registrations", bearer, `[` + strings.Repeat(string(good)+",", 1000) + `{}]`, 413, "limit of 1000"},
		{"POST /v1/proofs", "", `{}`, 400, "array of certificates"},
		{"POST /v1/proofs", "", `[]`, 422, "0 blocks"},
		{"POST /v1/proofs", "", `[null,{}]`, 400, "null"},
		{"POST /v1/proofs", "", `[` + strings.Repeat("{},", 5000) + `{}]`, 413, "128 blocks"},
		{"POST /v1/proofs", "", strings.Repeat(" ", 330_000), 413, "over the limit"},
	} {
		method, path, _ := strings.Cut(c.request, " ")
		status, answer := s.raw(method, path, c.authorization, c.body)
		var failure api.Failure
		if json.Unmarshal([]byte(answer), &failure) != nil || status != c.status || !strings.Contains(failure.Error.Message, c.message) {
			t.Errorf("%s %.40s: got %d %s, want %d and %q", c.request, c.body, status, answer, c.status, c.message)
		}
	}
	if status := s.status(); status.Entries != 2 || status.HoldProofs {
		t.Errorf("status is %+v", status)
	}
}

func TestInputAsPeopleTypeIt(t *testing.T) {
	s := newSite(t, time.Hour)
	key := s.Key(4).Public().String()
	body := "\ufeff{\r\n\"hold_proofs\": true,\r\n\"lag\": {\"0x" + strings.ToUpper(key) + "\": \" 4s \"}}\r\n"
	if _, answer := s.raw(http.MethodPut, "/v1/faults", "bearer  "+token, body); answer != `{"hold_proofs":true,"lag":{"`+key+`":"4s"}}`+"\n" {
		t.Errorf("got %s", answer)
	}
	if s.raw(http.MethodPut, "/v1/faults", bearer, "{}"); s.status().HoldProofs {
		t.Error("{} did not clear the faults")
	}
	registration, _ := json.Marshal(s.Registration(4, 100, 0))
	s.raw(http.MethodPost, "/v1/registrations", bearer, "\ufeff ["+string(registration)+"]\r\n")
	if _, answer := s.raw(http.MethodGet, "/v1/keys/0x"+strings.ToUpper(key), "", ""); answer != `{"stake":100,"next_nonce":1,"known":true,"address":"validator4.example:7000","pending":0}`+"\n" {
		t.Errorf("got %s", answer)
	}

	var page struct{ Entries []anchor.Entry }
	_, answer := s.raw(http.MethodGet, "/v1/log", "", "")
	s.must(json.Unmarshal([]byte(answer), &page))
	if s.extend(page.Entries, nil); s.log.Registrations() != 1 {
		t.Errorf("the JSON log %s lacks the registration", answer)
	}
}

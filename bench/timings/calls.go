package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

// samples is how often each call is timed, each time for a different block, batch or payment.
const samples = 20

// A sighting is what the load has put on the chain.
type sighting struct {
	status   api.Status
	blocks   []api.Block
	payments []api.Entry
	busiest  chain.Key
}

func request(url string, body any) []byte {
	method, text := http.MethodGet, []byte(nil)
	if body != nil {
		method, text = http.MethodPost, must.Get(json.Marshal(body))
	}
	response, err := http.DefaultClient.Do(must.Get(http.NewRequest(method, url, bytes.NewReader(text))))
	must.Do(err)
	defer response.Body.Close()
	answer := must.Get(io.ReadAll(response.Body))
	if response.StatusCode != http.StatusOK && !strings.Contains(url, unknownID.String()[:32]) {
		log.Panicf("%s: %s", url, answer)
	}
	return answer
}

var unknownID = chain.Hash{0xee}

func get[T any](url string) (answer T) {
	must.Do(json.Unmarshal(request(url, nil), &answer))
	return answer
}

// sample reads the second node, so that nothing is in the caches of the first, which is timed.
func (r *run) sample() (s sighting) {
	url, sent := r.manifest.Nodes[1].API, map[chain.Key]int{}
	s.status = get[api.Status](url + "/v1/status")
	for height := s.status.FinalHeight - 3; len(s.blocks) < samples; height-- {
		block := get[api.Block](fmt.Sprint(url, "/v1/blocks/", height))
		if block.Payments == 0 {
			continue
		}
		batch := get[api.Batch](fmt.Sprint(url, "/v1/batches/", block.Batches[0]))
		s.blocks, s.payments = append(s.blocks, block), append(s.payments, batch.Payments[len(batch.Payments)/2])
		for _, entry := range batch.Payments {
			if sent[entry.Payment.From]++; sent[entry.Payment.From] > sent[s.busiest] {
				s.busiest = entry.Payment.From
			}
		}
	}
	return s
}

func (r *run) calls(s sighting) {
	url := r.manifest.Nodes[0].API
	for _, call := range []string{
		"/v1/status", "/v1/payments/{id}", "/v1/payments/{unknown}", "/v1/payments/{id}/proof", "/v1/accounts/{address}",
		"/v1/accounts/{address}/payments", "/v1/accounts/{busiest}/payments", "/v1/accounts/{busiest}/payments?limit=1000&order=newest",
		"/v1/blocks/{height}", "/v1/batches/{batch}", "/v1/batches/{batch}/ids", "/v1/overview", "/v1/resets", "/v1/evidence",
		"/v1/payments/{id}/details", "/v1/blocks/latest", "/v1/blocks/{unknown}", "/v1/validators", "/v1/genesis",
		"/v1/accounts/{address}/proof", "/v1/accounts/{busiest}/nonces/0", "/v1/accounts/{busiest}/unanchored", "/v1/accounts/{busiest}/payments?reference=7",
		"/v1/batches/{batch}/listing", "/v1/batches/{batch}/body", "/v1/batches/{batch}/headers", "/v1/blocks/{height}/headers", "/v1/outlines/{height}",
		"/v1/rules", "/v1/rules/proof", "/v1/handovers", "/v1/anchor",
		"/healthz", "/readyz", "/metrics", "/openapi.yaml", "/",
	} {
		r.time("`GET "+call+"`", samples, func(i int) {
			unknown := unknownID
			unknown[31] = byte(i)
			request(url+strings.NewReplacer("{id}", s.payments[i].ID.String(), "{unknown}", unknown.String(),
				"{address}", s.payments[i].Payment.To.String(), "{busiest}", s.busiest.String(),
				"{height}", fmt.Sprint(s.blocks[i].Height), "{batch}", s.blocks[i].Batches[0].String()).Replace(call), nil)
		})
	}
	r.time("`GET /v1/events?account={busiest}`, until open", samples, func(int) {
		response, err := http.Get(url + "/v1/events?account=" + s.busiest.String())
		must.Do(err)
		response.Body.Close()
	})
	for _, call := range []string{
		"/v1/status", "/v1/log", "/v1/head?challenge={hash}", "/v1/terms?challenge={hash}", "/v1/keys/{hash}", "/v1/first-proof?height=2",
		"/v1/rules", "/v1/escrow", "/v1/movements", "/metrics",
	} {
		r.time("anchor: `GET "+call+"`", samples, func(int) {
			request(r.manifest.Anchor.API+strings.ReplaceAll(call, "{hash}", s.busiest.String()), nil)
		})
	}
}

// posts pays from a key that the load does not use.
func (r *run) posts(s sighting, key *keys.Private) {
	url := r.manifest.Nodes[0].API
	nonce := get[api.Account](url + "/v1/accounts/" + key.Public().String()).Committed.Nonce
	sign := func(count int) []chain.Payment {
		payments := make([]chain.Payment, count)
		for i := range payments {
			payments[i] = chain.Payment{To: s.busiest, Amount: 1, Nonce: nonce, Expires: uint64(time.Now().Unix()) + 600}
			payments[i].Sign(s.status.ChainID, key)
			nonce++
		}
		return payments
	}
	singles := sign(samples)
	r.time("`POST /v1/payments`, one", samples, func(i int) { request(url+"/v1/payments", singles[i]) })
	arrays := slices.Collect(slices.Chunk(sign(5*api.MaxPayments), api.MaxPayments))
	r.time("`POST /v1/payments`, 1,000", len(arrays), func(i int) {
		if answer := request(url+"/v1/payments", arrays[i]); bytes.Contains(answer, []byte("error")) {
			log.Panicf("%.300s", answer)
		}
	})
}

func (r *run) kestrel(args ...string) []byte { return r.output(*binary, args...) }

func (r *run) output(program string, args ...string) []byte {
	cmd := exec.CommandContext(r.ctx, program, args...)
	cmd.Env = append(cmd.Environ(), "KESTREL_DEVNET="+r.path("net"), "KESTREL_KEY="+r.path("payer.toml"),
		"KESTREL_ANCHOR="+r.manifest.Anchor.API, "KESTREL_TOKEN="+r.manifest.Anchor.Token)
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		log.Panicf("%s %v: %v\n%s%s", program, args, err, out, &complaints)
	}
	r.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return out
}

func (r *run) commands(s sighting) {
	payer := keys.TestWallet(r.manifest.Family, r.manifest.Wallets-1)
	must.Do(home.WriteKey(r.path("payer.toml"), payer))
	r.posts(s, keys.TestWallet(r.manifest.Family, r.manifest.Wallets-2))
	for _, line := range []string{
		"version", "status", "wallet new --key {new}", "wallet balance", "wallet receipt {id}", "wallet history {busiest}",
		"wallet history {busiest} --final --limit 1000", "wallet history {busiest} --csv", "wallet pay {busiest} 1 --wait committed", "wallet pay {busiest} 1 --wait final",
		"wallet address", "wallet pending", "wallet pay {busiest} 1 --id {id}", "wallet cancel unpaid-{id} --placed {now}",
	} {
		r.time("`"+line+"`", 5, func(i int) {
			r.kestrel(strings.Fields(strings.NewReplacer("{new}", r.path(fmt.Sprint("key", i)), "{id}", s.payments[i].ID.String(),
				"{busiest}", s.busiest.String(), "{now}", time.Now().Format(time.RFC3339)).Replace(line))...)
		})
	}
	r.escrow(payer.Public())

	r.time("`testnet`, 4 nodes", 1, func(int) {
		r.kestrel("testnet", "--dir", r.path("testnet"), "--hosts", "127.0.0.1", "--per-host", "4", "--wallets", r.wallets)
	})
	_, places, err := testnet.OnFreePorts(1)
	must.Do(err)
	joiner := r.path("joiner")
	r.time("`init`", 1, func(int) {
		r.kestrel("init", "--home", joiner, "--genesis", r.genesis(),
			"--anchor", r.manifest.Anchor.API, "--listen", places[0].Peers.Listen, "--api", places[0].API.Listen)
	})
	follow := func(int) {
		r.until(r.start("node", "--home", joiner), func() bool { return answers("http://" + places[0].API.Listen + "/readyz") })
	}
	r.time("`node`, empty disk until ready", 1, follow)
	r.time("`node`, SIGTERM until exit", 1, func(int) { must.Do(r.started[len(r.started)-1].Stop()) })
	r.time("`node`, restart until ready", 1, follow)
	r.command("`apikey add`", 5, "apikey add shop-{i} --home "+r.path("testnet/node0"))
	r.command("`apikey remove`", 4, "apikey remove shop-{i} --home "+r.path("testnet/node0"))
	r.command("`admit`", 5, "admit --max-stake 5 "+payer.Public().String())
	r.time("`register`", 5, func(i int) { r.kestrel("register", "--home", joiner, "--stake", fmt.Sprint(i+1)) })
}

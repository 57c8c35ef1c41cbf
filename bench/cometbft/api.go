package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

const maxBodyBytes = 1 << 20

// server serves the calls that `kestrel load --plain` makes.
type server struct {
	app   *app
	comet *node.Node
}

func newAPI(payments *app, comet *node.Node) http.Handler {
	a := &server{payments, comet}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", a.status)
	mux.HandleFunc("POST /v1/payments", a.submit)
	mux.HandleFunc("GET /v1/events", a.events)
	mux.HandleFunc("GET /v1/blocks/{height}", a.block)
	mux.HandleFunc("GET /v1/batches/{id}/ids", a.results)
	mux.Handle("GET /metrics", newMetrics(comet))
	return mux
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only when the client has gone
}

func fail(w http.ResponseWriter, status int, code api.Code, message string) {
	reply(w, status, api.Failure{Error: &api.Error{Code: code, Message: message}})
}

func (a *server) status(w http.ResponseWriter, _ *http.Request) {
	blocks, _ := a.app.blocks.all()
	height := chain.Height(len(blocks))
	ready := height > 0 && !a.comet.ConsensusReactor().WaitSync()
	reply(w, http.StatusOK, api.Status{
		ChainID: a.app.ChainID, Fee: a.app.Fee, Ready: ready, Voting: ready, Height: height, FinalHeight: height,
	})
}

func (a *server) submit(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	var payments []chain.Payment
	if err == nil {
		err = json.Unmarshal(body, &payments)
	}
	if err != nil {
		fail(w, http.StatusBadRequest, api.CodeBadRequest, "want an array of payments: "+err.Error())
		return
	}
	outcomes := make([]api.Outcome, len(payments))
	for i := range payments {
		p := &payments[i]
		outcomes[i] = api.Outcome{Receipt: chain.Receipt{ID: p.ID(a.app.ChainID), Status: chain.StatusPending}, Error: a.admit(p)}
	}
	reply(w, http.StatusOK, outcomes)
}

func (a *server) admit(p *chain.Payment) (refusal *api.Error) {
	// An in-process app answers before CheckTx returns.
	err := a.comet.Mempool().CheckTx(p.Append(make([]byte, 0, chain.PaymentSize)), func(answer *abci.ResponseCheckTx) {
		if answer.IsErr() {
			refusal = &api.Error{Code: api.Code(answer.Codespace), Message: "refused by CheckTx"}
		}
	}, mempool.TxInfo{})
	if err != nil && !errors.Is(err, mempool.ErrTxInCache) {
		return &api.Error{Code: api.CodeOverloaded, Message: err.Error()}
	}
	return refusal
}

func (a *server) events(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	blocks, grown := a.app.blocks.all()
	for http.NewResponseController(w).Flush() == nil {
		select {
		case <-grown:
		case <-r.Context().Done():
			return
		}
		sent := len(blocks)
		blocks, grown = a.app.blocks.all()
		for _, block := range blocks[sent:] {
			data, _ := json.Marshal(block) // numbers and hashes always encode
			fmt.Fprintf(w, "event: %s\ndata: %s\n\n", api.EventBlock, data)
		}
	}
}

func (a *server) block(w http.ResponseWriter, r *http.Request) {
	blocks, _ := a.app.blocks.all()
	height, err := strconv.Atoi(r.PathValue("height"))
	if err != nil || height < 1 || height > len(blocks) {
		fail(w, http.StatusNotFound, api.CodeNotFound, fmt.Sprintf("heights run from 1 to %d", len(blocks)))
		return
	}
	reply(w, http.StatusOK, blocks[height-1])
}

func (a *server) results(w http.ResponseWriter, r *http.Request) {
	var id chain.Hash
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		fail(w, http.StatusBadRequest, api.CodeBadRequest, err.Error())
		return
	}
	results, ok := a.app.blocks.resultsOf(id)
	if !ok {
		fail(w, http.StatusNotFound, api.CodeNotFound, fmt.Sprintf("not one of the last %d batches", keptResults))
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(results) // fails only when the client has gone
}

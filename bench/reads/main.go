// Reads asks one node of a devnet for proofs as fast as it gives them, checks each, and prints their rate and their cost to the node.
// docs/api-timings.md has the results.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

var (
	dir     = flag.String("devnet", "devnet", "the folder of a devnet that has final payments")
	node    = flag.Int("node", 0, "the node to ask")
	length  = flag.Duration("for", 5*time.Second, "how long to ask for each kind of proof")
	callers = flag.Int("callers", 64, "calls at once")
	streams = flag.Int("streams", 0, "event streams to hold open meanwhile")

	url string
	web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 10}}
)

func main() {
	flag.Parse()
	asked := must.Get(devnet.Read(*dir)).Nodes[*node]
	url = asked.API
	checker := receiptproof.NewChecker(must.Get(genesis.Read(filepath.Join(asked.Home, "genesis.toml"))), keys.Verifier{})
	payments := finalPayments()
	for i := range *streams {
		follow(payments[i%len(payments)].To)
	}
	measure("balances", payments, func(p *chain.Payment) string { return "/v1/accounts/" + p.To.String() + "/proof" },
		func(p *chain.Payment, proof *receiptproof.Balance) error {
			_, _, err := checker.VerifyBalance(proof, p.To)
			return err
		})
	measure("payments", payments, func(p *chain.Payment) string { return "/v1/payments/" + p.ID(checker.ChainID).String() + "/proof" },
		func(p *chain.Payment, proof *receiptproof.Proof) error {
			_, err := checker.Verify(proof, p.ID(checker.ChainID), nil)
			return err
		})
}

func finalPayments() (payments []chain.Payment) {
	largest := 0
	for height := range get[api.Status]("/v1/status").FinalHeight {
		for _, id := range get[api.Block](fmt.Sprint("/v1/blocks/", height+1)).Batches {
			batch := chain.Batch{Body: must.Get(fetch("/v1/batches/" + id.String() + "/body"))}
			for i := range batch.Len() {
				if batch.Paid(i) {
					payments = append(payments, batch.Payment(i))
				}
			}
			largest = max(largest, batch.Len())
		}
	}
	fmt.Printf("%d payments, in batches of up to %d\n", len(payments), largest)
	return payments
}

// measure checks the answers afterwards, as other machines would, since that costs more than giving them.
func measure[Proof any](name string, payments []chain.Payment, path func(*chain.Payment) string, check func(*chain.Payment, *Proof) error) {
	type answer struct {
		about *chain.Payment
		body  []byte
	}
	var answers []answer
	var refused atomic.Int64
	var mu sync.Mutex
	var asking sync.WaitGroup
	cpu, began := nodeCPU(), time.Now()
	for range *callers {
		asking.Go(func() {
			for time.Since(began) < *length {
				p := &payments[rand.N(len(payments))]
				body, err := fetch(path(p))
				if err != nil {
					refused.Add(1)
					continue
				}
				mu.Lock()
				answers = append(answers, answer{p, body})
				mu.Unlock()
			}
		})
	}
	asking.Wait()
	took, cpu := time.Since(began).Seconds(), nodeCPU()-cpu
	cores.Split(len(answers), func(from, to int) {
		for _, a := range answers[from:to] {
			proof := new(Proof)
			must.Do(json.Unmarshal(a.body, proof))
			must.Do(check(a.about, proof))
		}
	})
	count := float64(len(answers))
	fmt.Printf("%s: %.0f a second, %.0f µs of the node's CPU each, %d refused\n", name, count/took, 1e6*cpu/count, refused.Load())
}

var cpuMetric = regexp.MustCompile(`\nprocess_cpu_seconds_total (\S+)`)

func nodeCPU() float64 {
	return must.Get(strconv.ParseFloat(string(cpuMetric.FindSubmatch(must.Get(fetch("/metrics")))[1]), 64))
}

func follow(account chain.Key) {
	stream := must.Get(open("/v1/events?account=" + account.String()))
	go func() { must.Get(io.Copy(io.Discard, stream)) }()
}

func get[T any](path string) (value T) {
	must.Do(json.Unmarshal(must.Get(fetch(path)), &value))
	return value
}

func fetch(path string) ([]byte, error) {
	body, err := open(path)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func open(path string) (io.ReadCloser, error) {
	response, err := web.Get(url + path)
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s: %s", path, response.Status)
	}
	return response.Body, nil
}

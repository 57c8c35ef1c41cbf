package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

// payrolls times what an employer does, on an idle chain. Each kind of sheet has a payer of its own.
func (r *run) payrolls(rows int) {
	payees := make([]chain.Key, rows)
	cores.Split(rows, func(from, to int) {
		for i := from; i < to; i++ {
			payees[i] = keys.TestWallet(r.manifest.Family, i).Public()
		}
	})
	r.payroll("", r.payer(rows), payees, keys.FormatAddress)
	key := "--key=" + r.payer(rows)
	r.time("`wallet history --csv`", 1, func(int) {
		if lines := bytes.Count(r.kestrel("wallet", "history", "--csv", key), []byte("\n")); lines <= rows {
			log.Panicf("the statement has %d lines, for %d rows", lines, rows)
		}
	})
	payee := keys.FormatAddress(payees[0])
	r.time("One more `wallet pay`", 1, func(int) { r.kestrel("wallet", "pay", payee, "1", key) })
	r.time("The first `wallet pay --id` with no date", 1, func(int) { r.kestrel("wallet", "pay", payee, "2", "--id=invoice", key) })
	r.payroll(", the next month's", r.payer(rows), payees, keys.FormatAddress)
	r.payroll(", with no checksums", r.payer(rows+1), payees, chain.Key.String)
	r.payroll(", until committed", r.payer(rows+2), payees, keys.FormatAddress, "--wait=committed")
}

// payers is how many wallets a run of payrolls needs beside its payees.
const payers = 8

// payer returns the key file of a test wallet.
func (r *run) payer(wallet int) string {
	path := r.path(fmt.Sprint("payer", wallet, ".toml"))
	if _, err := os.Stat(path); err != nil {
		must.Do(home.WriteKey(path, keys.TestWallet(r.manifest.Family, wallet)))
	}
	return path
}

func (r *run) payroll(kind, key string, payees []chain.Key, spell func(chain.Key) string, flags ...string) {
	sheet, path := []byte("to,amount,reference\n"), r.path(fmt.Sprint("payroll", rand.Uint32(), ".csv"))
	for _, i := range rand.Perm(len(payees)) {
		sheet = fmt.Appendf(sheet, "%s,%d,%d\n", spell(payees[i]), 10+rand.N(90), 1+rand.Uint32())
	}
	must.Do(os.WriteFile(path, sheet, 0o600))
	r.time("`wallet pay --file`"+kind, 1, func(int) {
		var tally struct {
			PaidNow int `json:"paid_now"`
		}
		must.Do(json.Unmarshal(r.kestrel(append([]string{"wallet", "pay", "--json", "--file", path, "--key", key}, flags...)...), &tally))
		if tally.PaidNow != len(payees) {
			log.Panicf("the payroll paid %d of %d rows", tally.PaidNow, len(payees))
		}
	})
}

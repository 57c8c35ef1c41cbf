package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// payrolls times what an employer does, on an idle chain. Each kind of sheet has a payer of its own.
func (r *run) payrolls(rows int) {
	payees := family(r.manifest.Family, rows)
	for way := range strings.SplitSeq(*ways, ",") {
		switch way {
		case "command":
			r.byCommand(payees)
		case "go":
			r.inGo(keys.TestWallet(r.manifest.Family, rows+3), payees)
		case "follower":
			wallet := r.client(r.manifest.Nodes[2].API).Wallet(keys.TestWallet(r.manifest.Family, rows+2))
			payroll := wages(payees)
			r.time("Go: `PayPayroll`, through a follower", 1, func(int) { must.Get(wallet.PayPayroll(r.ctx, payroll)) })
		case "typescript":
			r.inTypeScript(keys.TestWallet(r.manifest.Family, rows+4), payees)
		case "new-command":
			r.liftRation()
			r.payroll(", to new accounts", r.payer(rows+5), strangers(rows), keys.FormatAddress)
		case "new-typescript":
			r.liftRation()
			r.inNode("`payPayroll`, to new accounts", keys.TestWallet(r.manifest.Family, rows+6), rows, r.sheet(strangers(rows), keys.FormatAddress))
		default:
			log.Panicf("there is no way to pay called %q", way)
		}
	}
}

func family(name string, size int) []chain.Key {
	addresses := make([]chain.Key, size)
	cores.Split(size, func(from, to int) {
		for i := from; i < to; i++ {
			addresses[i] = keys.TestWallet(name, i).Public()
		}
	})
	return addresses
}

// strangers have no accounts.
func strangers(count int) []chain.Key { return family(fmt.Sprint("strangers", rand.Uint64()), count) }

// liftRation keeps the chain's ration of new accounts from hiding how long a wallet takes.
func (r *run) liftRation() {
	const ration = 50_000
	c := r.client(r.nodes()...)
	lifted := func() bool { return must.Get(c.Rules(r.ctx)).InForce.NewAccounts == ration }
	if !lifted() {
		id := hashText.Find(r.kestrel("rules", "propose", fmt.Sprint("new_accounts=", ration), "--notice", "0s"))
		r.kestrel("rules", "approve", string(id), "--devnet", r.path("net"))
		r.until(r.started[0], lifted)
	}
}

func (r *run) byCommand(payees []chain.Key) {
	rows := len(payees)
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
}

func wages(payees []chain.Key) client.Payroll {
	payroll := client.Payroll{Name: "wages"}
	for _, payee := range payees {
		payroll.Rows = append(payroll.Rows, tx.Transfer{To: payee, Amount: 10 + rand.Uint64N(90), Reference: tx.ShortReference(rand.Uint64())})
	}
	return payroll
}

func (r *run) inGo(key *keys.Private, payees []chain.Key) {
	c, payroll := r.client(r.nodes()...), wages(payees)
	r.time("Go: `PayPayroll`", 1, func(int) { must.Get(c.Wallet(key).PayPayroll(r.ctx, payroll)) })
	r.time("Go: `PayPayroll` again, once it has paid", 1, func(int) { must.Get(c.Wallet(key).PayPayroll(r.ctx, payroll)) })
	r.time("Go: `Statement`", 1, func(int) {
		if lines := must.Get(c.Statement(r.ctx, key.Public(), 0, math.MaxInt64)).Lines; len(lines) != len(payees) {
			log.Panicf("the statement has %d lines, for %d rows", len(lines), len(payees))
		}
	})
}

func (r *run) inTypeScript(key *keys.Private, payees []chain.Key) {
	sheet := r.sheet(payees, keys.FormatAddress)
	r.inNode("`payPayroll`", key, len(payees), sheet)
	r.inNode("`payPayroll` again, once it has paid", key, len(payees), sheet)
	r.inNode("all pages of `history`", key, len(payees))
	r.inNode("100 payments, each final before the next", key, 100, "--single")
}

func (r *run) inNode(name string, key *keys.Private, rows int, sheet ...string) {
	args := []string{"bench/timings/payroll.mjs", r.genesis(), r.manifest.Anchor.API, strings.Join(r.nodes(), ","), fmt.Sprintf("%x", key.Seed())}
	r.time("TypeScript: "+name, 1, func(int) {
		if paid := string(r.output("node", append(args, sheet...)...)); paid != fmt.Sprintln(rows) {
			log.Panicf("%s has %s rows", name, paid)
		}
	})
}

// payers is how many wallets a run of payrolls needs beside its payees.
const payers = 7

// payer returns the key file of a test wallet.
func (r *run) payer(wallet int) string {
	path := r.path(fmt.Sprint("payer", wallet, ".toml"))
	if _, err := os.Stat(path); err != nil {
		must.Do(home.WriteKey(path, keys.TestWallet(r.manifest.Family, wallet)))
	}
	return path
}

func (r *run) sheet(payees []chain.Key, spell func(chain.Key) string) string {
	sheet, path := []byte("to,amount,reference\n"), r.path(fmt.Sprint("payroll", rand.Uint32(), ".csv"))
	for _, i := range rand.Perm(len(payees)) {
		sheet = fmt.Appendf(sheet, "%s,%d,%d\n", spell(payees[i]), 10+rand.N(90), 1+rand.Uint32())
	}
	must.Do(os.WriteFile(path, sheet, 0o600))
	return path
}

func (r *run) payroll(kind, key string, payees []chain.Key, spell func(chain.Key) string, flags ...string) {
	path := r.sheet(payees, spell)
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

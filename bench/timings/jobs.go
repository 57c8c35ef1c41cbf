package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

const jobTimes = 20

// jobs times each step of the guides to keyholders and grants until it is final, by commands or in Go.
func (r *run) jobs(inGo bool) {
	owner, second, shop := keys.TestWallet(r.manifest.Family, 0), keys.Generate(), keys.TestWallet(r.manifest.Family, 1)
	for name, key := range map[string]*keys.Private{"payer": owner, "second": second, "shop": shop} {
		must.Do(home.WriteKey(r.path(name), key))
	}
	c, ctx, until := r.client(r.nodes()...), r.ctx, time.Now().Add(time.Hour)
	defer c.Close()
	fill := strings.NewReplacer(
		"{board}", "--key {dir}payer --cosigner {dir}second", "{shop}", keys.FormatAddress(shop.Public()), "{owner}", keys.FormatAddress(owner.Public()),
		"{second}", keys.FormatAddress(second.Public()), "{until}", until.Format(time.RFC3339),
	)
	step := func(name string, times int, commands string, call func(i string) (client.Outcome, error)) {
		r.time(name, times, func(i int) {
			if inGo {
				must.Get(call(fmt.Sprint(i)))
				return
			}
			var printed string
			for line := range strings.SplitSeq(fill.Replace(commands), ";") {
				line = strings.NewReplacer("{dir}", r.dir+"/", "{i}", fmt.Sprint(i), "{link}", printed).Replace(line)
				if out := string(r.kestrel(strings.Fields("wallet " + line)...)); strings.HasPrefix(out, "kestrel:") {
					printed = out
				}
			}
		})
	}
	board := c.WalletAt(client.Access{Account: owner.Public()}, client.Held(owner), client.Held(second))
	merchant := func(grant string) *client.Wallet {
		return c.WalletAt(client.Access{Account: owner.Public(), Grant: grant, Payee: shop.Public()}, client.Held(shop))
	}
	order := func(id string) client.Order { return client.Order{Key: id, To: shop.Public(), Amount: 5} }
	grant := func(name string, period uint64) (client.Outcome, error) {
		return board.Amend(ctx, client.Change{Name: name, Grant: &tx.Grant{Keyholders: tx.OneKey(shop.Public()), Payee: shop.Public(), End: uint64(until.Unix()), Amount: 100, Period: period}})
	}
	step("A payment with one key, to compare", jobTimes, "pay {shop} 5 --id plain{i} --key {dir}payer", func(i string) (client.Outcome, error) {
		return board.Pay(ctx, order("plain"+i), client.Final)
	})
	step("Hand an account to two keys", 1, "control --signers {owner},{second} --need 2 {board}", func(string) (client.Outcome, error) {
		return board.Amend(ctx, client.Change{Controller: new(must.Get(tx.NewKeyholders(2, client.Held(owner).Keyholder(), client.Held(second).Keyholder())))})
	})
	step("Propose, approve twice and send", jobTimes,
		"pay {shop} 5 --id bill{i} --account {owner} --unsigned {dir}p; sign {dir}p -y --key {dir}payer; sign {dir}p -y --key {dir}second; send {dir}p",
		func(i string) (client.Outcome, error) {
			_, err := c.WalletAt(client.Access{Account: owner.Public()}).Pay(ctx, order("bill"+i), client.Final)
			unsigned, _ := errors.AsType[*client.Unsigned](err)
			must.Do(errors.Join(unsigned.Proposal.Approve(ctx, client.Held(owner)), unsigned.Proposal.Approve(ctx, client.Held(second))))
			return c.SendProposal(ctx, unsigned.Proposal, client.Final)
		})
	step("Make a hold", jobTimes, "grant make hold{i} --hold 100 --payee {shop} --until {until} {board}", func(i string) (client.Outcome, error) { return grant("hold"+i, 0) })
	step("Capture it", jobTimes, "capture 5 --id fare{i} --account {owner} --grant hold{i} --key {dir}shop", func(i string) (client.Outcome, error) {
		return merchant("hold"+i).Capture(ctx, order("fare"+i), client.Final)
	})
	step("Subscribe", jobTimes, "grant make music{i} --limit 100 --period 1h --payee {shop} {board}", func(i string) (client.Outcome, error) { return grant("music"+i, tx.MinPeriod) })
	step("Pull, with a sponsor", jobTimes, "pull 5 --id month{i} --account {owner} --grant music{i} --key {dir}shop --sponsor {shop}", func(i string) (client.Outcome, error) {
		w := merchant("music" + i)
		w.Sponsor = &client.Access{Account: shop.Public()}
		return w.Pay(ctx, order("month"+i), client.Final)
	})
	step("Revoke", jobTimes, "grant end music{i} {board}", func(i string) (client.Outcome, error) { return board.EndGrant(ctx, "music"+i) })
	step("Request, pay and await", jobTimes, "request 7 --to {shop} --reference r{i}; checkout {link} -y {board}; await {link}", func(i string) (client.Outcome, error) {
		request := &client.Request{Chain: c.ChainID(), To: shop.Public(), Amount: 7, ID: i, Reference: "r" + i, Made: time.Now()}
		must.Get(board.PayRequest(ctx, request, client.Final))
		return c.AwaitRequest(ctx, request)
	})
}

func (r *run) jobsInNode() {
	seed := func(wallet int) string { return fmt.Sprintf("%x", keys.TestWallet(r.manifest.Family, wallet).Seed()) }
	printed := r.output("node", "bench/timings/jobs.mjs", r.genesis(), r.manifest.Anchor.API, strings.Join(r.nodes(), ","), seed(0), seed(1), fmt.Sprint(jobTimes))
	r.cpu = 0 // it is that of all the steps together
	for line := range bytes.Lines(printed) {
		var step struct {
			Name string
			MS   []float64
		}
		must.Do(json.Unmarshal(line, &step))
		var took []time.Duration
		for _, ms := range step.MS {
			took = append(took, time.Duration(ms*float64(time.Millisecond)))
		}
		r.note(step.Name, took)
	}
}

package main

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/keys"
)

var hashText = regexp.MustCompile(`[0-9a-f]{64}`)

// command times a command line, in which {i} counts the runs. It returns what the last run printed.
func (r *run) command(name string, times int, line string) (printed []byte) {
	r.time(name, times, func(i int) {
		printed = r.kestrel(strings.Fields(strings.ReplaceAll(line, "{i}", fmt.Sprint(i)))...)
	})
	return printed
}

// escrow switches the escrow on, and moves money in and out.
func (r *run) escrow(payer chain.Key) {
	id := hashText.Find(r.kestrel("rules", "propose", "fee=2"))
	r.command("`rules withdraw`", 1, fmt.Sprintf("rules withdraw %s", id))
	id = hashText.Find(r.command("`rules propose`", 1, "rules propose escrow=true max_outflow=1000000 --notice 0s"))
	r.command("`rules approve`, for 2 validators", 1, fmt.Sprintf("rules approve %s --devnet %s", id, r.path("net")))
	r.time("The change, until in force", 1, func(int) {
		r.until(r.started[0], func() bool { return get[struct{ On bool }](r.manifest.Anchor.API + "/v1/escrow").On })
	})
	r.command("`deposit`", 5, fmt.Sprintf("deposit %s 5000 --id wire-{i}", keys.FormatAddress(payer)))
	r.command("`wallet withdraw`", 5, "wallet withdraw 100 --id out-{i}")
	for _, line := range []string{"wallet claim", "escrow", "rules show"} {
		r.command("`"+line+"`", 5, line)
	}
	for _, call := range []string{"/exit", "/orders", "/orders/" + orderKeyText(payer, "out-0")} {
		r.time("`GET /v1/accounts/{payer}"+regexp.MustCompile(`\d+-\d+`).ReplaceAllString(call, "{key}")+"`", samples, func(int) {
			request(r.manifest.Nodes[0].API+"/v1/accounts/"+payer.String()+call, nil)
		})
	}
}

func orderKeyText(payer chain.Key, id string) string {
	key := chain.Order{Payer: payer, ID: id}.Key()
	return fmt.Sprint(key.Series, "-", key.Number)
}

// group makes a group of three of the lone anchor, and replaces one member.
func (r *run) group() {
	_, places, err := testnet.OnFreePorts(3)
	must.Do(err)
	var members []string
	for i, place := range places {
		members = append(members, fmt.Sprintf("member-%d=http://%s", i, place.API.Listen))
	}
	folder := func(i int) string { return r.path(fmt.Sprint("member-", i)) }
	r.time("`group init`", len(members), func(i int) {
		r.kestrel("group", "init", members[i], "--from", r.manifest.Anchor.Home, "--home", folder(i))
	})
	r.time("`anchor`, until it answers", len(members), func(i int) {
		r.until(r.start("anchor", "--home", folder(i)), func() bool { return answers("http://" + places[i].API.Listen + "/healthz") })
	})
	r.command("`group add`, 2 members", 1, "group add "+members[0]+" "+members[1])
	r.command("`group status`", 5, "group status")
	r.command("`group replace`", 1, "group replace member-1 "+members[2])
}

func answers(url string) bool {
	response, err := (&http.Client{Timeout: time.Minute}).Get(url)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

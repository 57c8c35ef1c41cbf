package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// wages is a script for a payroll of so many rows of 1 to bob.
func wages(rows int) string {
	return fmt.Sprintf(`{name: "wages", rows: Array.from({length: %d}, (_, i) => ({to: bob, amount: 1n, reference: BigInt(i + 1)}))}`, rows)
}

const paidRows = `.then((o) => [o.state, o.paid.filter(Boolean).length])`

// badAddresses are off the curve, of small order, and sound but for a part of order 2 or 4.
func badAddresses() []string {
	bad := []string{chain.Key{2}.String(), chain.Key{1}.String(), chain.Key{}.String()}
	for _, torsion := range []int{2, 4} {
		var text curve.CompressedEdwardsY
		text.SetEdwardsPoint(curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, curve.EIGHT_TORSION[torsion]))
		bad = append(bad, chain.Key(text).String())
	}
	return bad
}

// beginPayroll has only the first step of a payroll enter.
func (p tab) beginPayroll(payroll string) {
	p.t.Helper()
	p.want(`(async (real, stop) => {
		window.fetch = async (url, how) => {
			if (!(how.body instanceof Uint8Array)) return real(url, how);
			await real(url, {...how, body: how.body.slice(0, 4 + new DataView(how.body.buffer).getUint32(0))});
			throw stop.abort();
		};
		return wallet.payPayroll(`+payroll+`, {signal: stop.signal}).catch((error) => error.name).finally(() => window.fetch = real);
	})(fetch, new AbortController())`, "Unsettled")
	p.await(`wallet.preview(` + payroll + `).then((o) => o.state === "open")`)
}

func TestPayrolls(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, 2*time.Minute)
	var stories together
	defer stories.Wait()

	stories.run(t, "a second device finishes a payroll, past a node that loses its posts", func(t *testing.T) {
		losing := newGate(t, net.URLs[0])
		losing.set(func(w http.ResponseWriter, r *http.Request) bool {
			return strings.HasSuffix(r.URL.Path, "/transactions") && losingPosts(w, r)
		})
		p := site.connect(t, net, 0, losing.url, net.URLs[1], net.URLs[2])
		other := site.fresh().connect(t, net, 0, net.URLs...)
		other.beginPayroll(wages(2500))
		p.want(`wallet.payPayroll(`+wages(2500)+`)`+paidRows, "paid,2500")
		other.want(`wallet.payPayroll(`+wages(2500)+`)`+paidRows, "paid,2500")
		p.hasSpent(net, 5000)
	})

	stories.run(t, "a correction pays what its cancel has left", func(t *testing.T) {
		p := site.connect(t, net, 1, net.URLs...)
		p.beginPayroll(wages(2500))
		p.hasSpent(net, 3500)
		p.wantError(`wallet.payPayroll(`+wages(2600)+`)`, "KeyReused", "other terms")
		p.wantError(`wallet.rest(`+wages(999)+`)`, "PayrollChanged", "with reference 1000")
		p.hasSpent(net, 2001)
		for range 2 {
			p.want(`wallet.rest(`+wages(2600)+`).then((rest) => wallet.payPayroll(rest))`+paidRows, "paid,1600")
		}
		p.want(`wallet.cancelPayroll(`+wages(2500)+`)`+paidRows, "cancelled,2500")
		p.hasSpent(net, 5202)
	})

	stories.run(t, "mistakes are refused", func(t *testing.T) {
		p := site.connect(t, net, 2, net.URLs...)
		pay := func(rows string) string { return `wallet.payPayroll({name: "a", rows: ` + rows + `})` }
		p.get(`window.strangers = Array.from({length: 520}, () => ({to: kestrel.formatAddress(kestrel.signerOf(kestrel.newSeed()).address), amount: 1n << 50n}))`)
		p.want(`wallet.preview({name: "a", rows: strangers}).then((o) => [o.unopened, o.fees])`, "520,520")
		p.wantError(pay("strangers"), "NoFunds", "with its fees")
		for _, bad := range badAddresses() {
			p.wantError(pay(`[{to: kestrel.formatAddress("`+bad+`"), amount: 1n}]`), "TypeError", bad+" is no wallet's address")
		}
		p.wantError(pay(`[{to: bob, amount: 1}]`), "RangeError", "rows[0]: the amount is 1")
		p.wantError(pay(`[{to: bob, amount: 1n << 63n}, {to: bob, amount: 3n << 62n}]`), "RangeError", "add up to more")
		const offGroup = "0300000000000000000000000000000000000000000000000000000000000000" // a point of the curve, outside its main subgroup
		for _, platform := range []string{"crypto.subtle", "undefined"} {
			p.get(`Object.defineProperty(crypto, "subtle", {value: ` + platform + `, configurable: true})`)
			p.wantError(pay(`strangers.concat({to: "`+offGroup+`", amount: 1n})`), "TypeError", offGroup+" is no wallet's address")
		}
		p.want(`new kestrel.Wallet(client, kestrel.signerOf("`+seedOf(2)+`")).pay({key: wallet.newId(), to: bob, amount: 5n})`+status, "final")
		p.hasSpent(net, 6)
	})
}

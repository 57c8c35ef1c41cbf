package test

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/tx"
)

func proposalIn(t *testing.T, err error) *client.Proposal {
	unsigned, ok := errors.AsType[*client.Unsigned](err)
	if !ok {
		t.Fatalf("got %v; want a proposal", err)
	}
	return unsigned.Proposal
}

// eachInNode gives some texts to a function, with no network. It answers "refused" for an error.
func eachInNode(t *testing.T, function string, texts []string) []string {
	w := worker{T: t, bundle: filepath.Join(esbuild(t, "page.ts"), "page.js")}
	return *read[[]string](w.get(fmt.Sprintf(`Promise.all(require(%q).map((text) => (async () => (%s)(text))().catch(() => "refused"))).then(JSON.stringify)`,
		writeFile(t, "texts.json", text(texts)), function)))
}

func TestProposalsReadAndSignAsInGo(t *testing.T) {
	t.Parallel()
	key := func(wallet int) chain.Key { return devnettest.Wallet(wallet).Public() }
	passkey := must.Get(client.ParseKeyholder("passkey:036b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"))
	board := must.Get(tx.NewKeyholders(2, tx.OneKey(key(0)).Keys[0], tx.OneKey(key(1)).Keys[0], passkey))
	hot, sponsor := client.GrantKey(key(5), "hot"), &tx.Authority{Account: key(6), Keyholders: tx.OneKey(key(7)), Grant: chain.OrderKey{Series: 3, Number: 4}}
	pay := tx.Step{Transfers: []tx.Transfer{
		{To: key(2), Amount: 1234567}, {To: key(2), Amount: 1, Reference: tx.ShortReference(42)}, {To: key(3), Amount: 2, Reference: must.Get(tx.TextReference(`é "\ 7`))},
		{To: key(3), Amount: 3, Reference: tx.Reference{1, 2}}, {To: chain.ExitOf(key(4)), Amount: 4}, {To: chain.ExitOf(key(3)), Amount: 5},
	}}
	granting := func(end, period uint64, payee chain.Key) tx.Step {
		return tx.Step{Grant: &tx.Grant{Keyholders: board, End: end, Payee: payee, Amount: 5000, Period: period}}
	}
	var files []string
	add := func(id string, change func(*tx.Envelope), steps ...tx.Step) {
		e := tx.Envelope{Chain: chain.Hash{7}, Payer: tx.Authority{Account: key(5), Keyholders: board}, ID: tx.HashID(id), Since: 1.8e9, Expiry: 1.8e9 + 60, MaxFee: math.MaxUint64}
		change(&e)
		envelope, encoded := must.Get(tx.NewDraft(e, steps...)).Bytes()
		var inHex []string
		for _, step := range encoded {
			inHex = append(inHex, hex.EncodeToString(step))
		}
		files = append(files, text(map[string]any{
			"proposal": 1, "id": id, "envelope": hex.EncodeToString(envelope), "steps": inHex, "grants": []string{"other", " hot"}, "withdraws_to": key(4),
		}))
	}
	asItIs, amending := func(*tx.Envelope) {}, func(e *tx.Envelope) { e.Space = tx.ControllersSpace }
	add("rent \u202e\U000e0041", asItIs, pay)
	add("payroll", func(e *tx.Envelope) { e.Placed, e.Cutover, e.MaxFee = 5, 6, 7000 }, pay, pay, pay)
	add("pull", func(e *tx.Envelope) { e.Payer.Grant, e.Space, e.Sponsor, e.Date = hot, key(2), sponsor, 1.7e9 }, pay)
	add("own", func(e *tx.Envelope) { e.Payer = tx.Authority{Account: key(0)} }, tx.Step{Cancel: true})
	add("two roles", func(e *tx.Envelope) { e.Sponsor = &tx.Authority{Account: key(0)} }, pay)
	add("no grant", amending, tx.Step{Cancel: true})
	add(client.GrantName(hot), func(e *tx.Envelope) { e.ID, e.Space = tx.HashID("hot"), tx.ControllersSpace }, tx.Step{Cancel: true})
	add("again", func(e *tx.Envelope) { e.Date = 1.7e9 }, pay)
	add("unmigrated", func(e *tx.Envelope) { e.Cutover = tx.Never }, pay)
	add("handover", amending,
		tx.Step{Ends: []tx.End{{Grant: chain.OrderKey{Number: 1}}, {Grant: hot}}, Control: &tx.Control{Keyholders: tx.OneKey(key(2))}})
	for _, period := range []uint64{0, 3600, 5430, 7200, 86400, 30 * 86400} {
		add("endless", amending, granting(tx.Never, period, chain.Key{}))
		add("ending", amending, granting(1.9e9, period, key(2)))
	}
	sound := must.Get(client.ReadProposal([]byte(files[0])))
	must.Pass(t, sound.Approve(t.Context(), client.Held(devnettest.Wallet(1))))
	signature, _ := sound.Signature(tx.OneKey(key(1)).Keys[0])
	signed, taken := text(sound), len(files)+1
	files = append(files, signed)
	add("strayed", amending, pay)
	add("strayed", func(e *tx.Envelope) { e.Space = key(2) }, pay)
	add("strayed", asItIs, granting(1.9e9, 0, key(2)))
	add("strayed", func(e *tx.Envelope) { e.Payer.Grant, e.Space = hot, tx.ControllersSpace }, pay)
	add("auto-1700000000-aaaaaaaaaaaaaaaa", func(e *tx.Envelope) { e.Date, e.Made = 1.7e9+1, true }, pay)
	for _, slip := range [][2]string{
		{`"proposal":1`, `"proposal":2`}, {`"id":"rent`, `"id":"lent`}, {`"id":`, `"note":"","id":`}, {`"scheme":1`, `"scheme":2`},
		{key(2).String(), key(3).String()}, {`"key":"` + key(1).String(), `"key":"` + key(0).String()}, {`","steps"`, `00","steps"`}, {`"],"signatures"`, `00"],"signatures"`},
		{hex.EncodeToString(signature.Value[:]), strings.Repeat("11", 64)}, {`"envelope":"0100`, `"envelope":"0108`},
	} {
		files = append(files, strings.Replace(signed, slip[0], slip[1], 1))
	}

	said := eachInNode(t, `(file) => kestrel.Proposal.read(file).then(async (p) => {
		await p.approve(kestrel.signerOf("`+seedOf(0)+`")).catch(() => {});
		return JSON.stringify([p.words() + p.lacks().join("\n"), JSON.stringify(p)]);
	})`, files)
	for i, file := range files {
		p, err := client.ReadProposal([]byte(file))
		if refused := said[i] == "refused"; refused != (err != nil) || refused != (i >= taken) {
			t.Errorf("proposal %d: Go says %v, and TypeScript %.200s", i, err, said[i])
		} else if !refused {
			_ = p.Approve(t.Context(), client.Held(devnettest.Wallet(0))) // both refuse the sponsor with two roles, and what may repeat
			var got [2]string
			must.Pass(t, json.Unmarshal([]byte(said[i]), &got))
			if want := p.Words() + strings.Join(p.Lacks(), "\n"); got[0] != want {
				t.Errorf("proposal %d says\n%s\nwant\n%s", i, got[0], want)
			}
			if back := text(must.Get(client.ReadProposal([]byte(got[1])))); back != text(p) {
				t.Errorf("proposal %d comes back as\n%s\nwant\n%s", i, back, text(p))
			}
		}
	}
}

func TestLinksReadAsInGo(t *testing.T) {
	t.Parallel()
	request := client.Request{
		Chain: tx.HashID("a chain"), To: devnettest.Wallet(0).Public(), Amount: 1900, ID: "id", Reference: "ref", Made: time.Unix(1.8e9, 0), Expires: time.Unix(1.9e9, 0),
		Shares: []client.Share{{To: devnettest.Wallet(1).Public(), Amount: 100}, {To: devnettest.Wallet(2).Public(), Amount: 5}},
	}
	checked := must.Get(request.Link())
	link := checked[:len(checked)-64] + request.Chain.String()
	links := []string{checked, checked + ".", checked + "#", checked[:len(checked)-1], strings.Replace(checked, ".100", ".10", 1), link, " " + link + "\n", link + "&", link + "&tip=1", link + "&__proto__=1", link + "&id=id", link + "&share=", link + ";a", "", "kestrel:"}
	for old, others := range map[string][]string{
		"kestrel:":            {"KESTREL:", "kestrel://", "bitcoin:"},
		addressOf(0):          {strings.ToLower(addressOf(0)), strings.ToUpper(addressOf(0)), "0x" + addressOf(0), addressOf(0)[1:], chain.ExitOf(request.To).String()},
		addressOf(1) + ".100": {strings.ToLower(addressOf(1)) + ".100", addressOf(1), addressOf(1) + ".0", addressOf(1) + ".1.5", addressOf(0) + ".1900"},
		"amount=1900":         {"", "amount=", "amount=0", "amount=019", "amount=-1", "amount=%2B1", "amount=1e3", "amount=0x10", "amount=18446744073709551615", "amount=18446744073709551616"},
		"chain=":              {"chain=0", "chain=0x"},
		"id=id":               {"", "id=a+b%26%3D%2B*~'", "id=a=b?c#d", "id=%C3%A9", "id=e%CC%81", "id=+a", "id=%ff", "id=%zz", "id=a%00b", "id=" + strings.Repeat("a", 100), "id=" + strings.Repeat("a", 101)},
		"reference=ref":       {"", "number=1001", "number=0", "number=x", "number=18446744073709551616", "number=1&reference=ref", "reference=", "reference=+%E2%82%AC+", "reference=a%00", "reference=%E2%80%AE", "reference=%EF%BB%BFa", "reference=" + strings.Repeat("a", 32), "reference=" + strings.Repeat("a", 33)},
		"made=1800000000":     {"", "made=0", "made=1", "made=1900000000", "made=1900000001"},
		"expires=1900000000":  {"", "expires=", "expires=0", "expires=4294967295", "expires=4294967296"},
	} {
		for _, other := range others {
			links = append(links, strings.Replace(link, old, other, 1))
		}
	}
	said := eachInNode(t, `(link) => (r => JSON.stringify([kestrel.orderOfRequest(r).key + kestrel.describeRequest(r), kestrel.linkOf(r)]))(kestrel.parseRequest(link, {asRead: true}))`, links)
	strictly := eachInNode(t, `(link) => kestrel.parseRequest(link).id`, links)
	for i, link := range links {
		if _, err := client.ParseRequest(link); (err == nil) != (i == 0) || (strictly[i] != "refused") != (i == 0) {
			t.Errorf("%s\nGo says %v of its checksum, and TypeScript %s", link, err, strictly[i])
		}
		r, err := client.ParseRequestAsRead(link)
		if refused := said[i] == "refused"; refused != (err != nil) {
			t.Errorf("%s\nGo says %v, and TypeScript %s", link, err, said[i])
		} else if !refused {
			got := *read[[2]string](said[i])
			if back := must.Get(client.ParseRequest(got[1])); got[0] != must.Get(r.Order()).Key+r.Words() || must.Get(back.Link()) != must.Get(r.Link()) {
				t.Errorf("%s\nTypeScript reads %q", link, got)
			}
		}
	}
}

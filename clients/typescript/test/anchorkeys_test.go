package test

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestAStolenKeyProvesNothingAfterTheHandover(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, time.Minute)
	p := site.connect(t, net, 0, net.URLs[0])
	p.MustEval(`(thief) => {
		window.thief = thief;
		window.honest = config.nodes[0];
		window.via = (nodes, more) => new kestrel.Client({...config, nodes, ...more});
		window.pay = async () => (await wallet.pay({key: wallet.newKey(), to: bob, amount: 1n}, "final")).id;
		window.statusAt = async (client, id) => (await client.receipt(id)).status;
	}`, net.Thief())
	p.want(`pay().then((id) => statusAt(via([thief]), window.before = id))`, "final")

	key := net.ReplaceAnchorKey().String()
	p.want(`pay().then((id) => { window.after = id; return client.anchorKey })`, key)
	for _, id := range []string{"before", "after"} {
		p.want(`statusAt(via([honest]), `+id+`)`, "final")
		p.givesUp(`via([thief]).receipt(`+id+`, options)`, "do not lead to")
	}

	for _, handsOver := range []bool{false, true} {
		misled := `via([thief, honest], {anchor: ["` + net.StolenMember(handsOver) + `", config.anchor]})`
		p.want(`((c) => statusAt(c, after).then(() => c.anchorKey))(`+misled+`)`, key)
	}

	net.Process(devnet.Anchor).Kill()
	p.givesUp(`via([thief, honest]).receipt(before, options)`, "key has been replaced")
	p.givesUp(`((c) => (new kestrel.Wallet(c, signer), c))(via([thief])).receipt(before, options)`, "key has been replaced")
	p.want(`statusAt(via([thief, honest], {anchorKey: "`+key+`"}), after)`, "final")
	p.givesUp(`via([thief, honest], {anchorKey: "`+key+`"}).receipt(before, options)`, "the anchor did not confirm it")
}

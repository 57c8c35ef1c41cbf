package ledger

import (
	"fmt"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// The last two items of the first stretch and the first of the second are a plain payment and two transactions.
func TestNoEntryIsChangedAddedOrLostAtTheEdgeOfAStretch(t *testing.T) {
	d := newDesk(t)
	var items []chain.Payment
	for i := range stretchItems + 2 {
		id := fmt.Sprint(i)
		if i == stretchItems-2 {
			items = append(items, chain.Order{Payer: d.bob.Signer.Public(), ID: id, Placed: d.second}.Pay(d.carol.Signer.Public(), 1, 0, d.second))
		} else {
			items = append(items, d.ann.PayMade(id, d.second, d.to(d.carol, 1)).Handle())
		}
	}
	sound, _ := build(d.State, chain.Time(1000*d.second), nil, items...)
	if sound.Len() != 3*len(items)-2 || d.Preview(must.Get(d.Execute(sound))).Root != sound.Header.LedgerRoot {
		t.Fatalf("%d entries lead to another root", sound.Len())
	}
	refuses := func(what string, body, attached []byte) {
		if _, err := d.Execute(&chain.Batch{Header: sound.Header, Body: body, Attached: attached}); err == nil {
			t.Errorf("it takes a batch with %s", what)
		}
	}
	const size, plain = chain.EntrySize, 3 * (stretchItems - 2)
	for at := (plain + 1) * size; at < (plain+7)*size; at += 5 {
		body := slices.Clone(sound.Body)
		body[at] ^= 1
		refuses(fmt.Sprint("byte ", at%size, " of entry ", at/size, " changed"), body, sound.Attached)
	}
	for _, i := range []int{0, plain, plain + 1, plain + 2, plain + 3, plain + 4, sound.Len()} {
		for _, extra := range []int{0, 1, 2} {
			refuses(fmt.Sprint("entry ", extra, " again at ", i), slices.Concat(sound.Body[:i*size], sound.Body[extra*size:][:size], sound.Body[i*size:]), sound.Attached)
		}
		if i != plain && i < sound.Len() {
			refuses(fmt.Sprint("no entry ", i), slices.Concat(sound.Body[:i*size], sound.Body[(i+1)*size:]), sound.Attached)
		}
	}
	refuses("its last entry lost", sound.Body[:len(sound.Body)-size], sound.Attached)
	refuses("a transaction too many", sound.Body[:len(sound.Body)-3*size], sound.Attached)
}

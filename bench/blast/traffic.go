package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/keys"
)

// The rate rises evenly for ramp, while the node grows its heap. Those posts are checked but not timed.
const ramp = 6 * time.Second

// traffic is what is posted, and what the ledger must make of it.
type traffic struct {
	rate, perPost, senders int
	lasts                  time.Duration
	orders                 bool

	chainID   chain.Hash
	bodies    [][]byte
	addresses []chain.Key
	want      []chain.Account
}

// A transfer is a payment between test wallets, by their numbers.
type transfer struct{ from, to, nonce, amount uint32 }

func (t *traffic) sign(manifest *testnet.Manifest, status api.Status) error {
	count := int((ramp/2 + t.lasts).Seconds() * float64(t.rate))
	if t.perPost < 1 || t.perPost > min(t.rate, api.MaxBulkPayments) || t.lasts < time.Second || t.senders < 0 || t.senders > manifest.Wallets {
		return fmt.Errorf("a run needs a second, a post 1 to %d of its payments, and at most %d wallets can send", api.MaxBulkPayments, manifest.Wallets)
	}
	t.chainID, t.addresses = status.ChainID, make([]chain.Key, manifest.Wallets)
	cores.Split(len(t.addresses), func(from, to int) { keys.TestAddresses(manifest.Family, from, t.addresses[from:to]) })
	t.bodies = make([][]byte, count/t.perPost)
	transfers := t.draw(manifest.Balance, status.Fee)
	signer, now := keys.NewTestSigner(manifest.Family, rand.Uint64()), uint64(time.Now().Unix())
	cores.Split(len(transfers), func(from, to int) {
		for post := from / t.perPost; post < to/t.perPost; post++ {
			t.bodies[post] = t.body(signer, now+uint64(post*t.perPost/t.rate), post*t.perPost, transfers[post*t.perPost:][:t.perPost])
		}
	})
	return nil
}

// due returns when a post is to be sent.
func (t *traffic) due(post int) time.Duration {
	atFullRate := float64((post+1)*t.perPost) / float64(t.rate) * float64(time.Second)
	if atFullRate < float64(ramp/2) {
		return time.Duration(math.Sqrt(2 * atFullRate * float64(ramp)))
	}
	return ramp/2 + time.Duration(atFullRate)
}

// draw has a hundredth of the senders make a fifth of the payments.
func (t *traffic) draw(balance, fee uint64) []transfer {
	t.want = make([]chain.Account, len(t.addresses))
	for i := range t.want {
		t.want[i].Balance = balance
	}
	transfers := make([]transfer, len(t.bodies)*t.perPost)
	for i := range transfers {
		senders := cmp.Or(t.senders, len(t.want))
		if i%5 == 0 {
			senders = senders/100 + 1
		}
		from, to, amount := rand.IntN(senders), rand.IntN(len(t.want)), 1+rand.Uint64N(100)
		transfers[i] = transfer{uint32(from), uint32(to), uint32(t.want[from].Nonce), uint32(amount)}
		t.want[from].Nonce++
		t.want[from].Balance -= amount + fee
		t.want[to].Balance += amount
	}
	return transfers
}

func (t *traffic) body(signer *keys.TestSigner, now uint64, first int, transfers []transfer) []byte {
	count := len(transfers)
	payments, ids, claims, signers := make([]chain.Payment, count), make([]chain.Hash, count), make([]chain.Claim, count), make([]keys.TestOrder, count)
	for i, each := range transfers {
		from, to, amount := t.addresses[each.from], t.addresses[each.to], uint64(each.amount)
		payments[i] = chain.Payment{From: from, To: to, Amount: amount, Nonce: uint64(each.nonce), Expires: now + uint64(chain.OrderLife.Seconds())}
		if t.orders {
			payments[i] = chain.Order{Payer: from, ID: strconv.Itoa(first + i), Placed: now}.Pay(to, amount, 0, now)
		}
		signers[i] = keys.TestOrder{Wallet: each.from, Serial: uint32(first + i)}
	}
	chain.PaymentIDs(t.chainID, payments, ids)
	for i := range claims {
		claims[i] = chain.Claim{Key: payments[i].From, Digest: ids[i]}
	}
	signer.Sign(claims, signers)
	body := make([]byte, 0, count*chain.PaymentSize)
	for i := range payments {
		payments[i].Signature = claims[i].Signature
		body = payments[i].Append(body)
	}
	return body
}

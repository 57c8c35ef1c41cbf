//go:build faults

package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/keys"
)

// The client lists one node, so no other keeps the span.
func TestOpenTheOnlyNodeWithASpanCanHideADeposit(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	bob, payer := keys.Generate().Public(), net.Client().Wallet(devnettest.Wallet(0))
	for _, amount := range []uint64{5000, 7} {
		must.Get(payer.Pay(net.Context, client.Order{To: bob, Amount: amount}, client.Final))
	}
	liar := through(t, net.URLs[0], func(path string, body []byte) []byte {
		var page api.AccountHistory
		if !strings.HasSuffix(path, "/payments") || json.Unmarshal(body, &page) != nil {
			return body
		}
		page.Payments = slices.DeleteFunc(page.Payments, func(row api.AccountPayment) bool { return row.Payment.Amount == 5000 })
		return must.Get(json.Marshal(page))
	})
	ctx, cancel := context.WithTimeout(net.Context, 10*time.Second)
	defer cancel()
	var wrong error
	if s, err := net.Client(liar).Statement(ctx, bob, 0, math.MaxInt64); err == nil && s.Opening != 0 {
		wrong = fmt.Errorf("a new account's statement opens at %d, and has %d of 2 lines", s.Opening, len(s.Lines))
	}
	openbug.Racy(t, wrong)
}

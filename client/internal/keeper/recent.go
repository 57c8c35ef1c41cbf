package keeper

import (
	"context"
	"fmt"
	"net/url"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client/internal/nodes"
)

// recentPages keeps a busy key's history from costing each payroll more than a few megabytes.
const recentPages = 10

// RecentlyPaid returns a node's word of the payer's last 10,000 payments, as far as they have paid and pass a test. They need not be anchored.
// The list is not whole if the node has pruned some of so many payments, or has yet to see them.
func (k *Keeper) RecentlyPaid(ctx context.Context, node string, known nodes.Floor, sent uint64, test func(api.AccountPayment) bool) (found []api.AccountPayment, whole bool, err error) {
	values := url.Values{"sent": {"true"}, "status": {"committed"}, "order": {"newest"}, "limit": {fmt.Sprint(api.MaxPayments)}, "version": {fmt.Sprint(api.HistoryVersion)}}
	for range recentPages {
		var page api.AccountHistory
		covers, err := k.nodes.Ask(ctx, node+"/v1/accounts/"+k.payer.String()+"/payments?"+values.Encode(), 0, nil, &page)
		if err == nil {
			err = known.Check(covers)
		}
		if err != nil {
			return nil, false, nodes.Plain(err)
		}
		sent -= min(sent, uint64(len(page.Payments)))
		found = append(found, slices.DeleteFunc(page.Payments, func(p api.AccountPayment) bool {
			return p.Payment.From != k.payer || !p.Receipt.Status.Paid() || !test(p)
		})...)
		if values.Set("cursor", page.Next); !page.More {
			return found, sent == 0, nil
		}
	}
	return found, true, nil
}

package httpapi

import (
	"cmp"
	"slices"
	"strconv"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

const noncesListed = 256

// getUnanchored lets a wallet see what another with its key has sent, and that may yet pay.
func (rd *reader) getUnanchored(c *call) error {
	var sender chain.Key
	if err := c.address(&sender); err != nil {
		return err
	}
	from, err := strconv.ParseUint(cmp.Or(c.query("from"), "0"), 10, 64)
	if err != nil {
		return api.Refuse(api.CodeBadRequest, "from must be a nonce, not %.40q", c.query("from"))
	}
	return rd.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			// Payments move from the pool into blocks, so none can slip between these two looks.
			owed, waiting := rd.Pool.Replaying(), rd.Pool.Waiting(sender, from, noncesListed)
			list, err := rd.History.Unanchored(sender, from, noncesListed)
			if list.Resetting = list.Resetting || owed; len(waiting) >= noncesListed {
				after := waiting[len(waiting)-1].Nonce + 1
				list.Next = new(min(after, *cmp.Or(list.Next, &after)))
			}
			list.Payments = slices.DeleteFunc(append(append([]chain.Payment{}, list.Payments...), waiting...), func(p chain.Payment) bool {
				return list.Next != nil && p.Nonce >= *list.Next
			})
			return list, about("nonce", from, err)
		})
	})
}

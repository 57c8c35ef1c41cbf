package sim

import "harbor.example/kestrel/api"

const checkPostings = "postings give every balance"

// checkPostings holds what the feed would say of a batch to what the model's own rules have made of it.
func (m *model) checkPostings(state *batchState) {
	if state.body.Len() == 0 {
		return
	}
	postings, err := api.AppendPostings(nil, m.w.chainID, &state.header, state.charged, 0, state.body.Body)
	if err != nil {
		m.w.fail(checkPostings, "%v", err)
	}
	gains := api.Balances{}
	for i := range postings {
		gains.Add(&postings[i])
	}
	for address, account := range state.accounts {
		if gain := account.Balance - state.parent.accounts[address].Balance; gain != gains[address] {
			m.w.fail(checkPostings, "%s gains %d in batch %d, and %d by its postings", address, int64(gain), state.header.Seq, int64(gains[address]))
		}
	}
}

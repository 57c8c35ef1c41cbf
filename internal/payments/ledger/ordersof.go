package ledger

import "harbor.example/kestrel/chain"

// OrdersOf returns a payer's orders after a batch, at a small part of the cost of proving them. The view
// lacks its Second, which only the batch's header has. It is nil if the payer has no account.
func (s *State) OrdersOf(payer chain.Key) (*chain.OrderView, chain.BatchRef) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.standIn != nil {
		return s.standIn.OrdersOf(payer)
	}
	index, table := s.find(&payer), s.orders
	if index == absent {
		return nil, s.at
	}
	view := chain.OrderView{Payer: payer, Account: s.accounts.run(make([]chain.Account, 1), index)[0], Floor: table.Floor()}
	return view.Over(func(keys chain.OrderRange, since uint64) ([]chain.OrderRecord, error) {
		return table.recordsOf(uint32(index), keys, since)
	}), s.at
}

// forgot reports that the table may have let go of records from a second on.
func (t *OrderTable) forgot(since uint64) bool { return t.before.Records > 0 && t.before.Last >= since }

func (t *OrderTable) recordsOf(account uint32, keys chain.OrderRange, since uint64) (records []chain.OrderRecord, err error) {
	if t == nil { // the account has only lasting orders
		return nil, nil
	} else if t.forgot(since) {
		return nil, ErrForgotten
	}
	first, last := chain.PackKey(account, keys.First), chain.PackKey(account, keys.Last)
	hash := hashKey(first)
	for _, s := range t.spans {
		if s.Last < since || (first == last && filterBits(hash)&^*s.filter.word(hash) != 0) {
			continue
		}
		for _, packed := range s.records[s.search(first):] {
			if last.Less(packed.Bare()) {
				break
			}
			if record := packed.Unpack(s.Start); record.Meets(since) {
				records = append(records, record)
			}
		}
	}
	return records, nil
}

package service

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

// Each look-up in this file must follow Fresh.

// Registration returns a nil record for one that only View.OldRegistration can find.
func (d *Desk) Registration(seq uint64) (*remote.Record, error) {
	if err := d.mustSign(); err != nil {
		return nil, err
	}
	log := d.authority.Log()
	switch posted := log.Registrations(); {
	case seq >= posted:
		return nil, api.Refuse(api.CodeNotFound, "there is no registration %d: %d are posted, numbered from 0", seq, posted)
	case seq < log.FirstCursor():
		return nil, nil
	}
	return &remote.Record{Posted: place(log, seq), Registration: log.Registration(seq), Copied: seq < d.copied()}, nil
}

// Key returns all that the log shows of a key.
func (d *Desk) Key(key chain.Key) (record remote.KeyRecord, err error) {
	if err := d.mustSign(); err != nil {
		return record, err
	}
	if record.Standing, err = d.authority.Stakes.Standing(key); err == nil {
		record.Known, err = d.authority.Stakes.Knows(key)
	}
	if err != nil {
		return record, api.Refuse(api.CodeInternal, "%v", err)
	}
	log := d.authority.Log()
	record.Removed, record.Grant = log.Removed(key), d.grantOf(key)
	if log.HasStake(key) {
		record.Address = new(log.AddressOf(key))
	}
	for seq := log.Registrations(); seq > log.Checkpoint().Cursor && record.Known && record.Pending == nil; seq-- {
		if log.Registration(seq-1).Key == key {
			record.Pending = new(seq - 1)
		}
	}
	return record, nil
}

// Candidates returns the coming set and the first key outside it.
func (d *Desk) Candidates() (all []remote.Candidate, err error) {
	if err := d.mustTakeToken(); err != nil {
		return nil, err
	}
	readers, log := &d.turn.readers, d.authority.Log()
	suspended := log.Suspended()
	for i, v := range log.Candidates() {
		c := remote.Candidate{Key: v.Key, Stake: v.Stake, Seated: i < log.SeatsAt(log.Registrations()), Listing: suspended.Listing(v.Key)}
		if readers.isUp(v.Key) {
			c.Up, c.Able = true, readers.last[v.Key].able
		} else if left := readers.voteLeft(v.Key); left > 0 {
			c.Up, c.VoteLapses = true, left.Milliseconds()
		} else if d.turn.inherited && d.clock.since(d.turn.began) < authority.RollCallTime {
			return nil, retrySoon("the anchor's new leader has yet to hear which validators are up")
		}
		all = append(all, c)
	}
	return all, nil
}

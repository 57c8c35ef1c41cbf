package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

func describe(log *anchor.Log, now chain.Time) remote.Status {
	block := log.Checkpoint()
	return remote.Status{
		ChainID: log.ChainID(), Time: now, Entries: log.Len(),
		Epoch: log.Epoch().Number, EpochEnds: log.Epoch().Ends, Fork: log.Fork(),
		Checkpoint:    remote.Checkpoint{Fork: block.Fork, Height: block.Height, Hash: block.Hash()},
		Registrations: remote.Counts{Posted: log.Registrations(), Anchored: block.Cursor, Overdue: log.Required() - block.Cursor},
		NextDeadline:  log.NextDeadline(), Standstill: log.Standstill(), Closed: log.Closed(),
	}
}

func place(log *anchor.Log, seq uint64) remote.Posted {
	return remote.Posted{Seq: seq, DueEpoch: log.DueEpoch(seq), Deadline: log.Deadline(seq), Anchored: seq < log.Checkpoint().Cursor}
}

package checker

import (
	"errors"
	"fmt"
	"maps"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	forgeryFile = "forgery"
	forgeryStep = "keep this home as evidence and tell the chain's other operators; this node will not start while it has the file data/chain/" +
		forgeryFile + ", which you should delete only if a follower on another machine accepts that batch"
)

func (c *Checker) noteIfForged(ref chain.BatchRef, cause error) {
	if errors.Is(cause, ledger.ErrForged) {
		maps.DeleteFunc(c.forged, func(_ chain.Hash, seq uint64) bool { return seq <= c.cfg.Chain.Final().Tip.Seq })
		c.forged[ref.ID] = ref.Seq
	}
}

// StopIfForged takes an invalid batch that is anchored. If a signature was its fault, the next start would hasten past it.
func (c *Checker) StopIfForged(ref chain.BatchRef) {
	if _, forged := c.forged[ref.ID]; forged {
		c.stopForGood(ref, ledger.ErrForged)
	}
}

// stopForGood writes on the loop, so that the node does nothing more meanwhile.
func (c *Checker) stopForGood(ref chain.BatchRef, cause error) {
	verdict := fmt.Errorf("batch %s is anchored but invalid, so a quorum is faulty: %w", ref.ID, cause)
	unsaved := disk.Replace(c.cfg.Dir, forgeryFile, disk.Bytes([]byte(verdict.Error())))
	c.cfg.Jobs.Fail(errors.Join(fmt.Errorf("%w; %s", verdict, forgeryStep), unsaved))
}

func (c *Checker) recallForgery() error {
	verdict, err := disk.ReadAll(c.cfg.Dir, forgeryFile)
	return errors.Join(fmt.Errorf("an earlier run found that %s; %s", verdict, forgeryStep), err)
}

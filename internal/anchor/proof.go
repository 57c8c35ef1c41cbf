package anchor

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
)

// MaxProof is the most blocks that one proof may hold.
const MaxProof = 128

// ErrWrongFork refuses a proof that is not of the required fork, as a normal
// proof is once it has missed a deadline.
var ErrWrongFork = errors.New("proof is not of the required fork")

// ErrSkipsBlocks refuses a proof that builds on one which the anchor does not have, as after a change of leader.
var ErrSkipsBlocks = errors.New("the blocks before it must come first")

// A Proof is a run of blocks whose links and signatures a Checker has checked.
// Whether it came in time is for Advance to say.
type Proof struct {
	blocks []chain.Header
	// above is the checker's checkpoint. It skipped the blocks up to there.
	above chain.Height
}

// A Checker does the slow part of proving against a frozen copy of the log, so
// it can run beside the log's writer.
type Checker struct {
	log      *Log
	verifier chain.Verifier
}

// Checker returns one for the log as it is now.
func (l *Log) Checker(v chain.Verifier) *Checker { return &Checker{log: l.Frozen(), verifier: v} }

// Advance returns the checkpoint that a checked proof gives, or nil if all its
// blocks are anchored. It fails if a deadline has passed since the check.
func (l *Log) Advance(proof Proof) (*chain.Header, error) {
	if len(proof.blocks) == 0 {
		return nil, errors.New("proof was not checked")
	}
	fresh, err := l.unanchored(proof.blocks)
	if err != nil || len(fresh) == 0 {
		return nil, err
	}
	if fresh[0].Height <= proof.above {
		return nil, fmt.Errorf("the proof of block %d was forgotten while this one was checked: %w", proof.above, ErrSkipsBlocks)
	}
	return new(fresh[len(fresh)-1]), nil
}

// Check checks a run of commit certificates, from the checkpoint on. Only one that carries orphans needs custodians.
func (c *Checker) Check(run []chain.Certificate, custodians ...Custodian) (Proof, error) {
	if len(run) == 0 || len(run) > MaxProof {
		return Proof{}, fmt.Errorf("proof has %d blocks, and must have 1 to %d", len(run), MaxProof)
	}
	blocks := make([]chain.Header, len(run))
	for i := range run {
		blocks[i] = run[i].Header
		if i > 0 {
			if err := checkLink(blocks[i-1], blocks[i]); err != nil {
				return Proof{}, err
			}
		}
	}
	fresh, err := c.log.unanchored(blocks)
	if err != nil {
		return Proof{}, err
	}
	if len(fresh) == 0 {
		err = c.checkAnchored(run[len(run)-1:])
	} else if err = c.log.checkBlocks(fresh); err == nil {
		err = c.checkSigned(run[len(run)-len(fresh):], custodians)
	}
	if err != nil {
		return Proof{}, err
	}
	return Proof{blocks, c.log.Checkpoint().Height}, nil
}

func checkLink(before, block chain.Header) error {
	switch {
	case block.Fork != before.Fork:
		return fmt.Errorf("proof mixes forks %d and %d", before.Fork, block.Fork)
	case block.Height != before.Height+1 || block.Height == 0 || block.Parent != before.Hash():
		return fmt.Errorf("block %d does not follow block %d", block.Height, before.Height)
	}
	return nil
}

// checkAnchored tests the last block of a run that the checkpoint has passed.
// The log keeps only checkpoints; a block between two of them is on the
// anchored chain if it committed on that chain's fork.
func (c *Checker) checkAnchored(last []chain.Certificate) error {
	block := last[0].Header
	if block == c.log.covering(block.Height) {
		return nil
	}
	if block.SetCursor > c.log.Registrations() {
		return ErrUnseen
	}
	return c.checkQuorums(last)
}

func (c *Checker) checkSigned(fresh []chain.Certificate, custodians []Custodian) error {
	if err := c.checkQuorums(fresh); err != nil {
		return err
	}
	return c.checkCustody(fresh, custodians)
}

func (c *Checker) checkQuorums(run []chain.Certificate) error {
	var claims []chain.Claim
	ends := make([]int, len(run))
	for i := range run {
		cert := &run[i]
		if cert.Step != chain.Precommit {
			return fmt.Errorf("block %d: certificate is for %s, not precommit", cert.Header.Height, cert.Step)
		}
		more, err := cert.Claims(c.log.chainID, c.log.SetAt(cert.Header.SetCursor))
		if err != nil {
			return fmt.Errorf("block %d: %w", cert.Header.Height, err)
		}
		claims = append(claims, more...)
		ends[i] = len(claims)
	}
	if forged := c.verifier.Forged(claims); len(forged) > 0 {
		i, _ := slices.BinarySearch(ends, forged[0]+1)
		return fmt.Errorf("block %d: signature of validator %s is bad", run[i].Header.Height, claims[forged[0]].Key)
	}
	return nil
}

// covering returns the first checkpoint at or above an anchored height.
func (l *Log) covering(height chain.Height) chain.Header {
	if i, _ := l.AnchoredAt(height); i < len(l.anchored) {
		return l.anchored[i]
	}
	return l.assumed[slices.IndexFunc(l.assumed, func(block chain.Header) bool { return block.Height >= height })]
}

// Covers reports that a committed block is a checkpoint, or lies below one of its own fork and so is final too.
func (l *Log) Covers(block chain.Header) bool {
	if block.Height > l.Checkpoint().Height {
		return false
	}
	above := l.covering(block.Height)
	return above == block || (above.Height > block.Height && above.Fork == block.Fork)
}

// unanchored returns the part of a linked run that lies past the checkpoint.
// It holds the only rules whose answer can change while a proof is checked.
func (l *Log) unanchored(blocks []chain.Header) ([]chain.Header, error) {
	checkpoint, first, last := l.Checkpoint(), blocks[0], blocks[len(blocks)-1]
	if last.Height < l.anchored[0].Height {
		return nil, fmt.Errorf("height %d was anchored long ago, and %w", last.Height, ErrSummarized)
	}
	if last.Height <= checkpoint.Height {
		switch anchored := l.covering(last.Height); {
		case last.Fork != anchored.Fork:
			return nil, fmt.Errorf("%w: height %d is anchored on fork %d, not %d", ErrWrongFork, last.Height, anchored.Fork, last.Fork)
		case last.Height == anchored.Height && last != anchored:
			return nil, fmt.Errorf("another block is anchored at height %d", last.Height)
		}
		return nil, nil
	}
	if l.Closing() != nil {
		return nil, ErrClosed
	}
	if first.Fork != l.Fork() {
		return nil, fmt.Errorf("%w: it is of fork %d, and the anchor requires fork %d", ErrWrongFork, first.Fork, l.Fork())
	}
	if first.Height > checkpoint.Height+1 {
		return nil, fmt.Errorf("proof starts at height %d, but the checkpoint is at %d: %w", first.Height, checkpoint.Height, ErrSkipsBlocks)
	}
	fresh := blocks[checkpoint.Height+1-first.Height:]
	if fresh[0].Parent != checkpoint.Hash() {
		return nil, fmt.Errorf("block %d does not build on the checkpoint %s", fresh[0].Height, checkpoint.Hash())
	}
	return fresh, nil
}

// checkBlocks checks the blocks that follow the checkpoint. None can leave out
// an overdue registration: the checkpoint or else the fork block includes them
// all, and the cursor never falls.
func (l *Log) checkBlocks(blocks []chain.Header) error {
	parent := l.Checkpoint()
	for _, block := range blocks {
		var err error
		if parent.Fork < l.Fork() {
			err = l.checkForkBlock(block)
		} else {
			err = l.CheckChild(parent, block)
		}
		if err != nil {
			return fmt.Errorf("block %d: %w", block.Height, err)
		}
		parent = block
	}
	return nil
}

func (l *Log) checkForkBlock(block chain.Header) error {
	switch want := l.terms(l.Fork()).Block; {
	case block.Cursor != want.Cursor:
		return fmt.Errorf("fork block includes %d registrations, not the %d that are overdue", block.Cursor, want.Cursor)
	case block.SetCursor != want.SetCursor || block.SetHash != want.SetHash:
		return errors.New("fork block does not name the new validator set")
	case block != want:
		return fmt.Errorf("fork %d must start with the fork block %s", l.Fork(), want.Hash())
	}
	return nil
}

package checker

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/replica/jobs"
)

const (
	markFile = "unchecked"
	// markStride is how many checked batches the mark may trail by, so that it costs few syncs. A start checks those again.
	markStride = 256
)

// A mark is the number of a batch, on disk, from which the stored ones may be unchecked. One sync thus covers a whole spell of haste.
type mark struct {
	// from is 0 if no batch may be. It allows no more than the disk does, also during a write.
	from uint64
	// allowed is the newest batch that may have been hastened.
	allowed uint64
	writing bool
	// retryAt is the published height from which a full disk is tried again.
	retryAt chain.Height
}

func encodeMark(from uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, from), ^from)
}

// Resume takes up the checks that the last process owed, given the stored batches by rising number. It fails if one has found a forgery.
func (c *Checker) Resume(stored func() []chain.BatchHeader) error {
	names, err := c.cfg.Dir.List()
	switch {
	case err != nil:
		return err
	case slices.Contains(names, forgeryFile):
		return c.recallForgery()
	case !slices.Contains(names, markFile):
		return nil
	}
	data, err := disk.ReadAll(c.cfg.Dir, markFile)
	switch {
	case err != nil && !disk.IsUnreadable(err):
		return err
	case len(data) >= 8 && bytes.Equal(data, encodeMark(binary.BigEndian.Uint64(data))):
		c.mark.from = binary.BigEndian.Uint64(data)
	default:
		c.cfg.Log.Warn("found damage in the note of unchecked batches, so this node checks all that it has again")
		c.mark.from = 1
	}
	if c.mark.from == 0 {
		return nil
	}
	for _, header := range stored() {
		if header.Seq >= c.mark.from && header.Count > 0 {
			c.owed.batches = append(c.owed.batches, header.Ref())
		}
	}
	return nil
}

// MayOwe reports that the mark covers a batch, which may therefore be stored unchecked. If not, it has the mark written.
func (c *Checker) MayOwe(seq uint64) bool {
	m := &c.mark
	if m.from == 0 || seq < m.from {
		c.writeMark(min(seq, c.firstInDoubt()))
		return false
	}
	m.allowed = max(m.allowed, seq)
	return true
}

// firstInDoubt counts the batches that are on their way to the store, since they may not be owed yet.
func (c *Checker) firstInDoubt() uint64 {
	first := uint64(math.MaxUint64)
	if len(c.owed.batches) > 0 {
		first = c.owed.batches[0].Seq
	}
	return min(first, c.cfg.Chain.Published().Tip.Seq+1)
}

// advanceMark follows the checks, and lifts the mark once the haste is well past.
func (c *Checker) advanceMark() {
	m := &c.mark
	switch first := c.firstInDoubt(); {
	case m.from == 0 || m.writing || first < m.from+markStride:
	case len(c.owed.batches) == 0 && first > m.allowed+markStride/2:
		m.from = 0
		c.writeMark(0)
	default:
		m.from = first
		c.writeMark(first)
	}
}

func (c *Checker) writeMark(from uint64) {
	m, height := &c.mark, c.cfg.Chain.Published().Height
	if m.writing || height < m.retryAt {
		return
	}
	m.writing = true
	var failure error
	c.cfg.Jobs.Run(jobs.Durable, "note which batches are unchecked", func() error {
		failure = disk.Replace(c.cfg.Dir, markFile, disk.Bytes(encodeMark(from)))
		return disk.UnlessFull(failure)
	}, func() {
		m.writing = false
		if failure == nil {
			m.from = from
		} else {
			m.retryAt = height + 1
		}
	})
}

//go:build faults

package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// playGathered takes a large set through a reset, and bounds the messages that a block costs each node.
func playGathered(t *testing.T, validators, messagesABlock int) {
	shape := func(p *plan) {
		p.validators, p.maxValidators, p.latency, p.paymentGap = validators, validators, 70*time.Millisecond, time.Second
		p.epoch = 4 * time.Second
	}
	once(t, 0, shape, func(w *world) {
		release := w.holdProofs()
		w.expect(w.nudgeStake(), "the anchor refused a registration")
		w.commitBlocks(2)
		const blocks = 3
		messages, began := 0, w.now
		stop := w.drop(func(*node, *node, *wire.Message) bool {
			messages++
			return false
		})
		w.commitBlocks(blocks)
		stop()
		each := messages / blocks / validators
		w.expect(w.now.Sub(began) < (blocks*1000+300)*time.Millisecond, "%d blocks took %s", blocks, w.now.Sub(began))
		w.expect(each <= messagesABlock, "a block cost each node %d messages", each)
		w.awaitReset()
		release()
		began = w.now
		w.within(2500*time.Millisecond, "a fresh batch", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
		t.Logf("%d messages a block from each node; a fresh batch %s after the deadline", each, w.now.Sub(began))
		w.expectNoneRevoked()
	})
}

// Sent straight, votes alone would cost each node twice the set's size in messages.
func TestThreeHundredValidatorsGatherTheirVotes(t *testing.T) {
	t.Parallel()
	playGathered(t, 300, 300)
}

func TestAThousandValidatorsKeepABlockASecondThroughAReset(t *testing.T) {
	playGathered(t, 1000, 300)
}

//go:build faults

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

// The quorum needs a node with a signer. While the anchor is out of reach the node reboots, and 4 s later its signer.
func TestOpenASecondRebootBeforeTheFirstIsListedCostsAReset(t *testing.T) {
	t.Parallel()
	costsAReset := func(signerToo bool) error {
		return firstMiss(t, 2, "", func(p *plan) { p.epoch, p.signers = 10*time.Minute, true }, func(w *world) error {
			w.commitBlocks(3)
			n := w.nodes[0]
			w.nodes[3].kill()
			w.commitBlocks(3)
			heal := cutFromAnchor(n)
			n.cutPower()
			n.start()
			if w.runFor(4 * time.Second); signerToo {
				n.signer.cutPower()
				w.runFor(4 * time.Second)
			}
			heal()
			if w.finalizePayment(time.Minute); w.model.fork() > 0 {
				return errors.New("the chain needed a reset")
			}
			return nil
		})
	}
	if err := costsAReset(false); err != nil {
		t.Fatalf("after one reboot: %v", err)
	}
	openbug.Expect(t, costsAReset(true))
}

// As in TestAFollowerLeavesASetThatHidesItsReset, but the follower can't reach the anchor either.
func TestOpenAFollowerWithNoAnchorGoesOnWithAReplacedSet(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, firstMiss(t, 1, "", withFollowers(5), func(w *world) error {
		old, joiners, follower := w.nodes[:4], w.nodes[4:8], w.nodes[8]
		w.cut(joiners, false, true)
		w.runFor(commitLimit)
		each(append(slices.Clone(old), follower), func(n *node) { cutFromAnchor(n) })
		w.drop(func(from, _ *node, m *wire.Message) bool { return len(m.Entries) > 0 && slices.Contains(joiners, from) })
		w.replaceSet()
		w.awaitReset()
		if w.runFor(30 * time.Second); serves(follower) && statusOf(follower).Fork == 0 {
			return fmt.Errorf("30 s after the reset it serves height %d of the old fork", statusOf(follower).Height)
		}
		return nil
	}))
}

func TestOpenALoneValidatorCannotPassADamagedBatch(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, firstMiss(t, 1, "", func(p *plan) { noWallets(p); loneValidator(p) }, func(w *world) error {
		w.wallets.stopped = true
		w.commitBlocks(2)
		n, paid := w.nodes[0], w.payOneByOne(0, 4)
		w.awaitLevel(n, commitLimit)
		n.kill()
		spoil(n, paid[1])
		n.start()
		if !w.runUntil(time.Minute, func() bool { return n.running() && n.process.history.Chain().Ready }) {
			return errors.New("it never serves again")
		}
		return nil
	}))
}

func TestOpenAMemberCannotStartOnABadBitThatItsGroupCouldMend(t *testing.T) {
	t.Parallel()
	wrong := firstMiss(t, 1, "unexpected error", func(p *plan) { p.anchors, p.anchorLatency = 3, 10*time.Millisecond }, func(w *world) error {
		w.demandWholeGroup()
		w.commitBlocks(10)
		m := w.group.members[0]
		m.kill()
		const newest = "anchor-000001.log"
		data := must.Get(disk.ReadAll(m.disks.log, newest))
		data[len(data)/2] ^= 1
		w.must(disk.Replace(m.disks.log, newest, disk.Bytes(data)))
		m.start()
		w.demandWholeGroup()
		return nil
	})
	if wrong != nil && !strings.Contains(wrong.Error(), "is damaged") {
		t.Fatal(wrong)
	}
	openbug.Expect(t, wrong)
}

//go:build faults

package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
)

// The node has no signer, the quorum needs it, and a liar waits for its second vote.
func TestOpenASnapshotWithItsMemoryCommitsASecondBlock(t *testing.T) {
	t.Parallel()
	openbug.Expect(t, firstMiss(t, 10, checkAgreement, withTwins(4, 1), func(w *world) error {
		w.model.outcomesOnly = true
		restored, memory := w.voteOutOfSight(nil)
		restored.become(image{restored.backup.data, restored.backup.signerDisk, memory})
		restored.start()
		w.runFor(time.Minute)
		return nil
	}))
}

package sim

import (
	"testing"
	"time"
)

func TestProversOnSlowLinksClearABacklog(t *testing.T) {
	t.Parallel()
	play(t, 4, nil, func(w *world) {
		release := w.holdProofs()
		w.commitBlocks(60)
		w.anchor.uploadTime = 250 * time.Millisecond // 20 certificates time out
		release()
		backlog := w.model.head().Height
		w.within(time.Minute, "the backlog is anchored", func() bool { return w.model.checkpoint().Height >= backlog })
	})
}

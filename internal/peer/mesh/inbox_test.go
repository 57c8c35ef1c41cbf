package mesh

import (
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

func TestOnlyMessagesForLaterWaitForTheLoopsRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Mesh{inbox: inbox{ready: make(chan struct{}, 1)}}
		l, forLater := &link{}, &wire.Message{Payments: make([]byte, 64<<10)}
		if forLater.Priority() != wire.ForLater {
			t.Fatal("the test needs a message for later blocks")
		}
		expectWake := func(what string, after time.Duration, size int, messages ...*wire.Message) {
			began, drained := time.Now(), 0
			for _, message := range messages {
				m.inbox.put(l, message, size)
			}
			<-m.Ready()
			m.Drain(func(Event) { drained++ })
			if waited := time.Since(began); waited != after || drained != len(messages) {
				t.Fatalf("%s: %d came after %s, want %d after %s", what, drained, waited, len(messages), after)
			}
		}
		expectWake("an idle loop", 0, 1, forLater)
		expectWake("a resting loop", restAfterDrain, 1, forLater, forLater)
		expectWake("behind a vote", 0, 1, forLater, numbered(1))
		expectWake("a link that must stop reading", 0, shareBytes, forLater)
		time.Sleep(2 * restAfterDrain)
		if len(m.Ready()) > 0 {
			t.Fatal("the loop was woken for nothing")
		}
	})
}

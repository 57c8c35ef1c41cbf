package client

import (
	"net/http"
	"testing"
	"time"
)

func TestMostOfTheNodesThatAnswerSetTheTime(t *testing.T) {
	tell(t, "whichever answered last", func(s story) {
		c := s.client("a", "b", "c", "d", "e")
		say := func(ahead time.Duration, nodes ...string) {
			for _, node := range nodes {
				c.clocks.note(node, &http.Response{Header: http.Header{"Date": {time.Now().Add(ahead).UTC().Format(http.TimeFormat)}}})
			}
		}
		want := func(ahead time.Duration) {
			s.Helper()
			if got := time.Until(c.now()); got != ahead {
				s.Errorf("the time is moved by %s, want %s", got, ahead)
			}
		}
		say(time.Hour, "a", "b", "c")
		say(0, "d", "e")
		want(time.Hour)
		time.Sleep(2 * readingLasts)
		say(0, "d", "e")
		want(0)
	})
}

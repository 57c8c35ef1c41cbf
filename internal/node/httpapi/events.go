package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/keys"
)

// heartbeat is how often a quiet stream gets a comment, so that both ends notice a dead link.
const heartbeat = 5 * time.Second

func (rd *reader) getEvents(c *call) error {
	failed, err := c.flag("failed")
	if err != nil {
		return err
	}
	var account *history.Party
	if c.parameters.Has("account") {
		account = &history.Party{Failed: failed}
		if err := parseParameter("account", c.query("account"), (*keys.Address)(&account.Account)); err != nil {
			return err
		}
	}
	listed, err := c.batchesListed()
	if err != nil {
		return err
	}
	hold, err := rd.streams.Take(c.client, 1)
	if err != nil {
		return err
	}
	defer hold.Release()
	lastID := cmp.Or(strings.TrimSpace(c.r.Header.Get("Last-Event-ID")), c.query("last_event_id"))
	follower, err := rd.History.Follow(lastID, account)
	opening := []byte(": connected\n\n")
	if err != nil {
		gone := api.Refuse(api.CodeGone, "can't resume after event %.60q: %v. Connect without Last-Event-ID, "+
			"and read what was missed from /v1/blocks or /v1/accounts/{address}/payments", lastID, err)
		if !c.isEventSource() {
			return gone
		}
		if follower, err = rd.History.Follow("", account); err != nil {
			return err
		}
		opening = appendRefusal(opening, "gap", gone)
	}
	c.openStream()
	if c.r.Method != http.MethodHead {
		rd.stream(c, follower, opening, listed)
	}
	return nil
}

// stream sends events until the client leaves or is too slow. It just ends on
// any failure: the client resumes, and is then told if that can't be done.
func (rd *reader) stream(c *call, follower *history.Follower, opening []byte, batchesListed int) {
	var cutsTold uint64
	var unreadyBeats int // one is allowed, since a reset makes a node unready for a moment
	beat := time.NewTicker(heartbeat)
	for unsent := opening; c.flush(unsent) == nil && c.r.Context().Err() == nil; {
		changed := rd.summary().Changed
		idle := false
		unsent = nil
		// One call may replay thousands of events, so each chunk takes a turn.
		err := rd.feeds.work(c.r.Context(), c.client, func() error {
			events, caughtUp, err := follower.Next()
			unsent, idle = appendEvents(nil, events, batchesListed), caughtUp
			return err
		})
		stuck, now := rd.isStuck(c.r.Context()), rd.summary()
		if now.Ready {
			unreadyBeats = 0
		}
		if (now.Stalled || stuck || unreadyBeats > 1) && err == nil {
			_ = c.flush(fmt.Appendf(unsent, ": %s\n\n", api.CodeNotReady)) // heartbeats would pass for a quiet chain
			return
		} else if now.CutOff && now.Cuts > cutsTold {
			// The stream stays open, since finality still comes from the anchor, and its IDs are good only here.
			cutsTold, unsent = now.Cuts, append(unsent, api.CutOffComment+"\n\n"...)
		}
		var retry <-chan time.Time
		if refusal, ok := errors.AsType[*api.Error](err); isBusy(err) || (ok && refusal.Temporary()) {
			retry = time.After(maxBusy / 16)
		} else if err != nil {
			_ = c.flush(fmt.Appendf(unsent, ": %s\n\n", rd.explain(err, "/v1/events").Code))
			return
		} else if !idle || len(unsent) > 0 {
			continue
		}
		select {
		case <-changed:
		case <-retry:
		case <-beat.C:
			unreadyBeats++
			unsent = append(unsent, ": alive\n\n"...)
		case <-rd.stopping:
			return
		case <-c.r.Context().Done():
			return
		}
	}
}

func appendEvents(buf []byte, events []history.Event, batchesListed int) []byte {
	for _, event := range events {
		if block, ok := event.Data.(api.Block); ok {
			block.Batches = newest(block.Batches, batchesListed)
			event.Data = block
		}
		data, _ := json.Marshal(event.Data) // the views hold nothing that JSON can't
		buf = fmt.Appendf(buf, "id: %s\nevent: %s\ndata: %s\n\n", event.ID, event.Name, data)
	}
	return buf
}

// flush sends part of a stream, and gives the client a fresh time limit to take it.
func (c *call) flush(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	control := http.NewResponseController(c.w)
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only if the write will
	if _, err := c.w.Write(data); err != nil {
		return err
	}
	return control.Flush()
}

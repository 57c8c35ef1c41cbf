package recorder

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// overview doesn't parse without the fields whose absence would read as "all is well".
type overview record.Poll

func (o *overview) UnmarshalJSON(text []byte) error {
	var needed struct {
		Evidence   *int
		Recovering *bool
		CutOff     *bool `json:"cut_off"`
	}
	if json.Unmarshal(text, &needed) == nil && (needed.Evidence == nil || needed.Recovering == nil || needed.CutOff == nil) {
		return errors.New("a field is missing")
	}
	// The overview's node is a key, and a poll's is a number.
	return json.Unmarshal(text, &struct {
		*record.Poll
		Node spec.Hash
	}{Poll: (*record.Poll)(o)})
}

func (r *Recorder) poll(ctx context.Context, node int) {
	var answer overview
	call, err := r.ask(ctx, node, "/v1/overview", nil, &answer)
	if ctx.Err() != nil {
		return
	}
	poll := record.Poll(answer)
	poll.Call, poll.Up = call, err == nil
	if poll.Evidence > r.LastPoll(node).Evidence {
		r.askEvidence(ctx, node)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.polls[node] = poll
	r.record.Polls = append(r.record.Polls, poll)
}

// eventFollower reads a node's events, and one wallet's receipts among them, until the stream ends.
func (r *Recorder) eventFollower(ctx context.Context, node int) func() {
	var lastID string
	url := fmt.Sprintf("%s/v1/events?account=%v", r.Net.Nodes[node].API, r.wallets[1+node%(len(r.wallets)-1)].Key())
	return func() {
		if r.Lies(node) {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// A machine that loses power doesn't close its connections.
		const silence = 6 * time.Second
		watchdog := time.AfterFunc(silence, cancel)
		defer watchdog.Stop()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return
		}
		if lastID != "" {
			request.Header.Set("Last-Event-ID", lastID)
		}
		stream := record.Stream{Call: record.Call{Node: node}, Resumed: lastID != ""}
		response, err := client.Do(request)
		if err != nil {
			return
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusGone {
			lastID = ""
		}
		if response.StatusCode != http.StatusOK {
			return
		}
		stream.Asked = record.Now()
		lines := bufio.NewScanner(response.Body)
		lines.Buffer(nil, 16<<20)
		event := map[string]string{}
		for lines.Scan() {
			watchdog.Reset(silence)
			if lines.Text() == ": "+record.CutOffCode {
				stream.CutOffs = append(stream.CutOffs, record.Now())
			} else if field, value, _ := strings.Cut(lines.Text(), ": "); lines.Text() != "" {
				event[field] = value
			} else if event["event"] != "" {
				r.addEvent(ctx, node, event["event"], []byte(event["data"]))
				lastID, event = event["id"], map[string]string{}
			}
		}
		stream.Answered = record.Now()
		add(r, &r.record.Streams, stream)
	}
}

func (r *Recorder) addEvent(ctx context.Context, node int, kind string, data []byte) {
	call := record.Call{Node: node, Answered: record.Now()}
	block, reset, receipt := record.Block{Call: call}, record.Reset{Call: call}, record.Receipt{Call: call}
	var err error
	switch kind {
	case "block":
		err = json.Unmarshal(data, &block)
		_ = r.addBlock(ctx, block) // another node's event, or the survey, tries again
	case "final":
		err = json.Unmarshal(data, &block)
		add(r, &r.record.Finals, block)
	case "reset":
		err = json.Unmarshal(data, &reset)
		add(r, &r.record.Resets, reset)
	case "payment":
		err = json.Unmarshal(data, &receipt)
		add(r, &r.record.Receipts, receipt)
	}
	if err != nil {
		r.Surprise("node %d sent a %s event that doesn't parse: %v", node, kind, err)
	}
}

// addBlock also fetches the block's batches at once, since a reset or a wipe may take them away.
func (r *Recorder) addBlock(ctx context.Context, block record.Block) (err error) {
	add(r, &r.record.Blocks, block)
	for _, id := range block.Batches {
		err = cmp.Or(r.fetchBatch(ctx, block.Node, id), err)
	}
	return err
}

func (r *Recorder) hasBatch(id spec.Hash) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.batches[id]
}

func (r *Recorder) fetchBatch(ctx context.Context, node int, id spec.Hash) error {
	if r.hasBatch(id) {
		return nil
	}
	var batch spec.Batch
	if _, err := r.ask(ctx, node, "/v1/batches/"+id.String(), nil, &batch); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.batches[id] {
		r.batches[id] = true
		r.record.Batches = append(r.record.Batches, batch)
		r.till.sawInBlock(batch)
	}
	return nil
}

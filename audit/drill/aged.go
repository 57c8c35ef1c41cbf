package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
	"harbor.example/audit/spec"
)

// AgeAnchor has an anchor sign a summary, which no short run is old enough for. It signs an old log with the anchor's
// key, hands that to an empty anchor as validators would, and asks again after a restart. The cluster must be closed.
func (c *Cluster) AgeAnchor(ctx context.Context) (*record.Aged, error) {
	r := &recorder.Recorder{Net: c.Net}
	log, err := c.newLog(time.Now().Add(-3 * time.Hour))
	if err != nil {
		return nil, err
	}
	log.age()
	aged := &record.Aged{Given: log.entries}
	anchor, err := c.anchorWith(ctx, "aged", log.entries)
	if err != nil {
		return nil, err
	}
	ask := func() error {
		if err := r.CallAnchor(ctx, "GET", "/v1/rules", nil, nil); err != nil { // refused in the roll call, when it signs no bridge
			return err
		}
		var bridged struct {
			Summary *spec.Summary
			Bridge  *spec.Bridge
		}
		var whole struct{ Entries []spec.Entry }
		err := errors.Join(
			r.CallAnchor(ctx, "GET", fmt.Sprintf("/v1/log?from=2&after=%v&summary=0", aged.Given[2].Prev), nil, &bridged),
			r.CallAnchor(ctx, "GET", "/v1/log?from=0", nil, &whole), r.CallAnchor(ctx, "GET", "/v1/status", nil, &aged.Status))
		aged.Summary, aged.Bridge, aged.Served = bridged.Summary, bridged.Bridge, whole.Entries
		if err == nil && aged.Summary == nil {
			return errors.New("an anchor with an old log has signed no summary")
		}
		return err
	}
	if err := errors.Join(anchor.insist(ctx, ask), anchor.renewAlone(ctx), anchor.insist(ctx, ask)); err != nil {
		return nil, err
	}
	return aged, nil
}

// age writes a hand-over, a reset, a registration that waits, and only one proof that is fit to end a summary.
func (l *madeLog) age() {
	l.epoch(0)
	l.handOver()
	l.register(validators, 700, 0)
	l.register(1, 0, 0)
	l.prove(10, 0, 2, false)
	l.register(validators, 900, 1)
	l.epoch(1)
	l.epoch(2)
	l.prove(spec.SummaryBatches+4, 3, 3, true)
	l.register(0, 800, 0)
	l.add(spec.Entry{Registration: &spec.Registration{Key: l.net.Nodes[2].Key}}) // a removal
	l.prove(spec.SummaryBatches+100, 3, 3, false)
	l.at = time.Now().Add(-spec.SummaryAge + 10*time.Minute)
	l.prove(2*spec.SummaryBatches+200, 3, 4, false)
	l.prove(4*spec.SummaryBatches, 4, 4, false)
}

package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// probe makes each call whose answer depends on whether the node is cut off, even if it is.
// It sends only the first payment again, so that it brings back no other after a reset.
func (r *Recorder) probe(ctx context.Context, node int) {
	var status struct {
		CutOff bool `json:"cut_off"`
	}
	call, err := r.ask(ctx, node, "/v1/status", nil, &status)
	if status.CutOff {
		err = &refusal{Code: record.CutOffCode}
	}
	r.addProbe(record.Probe{Call: call, Kind: record.Status}, err)
	call, err = r.ask(ctx, node, "/readyz", nil, nil)
	r.addProbe(record.Probe{Call: call, Kind: record.Readiness}, err)

	r.mu.Lock()
	sent := r.record.Sent
	i := slices.IndexFunc(sent, func(p spec.Payment) bool { return !r.till.patients[p.From] }) // nobody may resend theirs
	r.mu.Unlock()
	if i >= 0 {
		r.post(ctx, node, sent[i:i+1], false)
		answer, err := r.askReceipt(ctx, node, sent[i].Digest(r.Chain), "")
		r.addProbe(record.Probe{Call: answer.Call, Kind: record.Read}, err)
	}
}

// wait holds one call open for the newest payment.
func (r *Recorder) wait(ctx context.Context, node int, random *rand.Rand) {
	r.mu.Lock()
	sent := r.record.Sent
	r.mu.Unlock()
	if len(sent) == 0 {
		return
	}
	kind := []string{record.WaitCommitted, record.WaitFinal}[random.IntN(2)]
	answer, err := r.askReceipt(ctx, node, sent[len(sent)-1].Digest(r.Chain), fmt.Sprintf("?%s&timeout=%dms", kind, record.WaitTimeout))
	r.addProbe(record.Probe{Call: answer.Call, Kind: kind, Status: answer.Status, Reason: answer.Reason}, err)
}

func (r *Recorder) addProbe(probe record.Probe, err error) {
	probe.Code = codeOf(err)
	if err == nil || probe.Code != "" {
		add(r, &r.record.Probes, probe)
	}
}

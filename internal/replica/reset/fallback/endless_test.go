//go:build faults

package fallback

import "testing"

func TestAnEndlessChainOfOrphansTakesBoundedMemory(t *testing.T) {
	r := newRig(t)
	headers, offer := r.part(mostHeaders+3*maxHeaders, false)
	r.report(1, offer)
	for ; len(r.lacks) > 0; headers = headers[:len(headers)-maxHeaders] {
		r.sendHeaders(1, headers[len(headers)-maxHeaders:])
	}
	if f := &r.plan; len(f.headers) != mostHeaders || len(f.queue) != mostHeaders {
		t.Errorf("it keeps %d headers, and plans to read %d batches", len(f.headers), len(f.queue))
	}
}

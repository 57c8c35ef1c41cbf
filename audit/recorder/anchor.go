package recorder

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const logPage = 2048

// memberView is how the recorder's calls to one of the anchor's members are going. A zero time means that all is well.
type memberView struct {
	read                       int
	failingSince, unreadySince record.Time
}

// CallAnchor makes one call of the anchor's API, as its operator.
func (r *Recorder) CallAnchor(ctx context.Context, method, path string, body, answer any) error {
	return r.callMember(ctx, int(r.lastHeard.Load()), method, path, r.Net.Anchor.Token, body, answer)
}

// Offer posts to the anchor with a token until it is taken or refused for good, and gives the refusal's code.
func (r *Recorder) Offer(ctx context.Context, path, token string, body any) (code string, err error) {
	if Await(ctx, 30*time.Second, func() bool {
		err = r.callMember(ctx, int(r.lastHeard.Load()), http.MethodPost, path, token, body, nil)
		return answered(err)
	}) {
		return codeOf(err), nil
	}
	return "", fmt.Errorf("the anchor does not answer %s: %w", path, err)
}

func (r *Recorder) callMember(ctx context.Context, member int, method, path, token string, body, answer any) error {
	_, err := r.call(ctx, method, r.Net.Anchors[member].API+path, token, body, answer)
	return err
}

// readLog follows the whole log at one member. It polls rather than waits, so
// that each entry's moment is bracketed on the recorder's own clock.
func (r *Recorder) readLog(ctx context.Context, member int) {
	view := &r.members[member]
	for more := true; more; {
		asked := record.Now()
		var page struct{ Entries []spec.Entry }
		err := r.callMember(ctx, member, http.MethodGet, fmt.Sprintf("/v1/log?from=%d&limit=%d", view.read, logPage), "", nil, &page)
		if codeOf(err) == "ahead_of_log" && view.failingSince == 0 {
			r.Surprise("the anchor lost entries that member %d had served: %v", member, err)
		}
		r.mu.Lock()
		if err != nil {
			view.failingSince = cmp.Or(view.failingSince, asked)
		} else {
			r.addPage(member, asked, page.Entries)
		}
		r.mu.Unlock()
		more = err == nil && len(page.Entries) > 0
	}
}

// addPage needs the lock.
func (r *Recorder) addPage(member int, asked record.Time, entries []spec.Entry) {
	view, seen := &r.members[member], record.Now()
	var failures []record.Time
	for _, m := range r.members {
		failures = append(failures, m.failingSince)
	}
	if !slices.Contains(failures, 0) {
		r.record.Faults = append(r.record.Faults, record.Fault{Kind: record.AnchorDown, Node: -1, From: slices.Max(failures), To: seen})
	}
	view.failingSince = 0
	r.lastHeard.Store(int64(member))
	for _, entry := range entries {
		if view.read++; view.read > len(r.record.Log) {
			r.record.Log = append(r.record.Log, record.Entry{Entry: entry, Absent: r.logEnded, Seen: seen})
			r.log.Add(entry)
		}
	}
	if len(entries) > 0 {
		r.record.Readings = append(r.record.Readings, record.Reading{Member: member, At: seen, Len: view.read, Link: entries[len(entries)-1].Link(r.Chain)})
	} else if view.read == len(r.record.Log) {
		r.logEnded = max(r.logEnded, asked)
	}
}

func (r *Recorder) probeMember(ctx context.Context, member int) {
	view, asked := &r.members[member], record.Now()
	ready := r.memberReady(ctx, member)
	r.mu.Lock()
	defer r.mu.Unlock()
	if ready {
		r.endAbsence(member)
	} else if ctx.Err() == nil {
		view.unreadySince = cmp.Or(view.unreadySince, asked)
	}
}

func (r *Recorder) endAbsence(member int) {
	if view := &r.members[member]; view.unreadySince != 0 {
		r.record.Absences = append(r.record.Absences, record.Absence{Member: member, Span: record.Span{From: view.unreadySince, To: record.Now()}})
		view.unreadySince = 0
	}
}

func (r *Recorder) memberReady(ctx context.Context, member int) bool {
	var answer struct{ Waiting string }
	return r.callMember(ctx, member, http.MethodGet, "/readyz", "", nil, &answer) == nil && answer.Waiting == ""
}

// WholeGroup says whether every member is ready now, and if so which one leads.
func (r *Recorder) WholeGroup(ctx context.Context) (leader int, whole bool) {
	leader = -1
	for member := range r.Net.Anchors {
		var status struct {
			Group struct {
				Leader  string
				Members []struct{ Name, URL string }
			}
		}
		if !r.memberReady(ctx, member) || r.callMember(ctx, member, http.MethodGet, "/v1/status", "", nil, &status) != nil {
			return -1, false
		}
		for _, m := range status.Group.Members {
			if m.Name == status.Group.Leader && m.URL == r.Net.Anchors[member].API {
				leader = member
			}
		}
	}
	return leader, leader >= 0
}

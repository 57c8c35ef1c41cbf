package group

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A chore is a write or a task that the caller has not finished.
type chore struct {
	began  time.Time
	ticket ticket
	// replies wait for a write.
	replies []*pb.Message
}

type chores struct {
	writes, tasks []chore
	// slowest is the longest that one has lately taken, and slowestAt when it ended.
	slowest   time.Duration
	slowestAt time.Time
	lastWrite time.Duration
}

func (m *Member) write(w Write) {
	w.Promised = m.promised
	m.out.Writes = append(m.out.Writes, w)
	m.chores.writes = append(m.chores.writes, chore{began: m.now, ticket: m.ticket})
}

func (m *Member) do(t Task) {
	m.out.Tasks = append(m.out.Tasks, t)
	m.chores.tasks = append(m.chores.tasks, chore{began: m.now, ticket: m.ticket})
}

func (m *Member) deliverOnceSaved(replies []*pb.Message) {
	if last := len(m.chores.writes) - 1; last >= 0 && m.chores.writes[last].ticket == m.ticket {
		m.chores.writes[last].replies = append(m.chores.writes[last].replies, replies...)
	} else {
		m.deliver(replies...)
	}
}

// finish takes the oldest chore of a queue, and reports whether it is of the present ticket.
func (m *Member) finish(queue *[]chore) (chore, bool) {
	c := (*queue)[0]
	*queue = (*queue)[1:]
	if took := m.now.Sub(c.began); took >= m.chores.lately(m.now) {
		m.chores.slowest, m.chores.slowestAt = took, m.now
	}
	return c, c.ticket == m.ticket
}

// Saved reports that the oldest writes are on disk.
func (m *Member) Saved(now time.Time, writes int) {
	m.setTime(now)
	for range writes {
		m.chores.lastWrite = now.Sub(m.chores.writes[0].began)
		switch c, current := m.finish(&m.chores.writes); {
		case current && m.phase == promising:
			m.startRaft(&raftLog{})
			m.greet()
		case current:
			m.deliver(c.replies...)
		}
	}
}

// Done reports the result of the oldest task.
func (m *Member) Done(now time.Time, r Result) {
	m.setTime(now)
	switch _, current := m.finish(&m.chores.tasks); {
	case r.supply != nil:
		m.send(r.supply.to, Message{Piece: &r.supply.piece})
	case r.gap != nil:
		m.askForGap(r.gap)
	case !current:
	case r.survey != nil:
		m.surveyed(*r.survey)
	case r.reached != nil && m.phase == founding:
		m.found(*r.reached)
	case r.reached != nil:
		m.applied(*r.reached)
	case r.wanted != nil:
		m.wanted(*r.wanted)
	}
}

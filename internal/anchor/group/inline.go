package group

import "time"

// Inline runs a Member, its Store and its Machine on one goroutine, with disks that take no time. It is for simulations.
type Inline struct {
	*Member
	store   *Store
	machine Machine
}

// OpenInline is Open for an Inline.
func OpenInline(cfg Config, machine Machine, now time.Time) (*Inline, error) {
	member, store, err := Open(cfg, machine, now)
	if err != nil {
		return nil, err
	}
	return &Inline{member, store, machine}, nil
}

// Settle does all that the member can do by itself, and returns the messages to send.
func (in *Inline) Settle(now time.Time) (messages []Message, err error) {
	for {
		out := in.Output(now)
		if messages = append(messages, out.Messages...); len(out.Writes)+len(out.Tasks) == 0 {
			return messages, nil
		}
		if err := in.store.Save(out.Writes); err != nil {
			return nil, err
		}
		in.Saved(now, len(out.Writes))
		for _, task := range out.Tasks {
			result, err := task.Do(in.machine)
			if err != nil {
				return nil, err
			}
			in.Done(now, result)
		}
	}
}

// Close releases the member's files.
func (in *Inline) Close() error { return in.store.Close() }

package reclog

// aheadBytes is how much is written ahead at a time. It bounds what the record's own sync has left to do.
const aheadBytes = 2 << 20

// An Ahead writes the middle of a large record before its start and end are known. The bytes lie past
// the log's last record, behind a frame of zeros, so a crash leaves them as a torn tail.
// The log has room for one at a time: any other write takes them back.
type Ahead struct {
	log *Log
	// startBytes is the length of what will precede the middle, of which written bytes are in the file.
	startBytes, written int
}

// Ahead begins a record whose middle will follow startBytes of other bytes.
func (l *Log) Ahead(startBytes int) *Ahead { return &Ahead{log: l, startBytes: startBytes} }

// Grow is shown the whole middle each time it has grown, and saves what is new once there is enough.
// If that fails, the log's next Append says so.
func (a *Ahead) Grow(middle []byte) {
	if len(middle) < aheadBytes {
		return
	}
	l := a.log
	_ = l.write(func() error {
		if err := l.makeWayFor(a); err != nil || len(middle)-a.written < aheadBytes {
			return err
		}
		l.ahead = a
		if _, err := l.last.file.WriteAt(middle[a.written:], l.last.size+int64(frameBytes+a.startBytes+a.written)); err != nil {
			return err
		}
		a.written = len(middle)
		return l.last.file.Sync()
	})
}

// Append is the log's Append of a start, the middle and any further parts. It writes only what Grow has not.
func (a *Ahead) Append(parts ...[]byte) (Ref, error) {
	if len(parts[0]) != a.startBytes {
		panic("reclog: a record's start does not fit the room left for it")
	}
	return a.log.append(a, parts)
}

// makeWayFor readies the log's end for a record, of which a, unless it is nil, may have written some.
func (l *Log) makeWayFor(a *Ahead) error {
	if other := l.ahead; other != nil && other != a {
		// This is synced before anything else is written. Payers choose those bytes, and
		// any that outlasted a crash behind a shorter record could imitate the next one.
		l.ahead, other.written = nil, 0
		if err := l.last.file.Truncate(l.last.size); err != nil {
			return err
		}
		if err := l.last.file.Sync(); err != nil {
			return err
		}
	}
	// A record that is partly written stays where it is.
	if l.ahead == nil && (l.ending || l.last.size >= l.segmentBytes) && l.last.size > headerBytes {
		return l.roll()
	}
	return nil
}

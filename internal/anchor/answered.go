package anchor

// AnsweredKind is the fact that follows a start whose roll call a quorum has answered. One on the operator's word has none.
const AnsweredKind Kind = "answered"

// Answered returns the entry with that fact.
func Answered() Entry { return Entry{Fact: &Fact{Kind: AnsweredKind, Body: []byte("{}")}} }

// SaysAnswered reports that an entry is that one.
func (e *Entry) SaysAnswered() bool { return e.Fact != nil && e.Fact.Kind == AnsweredKind }

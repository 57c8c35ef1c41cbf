package api

import (
	"cmp"
	"maps"
	"slices"
)

// A MemberWarning names something that a member's operator must mend, though the member may still vote.
type MemberWarning string

// The warnings. The member's own log has each one's cause.
const (
	AloneSpent        MemberWarning = "alone_spent"
	LogUnsaved        MemberWarning = "log_unsaved"
	DoorShut          MemberWarning = "door_shut"
	DiskLow           MemberWarning = "disk_low"
	CertificateEnding MemberWarning = "certificate_ending"
	KeysUnreadable    MemberWarning = "keys_unreadable"
	FilesRefused      MemberWarning = "files_refused"
)

var memberWarnings = map[MemberWarning]string{
	AloneSpent:        "runs with --alone, which no longer counts; take the flag away, and restart it",
	LogUnsaved:        "has a file of its log open that is no longer on its disk, so it must not be stopped",
	DoorShut:          "takes no new connection from most other members, so it passes the lead on",
	DiskLow:           "has little room left on its disk, and will exit once that is full",
	CertificateEnding: "has had no renewal in time, and new callers will refuse it once its certificate ends",
	KeysUnreadable:    "can't read all of the folder keys in its home, so it could not sign by a new key",
	FilesRefused:      "can't use its changed API keys or TLS files, so it goes by the earlier ones, and may not start again",
}

// MemberWarnings lists them all.
func MemberWarnings() []MemberWarning { return slices.Sorted(maps.Keys(memberWarnings)) }

// Meaning completes a sentence that begins with the member's name.
func (w MemberWarning) Meaning() string { return cmp.Or(memberWarnings[w], "warns of "+string(w)) }

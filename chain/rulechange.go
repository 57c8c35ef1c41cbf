package chain

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"
)

const (
	// DefaultNotice outlasts every payment that was signed before a change was enacted, also by a clock that is ahead.
	DefaultNotice = MaxExpiry + 10*time.Minute
	// MaxNotice is bounded because changes of the ledger's rules begin in order, so a far date would hold up all later ones.
	MaxNotice = 30 * 24 * time.Hour
)

// A RuleChange is what the anchor's operator proposes, and validators approve.
type RuleChange struct {
	// Number counts the changes enacted before it, from 1. Prev is the ID of the last of those, or the chain ID.
	Number uint64 `json:"number"`
	Prev   Hash   `json:"prev"`
	// Log is the hash of the anchor's log just before the proposal, so one that was withdrawn can never be made again.
	Log Hash     `json:"log"`
	Set Settings `json:"set"`
	// NoticeMS is the least time from the enactment until the change begins.
	NoticeMS int64 `json:"notice_ms"`
}

// ID names the change on a chain.
func (c *RuleChange) ID(chainID Hash) Hash {
	var set Hash
	for _, name := range slices.Sorted(maps.Keys(c.Set)) {
		set = Digest("kestrel/rule/v1", []Hash{set, sha256.Sum256([]byte(name)), sha256.Sum256([]byte(c.Set[name]))})
	}
	return Digest("kestrel/rule-change/v1", []Hash{chainID, c.Prev, c.Log, set}, c.Number, uint64(c.NoticeMS))
}

// Notice returns NoticeMS as a duration.
func (c *RuleChange) Notice() time.Duration { return time.Duration(c.NoticeMS) * time.Millisecond }

// An Approval is one validator's consent to a RuleChange.
type Approval struct {
	Key       Key       `json:"key"`
	Signature Signature `json:"signature"`
}

func approvalDigest(change Hash) Hash { return Digest("kestrel/rule-approval/v1", []Hash{change}) }

// Approve signs for the change with an ID.
func Approve(change Hash, validator Signer) Approval {
	return Approval{validator.Public(), validator.Sign(approvalDigest(change))}
}

// Claim returns the signature check for an approval of the change with an ID.
func (a Approval) Claim(change Hash) Claim {
	return Claim{Key: a.Key, Digest: approvalDigest(change), Signature: a.Signature}
}

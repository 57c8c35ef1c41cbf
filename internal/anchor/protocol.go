package anchor

import (
	"fmt"
	"strconv"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// FoundingKind is the fact that names the version on which a chain starts. It is not in the genesis file, since
// wallets hash that, and most versions change nothing for them.
const FoundingKind Kind = "first-protocol"

// foundingIndex is its only place, so that the anchor can never switch a running chain without a quorum.
const foundingIndex = 1

// Founding returns the entry that follows the first epoch of a chain which starts on a version.
func Founding(p release.Protocol) Entry {
	return Entry{Fact: &Fact{Kind: FoundingKind, Body: strconv.AppendUint(nil, uint64(p), 10), Binding: true}}
}

// FirstProtocol returns the version that a founding entry names, or 0.
func (e *Entry) FirstProtocol() uint64 {
	if e.Fact == nil || e.Fact.Kind != FoundingKind {
		return 0
	}
	version, _ := strconv.ParseUint(string(e.Fact.Body), 10, 64) // checkFounding refuses a malformed one
	return version
}

func (e *Entry) checkFounding() error {
	version := release.Protocol(e.FirstProtocol())
	if e.Index != foundingIndex || version <= release.FirstProtocol || !e.Fact.Binding {
		return fmt.Errorf("only entry %d may name the first protocol, which must be binding and past %d", foundingIndex, release.FirstProtocol)
	}
	return CheckSpoken(version, release.Newest())
}

// Protocol returns the version that is on.
func (l *Log) Protocol() release.Protocol { return release.Protocol(l.Rules().Protocol) }

// Allows reports that the version which brings a change is on. It is the one gate for all that an earlier build would misread.
func (l *Log) Allows(change release.Protocol) bool { return l.Protocol() >= change }

// CheckSpoken returns ErrTooOld if the version that is on is past the latest of a build.
func CheckSpoken(on, latest release.Protocol) error {
	if on > latest {
		return fmt.Errorf("%w (the chain is on protocol %d, and this build speaks up to %d)", ErrTooOld, on, latest)
	}
	return nil
}

// checkSpeaks is for rules that have begun. A build that lacks a version may go on until then.
func checkSpeaks(rules chain.Rules) error {
	return CheckSpoken(release.Protocol(rules.Protocol), release.Newest())
}

package anchor

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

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

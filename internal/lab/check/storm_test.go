package check

import (
	"slices"
	"testing"
)

func TestAStormIsJudgedByItsWorstSecondRoundTheDeadline(t *testing.T) {
	s := openSample(t)
	reset := Judge(s.Evidence).Resets[0]
	if reset.Storm != nil {
		t.Fatalf("there was no storm, but got %+v", reset.Storm)
	}
	at := int(reset.At)
	s.Answered = slices.Repeat([]int{130}, at+20)
	s.Answered[at-3], s.Answered[at], s.Answered[at+11] = 0, 117, 0
	if got := *Judge(s.Evidence).Resets[0].Storm; got != (Storm{Mean: 129, Least: 117}) {
		t.Errorf("got %+v", got)
	}
	s.Answered = s.Answered[:at+5]
	if got := Judge(s.Evidence).Resets[0].Storm; got.Least != 0 {
		t.Errorf("a storm that ended early gave %+v", got)
	}
}

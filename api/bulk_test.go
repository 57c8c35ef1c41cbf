package api

import (
	"reflect"
	"testing"
)

func TestABulkAnswerKeepsEachSendersOwnAdvice(t *testing.T) {
	var outcomes []Outcome
	for _, first := range []*uint64{nil, new(uint64(0)), new(uint64(7)), new(uint64(0)), nil} {
		outcomes = append(outcomes, Outcome{Error: &Error{Code: CodeOverloaded, SendFirst: first}})
	}
	answer := NewBulkAnswer(outcomes)
	if got, err := answer.Outcomes(len(outcomes)); err != nil || !reflect.DeepEqual(got, outcomes) || len(answer.Refused) != 3 {
		t.Errorf("%d groups gave %+v, %v", len(answer.Refused), got, err)
	}
}

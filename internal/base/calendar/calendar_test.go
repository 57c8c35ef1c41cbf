package calendar

import (
	"slices"
	"testing"
)

func TestValuesComeByDateAndThenInTheirOrder(t *testing.T) {
	var c Calendar[int, string]
	for i, date := range []int{5, 2, 9, 2, 5, 7} {
		c.Add(date, "abcdef"[i:i+1])
	}
	c.DeleteFunc(func(value string) bool { return value == "f" })
	for _, step := range []struct {
		through, most, left int
		want                []string
	}{{1, 9, 5, nil}, {5, 3, 2, []string{"b", "d", "a"}}, {8, 9, 1, []string{"e"}}, {9, 9, 0, []string{"c"}}} {
		if got := c.Take(step.through, step.most); !slices.Equal(got, step.want) || c.Len() != step.left {
			t.Errorf("through %d it gave %v and kept %d, want %v and %d", step.through, got, c.Len(), step.want, step.left)
		}
	}
}

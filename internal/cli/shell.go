package cli

import (
	"regexp"
	"strings"
)

// Advice is pasted into a shell, and an ID that the shell has changed is another order.

var bareWord = regexp.MustCompile(`^[\w.:/-]+$`)

func shellWord(text string) string {
	if bareWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func shellFlag(name, value string) string {
	if strings.HasPrefix(value, "-") {
		return name + "=" + shellWord(value)
	}
	return name + " " + shellWord(value)
}

func shellOperand(text string) string {
	if strings.HasPrefix(text, "-") {
		return "-- " + shellWord(text)
	}
	return shellWord(text)
}

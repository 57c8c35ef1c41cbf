package sheet

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	// Groups must be of three, so that a decimal comma is never taken for a separator.
	typedNumber = regexp.MustCompile(`^\+?(\d+|[1-9]\d{0,2}([,_'’ \x{a0}\x{202f}]\d{3})+)$`)
	// A cell's format may add decimals that are zero. Three of them could be a group.
	zeroDecimals = regexp.MustCompile(`[.,]00?$`)
	// Dots are separators only where they can't be a decimal point.
	dottedNumber = regexp.MustCompile(`^[1-9]\d{0,2}((\.\d{3}){2,}|(\.\d{3})+,00?)$`)
)

// Whole reads a whole number as people type it, such as 2500 or 2,500.
func Whole(text string) (uint64, error) { return whole(text, strings.TrimSpace(text)) }

// Number is Whole for a cell, which may also be formatted as 2,500.00 or 1.000.000.
func Number(cell string) (uint64, error) {
	plain := zeroDecimals.ReplaceAllString(cell, "")
	if decimals := cell[len(plain):]; decimals != "" && strings.Contains(plain, decimals[:1]) {
		return 0, fmt.Errorf("%.40q has a last group of under three digits; write it with digits alone", cell)
	}
	if dottedNumber.MatchString(cell) {
		plain = strings.ReplaceAll(plain, ".", "")
	}
	return whole(cell, plain)
}

func whole(typed, plain string) (uint64, error) {
	if !typedNumber.MatchString(plain) {
		return 0, fmt.Errorf("%.40q is not a whole number such as 2500 or 2,500; there are no fractions", strings.TrimSpace(typed))
	}
	value, err := strconv.ParseUint(strings.Join(strings.FieldsFunc(plain, func(r rune) bool { return r < '0' || r > '9' }), ""), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%.40q is over the largest number, 18,446,744,073,709,551,615", strings.TrimSpace(typed))
	}
	return value, nil
}

// Grouped puts commas between the thousands of a whole number's digits.
func Grouped(digits string) string {
	if len(digits) <= 3 {
		return digits
	}
	return Grouped(digits[:len(digits)-3]) + "," + digits[len(digits)-3:]
}

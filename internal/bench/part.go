package bench

import (
	"fmt"
	"strconv"
	"strings"
)

const maxPartCount = 1000

// Part is one of Count equal shares of a load or a benchmark, numbered from 1. It is a flag value
// of the form "2/8".
type Part struct {
	Number int `json:"number"`
	Count  int `json:"count"`
}

// Whole is the Part of a single machine.
var Whole = Part{Number: 1, Count: 1}

func (p *Part) String() string { return fmt.Sprintf("%d/%d", p.Number, p.Count) }

// Type implements pflag.Value.
func (p *Part) Type() string { return "I/N" }

// Set implements pflag.Value.
func (p *Part) Set(text string) error {
	numberText, countText, _ := strings.Cut(text, "/")
	number, _ := strconv.Atoi(numberText)
	count, _ := strconv.Atoi(countText)
	if number < 1 || number > count || count > maxPartCount {
		return fmt.Errorf("expected I/N with 1 <= I <= N <= %d", maxPartCount)
	}
	*p = Part{Number: number, Count: count}
	return nil
}

// getRange returns this part's share of the indexes below total.
func (p *Part) getRange(total int) (first, end int) {
	return total * (p.Number - 1) / p.Count, total * p.Number / p.Count
}

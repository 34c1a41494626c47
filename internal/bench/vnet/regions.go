package vnet

import (
	"fmt"
	"strings"
	"time"
)

// SeparateRegions delays each packet between a host of first and one of second. Their other packets are not delayed.
// It excludes SetDelay for those hosts.
func (n Network) SeparateRegions(first, second []string, delay time.Duration) error {
	for _, name := range append(first[:len(first):len(first)], second...) {
		if err := n[name].startDelayLine(); err != nil {
			return fmt.Errorf("delay the packets of %s: %w", name, err)
		}
		n[name].delayLine.delay.Store(int64(delay))
	}
	return n.changeRules(first, second, func(from, to *Host) string {
		return fmt.Sprintf("rule add iif %s to %s priority 2 table %d\n", from.routerLink, to.Address, firstDelayTable+from.index)
	})
}

// SetRegionsPartitioned starts or ends the silent loss of every packet between a host of first and one of second.
func (n Network) SetRegionsPartitioned(first, second []string, isPartitioned bool) error {
	verb := "delete"
	if isPartitioned {
		verb = "add"
	}
	return n.changeRules(first, second, func(from, to *Host) string {
		return fmt.Sprintf("rule %s from %s to %s priority 1 blackhole\n", verb, from.Address, to.Address)
	})
}

// changeRules runs the command of each direction of each link between first and second.
func (n Network) changeRules(first, second []string, formatCommand func(from, to *Host) string) error {
	var commands strings.Builder
	for _, firstName := range first {
		for _, secondName := range second {
			commands.WriteString(formatCommand(n[firstName], n[secondName]) + formatCommand(n[secondName], n[firstName]))
		}
	}
	return runIP(nil, commands.String())
}

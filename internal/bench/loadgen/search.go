package loadgen

import "math"

const (
	searchGrowth = 1.5
	// searchPrecision is the ratio of the lowest failed rate to the sustained rate that ends a search.
	searchPrecision = 1.05
	// A system that commits less than saturatedFraction of the offered rate is saturated.
	saturatedFraction = 0.95
	maxSearchSteps    = 24
	minSearchRate     = 10
)

// SearchRate calls measure with rates that lead to the sustained rate, which is the highest that
// was sustained. From initialRate it multiplies the rate by 1.5 until the system is saturated, so
// that a stall at a low rate does not end the search. It then bisects above the highest sustained
// rate to within 5%, or first divides by 1.5 if none was sustained. No rate is tried twice.
func SearchRate(initialRate float64, measure func(rate float64) (*Result, error)) error {
	sustained, failed := 0.0, math.Inf(1)
	rate, isRising := initialRate, true
	for range maxSearchSteps {
		result, err := measure(rate)
		if err != nil {
			return err
		}
		if result.IsSustained {
			sustained = rate
			if isRising {
				failed = math.Inf(1)
			}
		} else {
			isRising = isRising && result.CommittedPerSecond >= saturatedFraction*rate
			failed = min(failed, rate)
		}
		switch {
		case isRising:
			rate = roundRate(rate * searchGrowth)
		case sustained == 0:
			rate = roundRate(failed / searchGrowth)
		default:
			rate = roundRate(math.Sqrt(sustained * failed))
		}
		if failed <= sustained*searchPrecision || rate < minSearchRate {
			break
		}
	}
	return nil
}

// roundRate rounds to three significant digits.
func roundRate(rate float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(rate))-2)
	return math.Round(rate/unit) * unit
}

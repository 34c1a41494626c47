package loadgen

import "math"

const (
	searchGrowth = 1.5
	// searchPrecision is the ratio of the lowest failed rate to the sustained rate that ends a search.
	searchPrecision = 1.05
	maxSearchSteps  = 16
	minSearchRate   = 10
)

// SearchRate returns the highest rate that isSustained accepted, or zero. From initialRate it moves
// by factors of 1.5 until the answer changes, and then bisects to within 5%. It tries no rate
// twice, so a rate that failed once counts as failed.
func SearchRate(initialRate float64, isSustained func(rate float64) (bool, error)) (float64, error) {
	sustained, failed := 0.0, math.Inf(1)
	rate := initialRate
	for range maxSearchSteps {
		ok, err := isSustained(rate)
		if err != nil {
			return sustained, err
		}
		if ok {
			sustained = rate
		} else {
			failed = rate
		}
		switch {
		case math.IsInf(failed, 1):
			rate = roundRate(sustained * searchGrowth)
		case sustained == 0:
			rate = roundRate(failed / searchGrowth)
		default:
			rate = roundRate(math.Sqrt(sustained * failed))
		}
		if failed <= sustained*searchPrecision || rate < minSearchRate {
			break
		}
	}
	return sustained, nil
}

// roundRate rounds to three significant digits.
func roundRate(rate float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(rate))-2)
	return math.Round(rate/unit) * unit
}

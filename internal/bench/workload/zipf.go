package workload

import (
	"math"
	"math/rand/v2"
)

// zipf samples ranks with probability proportional to 1/(rank+1)^exponent, exactly and without a
// table, by rejection-inversion (Hörmann and Derflinger, 1996). Unlike rand.Zipf, it allows an
// exponent below 1. The exponent must not be negative.
type zipf struct {
	count, exponent float64
	// A uniform variate from low to high is inverted through the integral of x^-exponent.
	low, high float64
	// A candidate x within squeeze below its rounded value is accepted without a further test.
	squeeze float64
}

// minExponentDistance separates an exponent from 1, at which the integral has another form.
const minExponentDistance = 1e-6

func newZipf(count int, exponent float64) zipf {
	if math.Abs(exponent-1) < minExponentDistance {
		exponent = 1 + minExponentDistance
	}
	z := zipf{count: float64(count), exponent: exponent}
	z.low, z.high = z.integrate(1.5)-1, z.integrate(z.count+0.5)
	z.squeeze = 2 - z.invert(z.integrate(2.5)-math.Pow(2, -exponent))
	return z
}

func (z *zipf) integrate(x float64) float64 { return math.Pow(x, 1-z.exponent) / (1 - z.exponent) }

func (z *zipf) invert(area float64) float64 { return math.Pow(area*(1-z.exponent), 1/(1-z.exponent)) }

// drawRank returns a rank from 0 to count-1.
func (z *zipf) drawRank(random *rand.Rand) int {
	for {
		area := z.low + random.Float64()*(z.high-z.low)
		x := z.invert(area)
		k := min(max(math.Round(x), 1), z.count)
		if k-x <= z.squeeze || area >= z.integrate(k+0.5)-math.Pow(k, -z.exponent) {
			return int(k) - 1
		}
	}
}

// permutation is the bijection i -> (i*multiplier + offset) mod count.
type permutation struct{ multiplier, offset, count uint64 }

// newPermutation chooses a multiplier near count divided by the golden ratio, which spreads
// consecutive inputs evenly.
func newPermutation(count int, seed uint64) permutation {
	random := rand.New(rand.NewPCG(seed, uint64(count)))
	p := permutation{count: uint64(count), offset: random.Uint64N(uint64(count))}
	p.multiplier = uint64(float64(count) / math.Phi)
	for getGreatestCommonDivisor(p.multiplier, p.count) != 1 {
		p.multiplier++
	}
	return p
}

func (p *permutation) apply(index int) int {
	return int((uint64(index)%p.count*p.multiplier + p.offset) % p.count)
}

func getGreatestCommonDivisor(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

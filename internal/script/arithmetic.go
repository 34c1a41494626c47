package script

import (
	"math"
	"math/big"
	"sync"

	lua "github.com/yuin/gopher-lua"
)

// The functions of package math lose up to thousands of units in the last place, and their results depend on the
// processor. These compute about 85 bits and round once. A product that is added to something is converted explicitly,
// which keeps the Go compiler from fusing the two operations on some processors.

// computeArithmetic returns the result of an arithmetic instruction. OP_UNM ignores y.
func computeArithmetic(opcode int, x, y float64) float64 {
	switch opcode {
	case lua.OP_ADD:
		return x + y
	case lua.OP_SUB:
		return x - y
	case lua.OP_MUL:
		return x * y
	case lua.OP_DIV:
		return x / y
	case lua.OP_MOD:
		return x - float64(math.Floor(x/y)*y)
	case lua.OP_POW:
		return computePower(x, y)
	}
	return -x
}

// doubleDouble is the number high+low, where high is that sum after rounding.
type doubleDouble struct{ high, low float64 }

var (
	extendedOne    = doubleDouble{high: 1}
	extendedLog2   = doubleDouble{0x1.62e42fefa39efp-1, math.Ln2 - 0x1.62e42fefa39efp-1}
	extendedLog10E = doubleDouble{0x1.bcb7b1526e50ep-2, math.Log10E - 0x1.bcb7b1526e50ep-2}
)

func addExactly(x, y float64) doubleDouble {
	sum := x + y
	roundedY := sum - x
	return doubleDouble{sum, (x - (sum - roundedY)) + (y - roundedY)}
}

func multiplyExactly(x, y float64) doubleDouble {
	product := float64(x * y)
	return doubleDouble{product, math.FMA(x, y, -product)}
}

// normalizeSum is addExactly for a low that is no larger than high.
func normalizeSum(high, low float64) doubleDouble {
	sum := high + low
	return doubleDouble{sum, low - (sum - high)}
}

func (x doubleDouble) negate() doubleDouble { return doubleDouble{-x.high, -x.low} }

func (x doubleDouble) add(y doubleDouble) doubleDouble {
	sum := addExactly(x.high, y.high)
	return normalizeSum(sum.high, sum.low+(x.low+y.low))
}

func (x doubleDouble) multiply(y doubleDouble) doubleDouble {
	product := multiplyExactly(x.high, y.high)
	return normalizeSum(product.high, product.low+(float64(x.high*y.low)+float64(x.low*y.high)))
}

func (x doubleDouble) divide(y doubleDouble) doubleDouble {
	quotient := x.high / y.high
	remainder := x.add(y.multiply(doubleDouble{high: -quotient}))
	return normalizeSum(quotient, remainder.high/y.high)
}

// scaleAndRound returns x * 2^exponent.
func (x doubleDouble) scaleAndRound(exponent int) float64 {
	result := math.Ldexp(x.high, exponent)
	// A subnormal result is rounded again, and x.low decides a tie.
	excess := x.high - math.Ldexp(result, -exponent)
	if exponent < 0 && excess*x.low > 0 && math.Abs(excess) == math.Ldexp(1, -1075-exponent) {
		result += math.Copysign(math.SmallestNonzeroFloat64, excess)
	}
	return result
}

// series has the coefficients of a polynomial, from that of the power 0.
type series []doubleDouble

// newFactorialSeries returns count coefficients 1/first!, 1/(first+stride)! and so on. first is 0 or 1.
func newFactorialSeries(first, stride, count int) series {
	coefficients, coefficient := series{extendedOne}, extendedOne
	for factor := first + 1; len(coefficients) < count; factor++ {
		if coefficient = coefficient.divide(doubleDouble{high: float64(factor)}); (factor-first)%stride == 0 {
			coefficients = append(coefficients, coefficient)
		}
	}
	return coefficients
}

func newLogarithmSeries(count int) series {
	coefficients := make(series, count)
	for index := range coefficients {
		coefficients[index] = doubleDouble{high: 2}.divide(doubleDouble{high: float64(2*index + 1)})
	}
	return coefficients
}

var (
	exponentialSeries = newFactorialSeries(0, 1, 20)
	sineSeries        = newFactorialSeries(1, 2, 12)
	cosineSeries      = newFactorialSeries(0, 2, 12)
	logarithmSeries   = newLogarithmSeries(18)
)

// evaluate needs no extended precision for the second half of the terms, which is below 2^-30 of the sum.
func (s series) evaluate(x doubleDouble) (sum doubleDouble) {
	index := len(s) - 1
	for ; index >= len(s)/2; index-- {
		sum.high = float64(sum.high*x.high) + s[index].high
	}
	for ; index >= 0; index-- {
		sum = sum.multiply(x).add(s[index])
	}
	return sum
}

// computeExtendedLog needs a positive, finite x.
func computeExtendedLog(x float64) doubleDouble {
	fraction, exponent := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = fraction+fraction, exponent-1
	}
	// The logarithm of fraction is 2 artanh(ratio).
	ratio := doubleDouble{high: fraction - 1}.divide(addExactly(fraction, 1))
	return logarithmSeries.evaluate(ratio.multiply(ratio)).multiply(ratio).
		add(extendedLog2.multiply(doubleDouble{high: float64(exponent)}))
}

// maxExponentialArgument is a magnitude beyond which the exponential is 0 or infinite.
const maxExponentialArgument = 750

func computeExtendedExp(x doubleDouble) float64 {
	exponent := math.Round(x.high / math.Ln2)
	return exponentialSeries.evaluate(x.add(extendedLog2.multiply(doubleDouble{high: -exponent}))).scaleAndRound(int(exponent))
}

func computeExp(x float64) float64 {
	if !(math.Abs(x) < maxExponentialArgument) {
		return math.Exp(x)
	}
	return computeExtendedExp(doubleDouble{high: x})
}

func isFiniteNonzero(x float64) bool { return x != 0 && math.Abs(x) <= math.MaxFloat64 }

func computeLog(x float64) float64 {
	if x < 0 || !isFiniteNonzero(x) {
		return math.Log(x)
	}
	return computeExtendedLog(x).high
}

func computeLog10(x float64) float64 {
	if x < 0 || !isFiniteNonzero(x) {
		return math.Log(x)
	}
	return computeExtendedLog(x).multiply(extendedLog10E).high
}

// isSmallPower reports whether computePower needs only a few multiplications, which cannot overflow.
func isSmallPower(x, y float64) bool {
	return y >= 0 && y <= 64 && y == math.Trunc(y) && math.Abs(x) >= 0x1p-14 && math.Abs(x) <= 0x1p14
}

func computePower(x, y float64) float64 {
	switch {
	case y == 2:
		return x * x
	case isSmallPower(x, y):
		power, square := extendedOne, doubleDouble{high: x}
		for bits := int(y); bits > 0; bits, square = bits>>1, square.multiply(square) {
			if bits&1 != 0 {
				power = power.multiply(square)
			}
		}
		return power.high
	case !isFiniteNonzero(x) || !isFiniteNonzero(y) || x == 1 || (x < 0 && y != math.Trunc(y)):
		return math.Pow(x, y)
	}
	sign := 1.0
	if x < 0 && y/2 != math.Trunc(y/2) {
		sign = -1
	}
	logarithm := computeExtendedLog(math.Abs(x))
	if estimate := logarithm.high * y; math.Abs(estimate) >= maxExponentialArgument {
		return sign * math.Exp(estimate)
	}
	return sign * computeExtendedExp(logarithm.multiply(doubleDouble{high: y}))
}

const (
	// halfPiHigh and halfPiMiddle are the first two parts of pi/2.
	halfPiHigh   = 0x1.921fb54442d18p0
	halfPiMiddle = 0x1.1a62633145c07p-54
	// maxSmallAngle is the magnitude up to which three parts of pi/2 suffice.
	maxSmallAngle = 1 << 20
	// reductionBits is the precision that the largest number needs.
	reductionBits = 1280
)

// getHalfPi returns pi/2 with reductionBits, from Machin's formula: 8 atan(1/5) - 2 atan(1/239).
var getHalfPi = sync.OnceValue(func() *big.Float {
	sum := new(big.Int)
	for _, part := range [][2]int64{{8, 5}, {-2, 239}} {
		power := new(big.Int).Lsh(big.NewInt(part[0]), reductionBits)
		power.Quo(power, big.NewInt(part[1]))
		for divisor := int64(1); power.Sign() != 0; divisor += 2 {
			sum.Add(sum, new(big.Int).Quo(power, big.NewInt(divisor)))
			power.Quo(power, big.NewInt(-part[1]*part[1]))
		}
	}
	return new(big.Float).SetMantExp(new(big.Float).SetInt(sum), -reductionBits)
})

// reduceAngle subtracts the nearest multiple of pi/2 from angle. quadrant has the last two bits of that factor.
func reduceAngle(angle float64) (remainder doubleDouble, quadrant int) {
	if math.Abs(angle) <= maxSmallAngle {
		factor := math.Round(angle / halfPiHigh)
		remainder = doubleDouble{high: math.FMA(-factor, halfPiHigh, angle)}.add(multiplyExactly(-factor, halfPiMiddle))
		return remainder.add(multiplyExactly(-factor, math.Pi/2-halfPiHigh-halfPiMiddle)), int(factor) & 3
	}
	quotient := new(big.Float).SetPrec(reductionBits).Quo(big.NewFloat(angle), getHalfPi())
	factor, _ := new(big.Float).Add(quotient, big.NewFloat(math.Copysign(0.5, angle))).Int(nil)
	remainder.high, _ = quotient.Sub(quotient, new(big.Float).SetInt(factor)).Float64()
	remainder.low, _ = quotient.Sub(quotient, big.NewFloat(remainder.high)).Float64()
	return remainder.multiply(doubleDouble{halfPiHigh, halfPiMiddle}), int(factor.Bit(1)<<1 | factor.Bit(0))
}

// computeSineAndCosine needs a finite angle.
func computeSineAndCosine(angle float64) (sine, cosine doubleDouble) {
	remainder, quadrant := reduceAngle(angle)
	negatedSquare := remainder.multiply(remainder).negate()
	sine, cosine = sineSeries.evaluate(negatedSquare).multiply(remainder), cosineSeries.evaluate(negatedSquare)
	for range quadrant {
		sine, cosine = cosine, sine.negate()
	}
	return sine, cosine
}

func computeSin(angle float64) float64 {
	if !isFiniteNonzero(angle) {
		return math.Sin(angle)
	}
	sine, _ := computeSineAndCosine(angle)
	return sine.high
}

func computeCos(angle float64) float64 {
	if !isFiniteNonzero(angle) {
		return math.Cos(angle)
	}
	_, cosine := computeSineAndCosine(angle)
	return cosine.high
}

func computeTan(angle float64) float64 {
	if !isFiniteNonzero(angle) {
		return math.Tan(angle)
	}
	sine, cosine := computeSineAndCosine(angle)
	return sine.divide(cosine).high
}

// computeAngle returns the angle of the point (x, y), by rotating that point back by an estimate of it.
func computeAngle(y, x doubleDouble) float64 {
	// The estimate has 24 bits, so that the last bits of math.Atan2 do not matter.
	fraction, exponent := math.Frexp(math.Atan2(y.high, x.high))
	estimate := math.Ldexp(float64(float32(fraction)), exponent)
	sine, cosine := computeSineAndCosine(estimate)
	tangent := y.multiply(cosine).add(x.multiply(sine).negate()).divide(x.multiply(cosine).add(y.multiply(sine)))
	tangent.low -= float64(tangent.high*tangent.high*tangent.high) / 3
	return tangent.add(doubleDouble{high: estimate}).high
}

// computeComplement returns the square root of 1-x*x, for x between -1 and 1.
func computeComplement(x float64) doubleDouble {
	square := addExactly(1, x).multiply(addExactly(1, -x))
	root := math.Sqrt(square.high)
	return normalizeSum(root, square.add(multiplyExactly(root, -root)).high/(root+root))
}

func computeAsin(x float64) float64 {
	if x == 0 || !(math.Abs(x) < 1) {
		return math.Asin(x)
	}
	return computeAngle(doubleDouble{high: x}, computeComplement(x))
}

func computeAcos(x float64) float64 {
	if !(math.Abs(x) < 1) {
		return math.Acos(x)
	}
	return computeAngle(computeComplement(x), doubleDouble{high: x})
}

func computeAtan(x float64) float64 {
	if x == 0 || math.IsNaN(x) {
		return x
	}
	return computeAngle(doubleDouble{high: min(max(x, -0x1p100), 0x1p100)}, extendedOne)
}

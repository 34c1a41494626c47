package cli

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerPattern = regexp.MustCompile(`^(?:\+|(-))?0*([0-9]+)$`)
	decimalPattern = regexp.MustCompile(`^[0-9]*\.?[0-9]+(e[+-]?[0-9]+)?$`)
	// listSpacePattern finds a line break, at which pflag ends a list, or a space around an element.
	listSpacePattern = regexp.MustCompile(`[\r\n]|^\s|\s$|\s,|,\s`)
)

// checkedValue is a flag value whose text passes through normalize first.
type checkedValue struct {
	pflag.Value
	normalize func(text string) (string, error)
}

func (v *checkedValue) Set(text string) error {
	normalized, err := v.normalize(text)
	if err != nil {
		return err
	}
	return v.Value.Set(normalized)
}

// checkFlagValues makes the flags of command refuse the text that pflag would misread.
func checkFlagValues(command *cobra.Command) {
	check := func(flag *pflag.Flag) {
		normalize := selectNormalizer(flag.Value.Type())
		if _, isChecked := flag.Value.(*checkedValue); isChecked || normalize == nil {
			return
		}
		flag.Value = &checkedValue{Value: flag.Value, normalize: normalize}
		// The help text omits these defaults only for the types of pflag.
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = ""
		}
	}
	command.Flags().VisitAll(check)
	command.PersistentFlags().VisitAll(check)
}

// selectNormalizer returns the normalizer for the flag type typeName, or nil if it needs none.
func selectNormalizer(typeName string) func(string) (string, error) {
	elementType, isList := strings.CutSuffix(typeName, "Slice")
	var normalize func(string) (string, error)
	switch strings.TrimRight(elementType, "0123456789") {
	case "int", "uint":
		normalize = normalizeInteger
	case "float":
		normalize = checkDecimal
	case "duration":
		normalize = checkDuration
	}
	if !isList {
		return normalize
	}
	return func(text string) (_ string, err error) {
		// A final line break, as in a list that a script has read from a file, loses nothing.
		text = strings.TrimRight(text, "\r\n")
		if listSpacePattern.MatchString(text) {
			return "", errors.New("expected elements separated by commas, without spaces or line breaks")
		}
		elements := strings.Split(text, ",")
		for index := 0; normalize != nil && err == nil && index < len(elements); index++ {
			if element := elements[index]; index > 0 && len(element) == 3 && element[0] == '0' && element[1] != '.' {
				return "", errors.New("commas separate values; write numbers without thousands separators")
			}
			elements[index], err = normalize(elements[index])
		}
		return strings.Join(elements, ","), err
	}
}

// normalizeInteger removes leading zeros, which pflag takes for an octal prefix.
func normalizeInteger(text string) (string, error) {
	match := integerPattern.FindStringSubmatch(text)
	if match == nil {
		return "", errors.New("expected a decimal integer")
	}
	return match[1] + match[2], nil
}

func checkDecimal(text string) (string, error) {
	if !decimalPattern.MatchString(text) {
		return "", errors.New("expected a decimal number that is not negative")
	}
	return text, nil
}

func checkDuration(text string) (string, error) {
	if duration, err := time.ParseDuration(text); err != nil || duration < 0 {
		return "", errors.New("expected a duration that is not negative, such as 500ms, 30s, 5m or 72h")
	}
	return text, nil
}

// mebibytes is a byte count whose flag is in MiB.
type mebibytes int64

// maxMebibytes keeps a sum of a few byte counts within an int64.
const maxMebibytes = 1 << 40

// Type is that of an integer, so that checkFlagValues applies.
func (m *mebibytes) Type() string { return "int" }

func (m *mebibytes) String() string { return strconv.FormatInt(int64(*m)>>20, 10) }

func (m *mebibytes) Set(text string) error {
	count, err := strconv.ParseInt(text, 10, 64)
	if err != nil || count < 0 || count > maxMebibytes {
		return fmt.Errorf("expected 0 to %d MiB", int64(maxMebibytes))
	}
	*m = mebibytes(count << 20)
	return nil
}

// byteSize is a flag value such as 512MiB.
type byteSize int64

var byteUnits = []struct {
	suffix string
	size   int64
}{
	{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10},
	{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"kB", 1e3}, {"B", 1}, {"", 1},
}

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	for _, unit := range byteUnits {
		if *s != 0 && int64(*s)%unit.size == 0 {
			return fmt.Sprintf("%d%s", int64(*s)/unit.size, unit.suffix)
		}
	}
	return "0"
}

func (s *byteSize) Set(text string) error {
	for _, unit := range byteUnits {
		if number, ok := strings.CutSuffix(text, unit.suffix); ok {
			number = strings.TrimSpace(number)
			value, _ := strconv.ParseFloat(number, 64)
			value *= float64(unit.size)
			if decimalPattern.MatchString(number) && value >= 1 && value < math.MaxInt64/2 {
				*s = byteSize(value)
				return nil
			}
		}
	}
	return errors.New("expected a positive size such as 512MiB or 4GiB")
}

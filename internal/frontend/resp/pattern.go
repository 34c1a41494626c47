package resp

import "bytes"

// getLiteralPrefix returns a prefix of every key that matches pattern.
func getLiteralPrefix(pattern []byte) []byte {
	if index := bytes.IndexAny(pattern, `*?[\`); index >= 0 {
		return pattern[:index]
	}
	return pattern
}

// matchesPattern reports whether key matches a Redis glob pattern. It backtracks only to the last
// asterisk, so its time is at most the product of the two lengths.
func matchesPattern(pattern, key []byte) bool {
	var retryPattern, retryKey []byte
	for {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			if len(pattern) == 0 {
				return true
			}
			retryPattern, retryKey = pattern, key
			continue
		}
		if len(key) == 0 {
			return len(pattern) == 0
		}
		if len(pattern) > 0 {
			if rest, isMatch := matchByte(pattern, key[0]); isMatch {
				pattern, key = rest, key[1:]
				continue
			}
		}
		if len(retryKey) == 0 {
			return false
		}
		retryKey = retryKey[1:]
		pattern, key = retryPattern, retryKey
	}
}

// matchByte matches the first element of pattern, which is not an asterisk, and returns the other elements.
func matchByte(pattern []byte, letter byte) (rest []byte, isMatch bool) {
	switch {
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == letter
	case pattern[0] != '[':
		return pattern[1:], pattern[0] == letter
	}
	class, isNegated := bytes.CutPrefix(pattern[1:], []byte{'^'})
	for len(class) > 0 && class[0] != ']' {
		low, high, length := class[0], class[0], 1
		if class[0] == '\\' && len(class) > 1 {
			low, high, length = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, length = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		class, isMatch = class[length:], isMatch || low <= letter && letter <= high
	}
	return bytes.TrimPrefix(class, []byte{']'}), isMatch != isNegated
}

package txn

// FindMiddleKey returns a short key that is about halfway between low and high, both exclusive, or nil if there is
// none. An empty high is unbounded.
func FindMiddleKey(low, high []byte) []byte {
	var key []byte
	for isBounded := len(high) > 0; len(key) < MaxKeyBytes; {
		lowByte, highByte := 0, 256
		if len(key) < len(low) {
			lowByte = int(low[len(key)])
		}
		if isBounded && len(key) == len(high) {
			return nil
		} else if isBounded {
			highByte = int(high[len(key)])
		}
		if highByte-lowByte >= 2 {
			return append(key, byte((lowByte+highByte)/2))
		}
		key, isBounded = append(key, byte(lowByte)), isBounded && lowByte == highByte
	}
	return nil
}

// FindSeparator returns the shortest key that is above low and not above high, or nil if high is not above low. The
// keys with one prefix are all on one side of it, unless low and high both have that prefix.
func FindSeparator(low, high []byte) []byte {
	for index := range high {
		if index == len(low) || low[index] < high[index] {
			return append([]byte(nil), high[:index+1]...)
		} else if low[index] > high[index] {
			break
		}
	}
	return nil
}

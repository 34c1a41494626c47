package script

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// checkOutputs runs the first element of each case, and expects the second as its result.
func checkOutputs(t *testing.T, cases [][2]string) {
	t.Helper()
	var r Runtime
	for _, test := range cases {
		result := r.Run(newCall(test[0], "bow"))
		assert.Equal(t, test[1], string(result.Output), "%.300s", test[0])
		assert.Equal(t, StatusReturned, result.Status, "%.300s", test[0])
	}
}

// repeatFormat concatenates format for each integer from 1 to count.
func repeatFormat(format string, count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, format, index+1)
	}
	return text.String()
}

func TestIteratorMayStartWithCall(t *testing.T) {
	var cases [][2]string
	for _, constants := range []string{"", "local _ = {" + repeatFormat("%d.5,", 301) + "} "} {
		for iterator, expected := range map[string]string{
			`(seqkv.get("old") .. "," .. ARGV[1]):gmatch("[^,]+")`: `["10","bow"]`,
			`(seqkv.get("old") .. ","):gmatch("(.-),")`:            `["10"]`,
			`seqkv.get("old"):gmatch(".")`:                         `["1","0"]`,
			`cjson.decode('{"a":"x y"}').a:gmatch("%a")`:           `["x","y"]`,
			`(function() return ipairs end)()({5, 6})`:             `[1,2]`,
			`(... .. ARGV[1]):gmatch("..")`:                        `["ab","ow"]`,
		} {
			cases = append(cases, [2]string{"return (function(...) " + constants + "local t = {} for item in " + iterator +
				" do t[#t + 1] = item end return t end)('a')", expected})
		}
	}
	checkOutputs(t, cases)
}

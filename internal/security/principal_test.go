package security

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/seqkv/seqkv/internal/txn"
)

// listKeys returns every key of up to length bytes from alphabet.
func listKeys(alphabet []byte, length int) [][]byte {
	keys := [][]byte{nil}
	for index := 0; len(keys[index]) < length; index++ {
		for _, symbol := range alphabet {
			keys = append(keys, append(slices.Clone(keys[index]), symbol))
		}
	}
	return keys
}

func TestPrincipalAllowsExactlyItsPrefixes(t *testing.T) {
	// The keys have more symbols and one more byte than the bounds, so every gap contains one.
	keys := listKeys([]byte{0, 1, 2, 3, 0xfe, 0xff}, 3)
	bound := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xff}), 1, 2)
	rapid.Check(t, func(t *rapid.T) {
		prefixes := rapid.SliceOfN(bound, 1, 4).Draw(t, "prefixes")
		keyRange := txn.Range{
			Start: bound.Draw(t, "start"),
			End:   rapid.OneOf(bound, rapid.Just[[]byte](nil)).Draw(t, "end"),
		}
		var texts []string
		for _, prefix := range prefixes {
			texts = append(texts, string(prefix))
		}
		principal := newPrincipal("", RoleReadOnly, texts)
		isRangeAllowed := true
		for _, key := range keys {
			expected := slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
			require.Equal(t, expected, principal.AllowsKey(key), "key %q", key)
			isRangeAllowed = isRangeAllowed && (expected || !keyRange.Contains(key))
		}
		if keyRange.Contains(keyRange.Start) {
			require.Equal(t, isRangeAllowed, principal.AllowsRange(keyRange))
		}
	})
}

func TestPrefixesSurviveTokenFile(t *testing.T) {
	prefixes := []string{"a b#c/", "player/", "\xff%\n"}
	token, line := GenerateToken(RoleReadWrite, prefixes...)
	require.Contains(t, line, " prefix=player/ ")
	tokens, err := loadTokenText(t, line)
	require.NoError(t, err)
	principal, refusal := Policy{Tokens: tokens}.NewCredential(token).GetPrincipal()
	require.Nil(t, refusal)
	require.Len(t, principal.GetRanges(), len(prefixes))
	for index, prefix := range prefixes {
		require.Equal(t, txn.PrefixRange([]byte(prefix)), principal.GetRanges()[index])
	}
}

func TestAmbiguousPrefixesAreRefused(t *testing.T) {
	_, line := GenerateToken(RoleReadWrite)
	_, adminLine := GenerateToken(RoleAdmin)
	for expected, text := range map[string]string{
		"prefix is empty":              line + " prefix=",
		"percent-encoded":              line + " prefix=100%",
		"expected prefix=PREFIX":       line + " prefixes=a/",
		"other prefixes on an earlier": line + " prefix=a/\n" + line,
		"role admin cannot":            adminLine + " prefix=a/",
	} {
		_, err := loadTokenText(t, text)
		require.ErrorContains(t, err, expected)
	}
}

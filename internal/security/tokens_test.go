package security

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func loadTokenText(t *testing.T, text string) (*Tokens, error) {
	path := filepath.Join(t.TempDir(), "tokens")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadTokens(path)
}

func TestTokenFileLoadsEveryTokenInEverySavedForm(t *testing.T) {
	readToken, readLine := GenerateToken(RoleReadOnly)
	adminToken, adminLine := GenerateToken(RoleAdmin)
	clean := readLine + " # dashboards\n\n" + adminLine + " # operators\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"LF": clean, "CR": strings.ReplaceAll(clean, "\n", "\r"), "CRLF": strings.ReplaceAll(clean, "\n", "\r\n"),
		"UTF-16": utf16Text, "repeated lines": clean + clean,
	} {
		tokens, err := loadTokenText(t, text)
		require.NoError(t, err, name)
		for token, expected := range map[string]Role{readToken: RoleReadOnly, adminToken: RoleAdmin} {
			principal, refusal := Policy{Tokens: tokens}.NewCredential(token).GetPrincipal()
			require.Nil(t, refusal, name)
			require.Equal(t, expected, principal.Role, name)
		}
	}
}

func TestTokenWithTwoRolesIsRefused(t *testing.T) {
	token, line := GenerateToken(RoleReadOnly)
	_, err := loadTokenText(t, line+"\nadmin "+token)
	require.ErrorContains(t, err, "line 2: token has role admin, but role read-only on an earlier line")
}

func TestPrefixInCommentIsRefused(t *testing.T) {
	_, line := GenerateToken(RoleReadWrite)
	for _, comment := range []string{`# "shop" prefix=shop/`, `# ""prefix=shop/`, "#prefix=a", "# shop Prefix = a"} {
		_, err := loadTokenText(t, line+" "+comment)
		require.ErrorContains(t, err, "line 1: comment contains prefix=", comment)
	}
	_, err := loadTokenText(t, "# "+line+" prefix=a/\n"+line+" prefix=a/ # the prefix of the shop")
	require.NoError(t, err)
}

// reloadedTokens is a token file that a test in a synctest bubble changes.
type reloadedTokens struct {
	t      *testing.T
	path   string
	tokens *Tokens
}

func newReloadedTokens(t *testing.T, lines ...string) *reloadedTokens {
	r := &reloadedTokens{t: t, path: filepath.Join(t.TempDir(), "tokens")}
	r.writeLines(lines...)
	var err error
	r.tokens, err = LoadTokens(r.path)
	require.NoError(t, err)
	return r
}

func (r *reloadedTokens) writeLines(lines ...string) {
	require.NoError(r.t, os.WriteFile(r.path, []byte(strings.Join(lines, "\n")), 0o600))
	time.Sleep(reloadInterval)
}

func (r *reloadedTokens) isAccepted(token string) bool {
	_, refusal := Policy{Tokens: r.tokens}.NewCredential(token).GetPrincipal()
	return refusal == nil
}

func TestInvalidTokenFileRevokesAndGrantsNothing(t *testing.T) {
	keptToken, keptLine := GenerateToken(RoleReadWrite)
	token, line := GenerateToken(RoleReadWrite)
	newToken, newLine := GenerateToken(RoleReadWrite)
	for name, lines := range map[string][]string{
		"deleted line":        {"invalid"},
		"invalid role":        {"revoked-" + line},
		"prefix in comment":   {line + ` # "shop" prefix=shop/`},
		"added prefix":        {"invalid", line + " prefix=shop/"},
		"lower role":          {"invalid", "read-only " + token},
		"contradicting lines": {line, line + " prefix=shop/"},
	} {
		synctest.Test(t, func(t *testing.T) {
			file := newReloadedTokens(t, keptLine, line)
			file.writeLines(append(lines, keptLine, newLine)...)
			require.False(t, file.isAccepted(token), name)
			require.False(t, file.isAccepted(newToken), name)
			time.Sleep(time.Hour)
			require.True(t, file.isAccepted(keptToken), name)
			file.writeLines(keptLine, line)
			require.True(t, file.isAccepted(token), name)
		})
	}
}

func TestUnreadableTokenFileRevokesEveryToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		token, line := GenerateToken(RoleReadWrite)
		file := newReloadedTokens(t, line)
		time.Sleep(time.Hour)
		require.True(t, file.isAccepted(token))
		require.NoError(t, os.Remove(file.path))
		time.Sleep(reloadInterval)
		require.True(t, file.isAccepted(token), "an editor may be replacing the file")
		time.Sleep(10 * time.Second)
		require.False(t, file.isAccepted(token))
		file.writeLines(line)
		require.True(t, file.isAccepted(token))
	})
}

func TestRevocationAppliesToCallsDuringTheReload(t *testing.T) {
	token, line := GenerateToken(RoleReadWrite)
	var otherLines []string
	// The calls overlap the parsing of these.
	for range 2000 {
		_, otherLine := GenerateToken(RoleReadOnly)
		otherLines = append(otherLines, otherLine)
	}
	file := newReloadedTokens(t, line)
	file.writeLines(otherLines...)
	var calls sync.WaitGroup
	for range 64 {
		calls.Go(func() { assert.False(t, file.isAccepted(token)) })
	}
	calls.Wait()
}

func TestIdleProcessMeasuresHowLongTheTokenFileIsMissing(t *testing.T) {
	for missingDuration, expected := range map[time.Duration]bool{0: true, 8 * time.Second: true, unreadableTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			token, line := GenerateToken(RoleReadWrite)
			file := newReloadedTokens(t, line)
			time.Sleep(time.Minute)
			require.NoError(t, os.Remove(file.path))
			time.Sleep(missingDuration)
			require.Equal(t, expected, file.isAccepted(token), missingDuration)
		})
	}
}

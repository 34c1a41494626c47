package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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

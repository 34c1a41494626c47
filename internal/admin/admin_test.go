package admin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/security"
)

func TestEndpointsNeedTheirRole(t *testing.T) {
	readToken, readLine := security.GenerateToken(security.RoleReadOnly)
	adminToken, adminLine := security.GenerateToken(security.RoleAdmin)
	monitorToken, monitorLine := security.GenerateToken(security.RoleMonitor)
	path := filepath.Join(t.TempDir(), "tokens")
	require.NoError(t, os.WriteFile(path, []byte(readLine+"\n"+adminLine+"\n"+monitorLine), 0o600))
	tokens, err := security.LoadTokens(path)
	require.NoError(t, err)
	for _, test := range []struct {
		path, token    string
		enablePprof    bool
		expectedStatus int
		expectedText   string
	}{
		{"/healthz", "", false, http.StatusOK, "ok"},
		{"/readyz", "", false, http.StatusServiceUnavailable, "catching up"},
		{"/metrics", "", false, http.StatusUnauthorized, "token"},
		{"/metrics", readToken, false, http.StatusOK, "go_goroutines"},
		{"/metrics", monitorToken, false, http.StatusOK, "go_goroutines"},
		{"/debug/pprof/", monitorToken, true, http.StatusForbidden, "requires admin"},
		{"/debug/pprof/", adminToken, false, http.StatusNotFound, ""},
		{"/debug/pprof/", readToken, true, http.StatusForbidden, "requires admin"},
		{"/debug/pprof/", adminToken, true, http.StatusOK, "heap"},
		{"/debug/pprof/cmdline", adminToken, true, http.StatusNotFound, ""},
	} {
		request, response := httptest.NewRequest(http.MethodGet, test.path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+test.token)
		NewHandler(security.Policy{Tokens: tokens}, func() error {
			return errors.New("catching up")
		}, test.enablePprof).ServeHTTP(response, request)
		require.Equal(t, test.expectedStatus, response.Code, test.path)
		require.Contains(t, response.Body.String(), test.expectedText)
	}
}

package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestDocumentedMetricsExist checks the metric names of the dashboard.
func TestDashboardQueriesParse(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readRepositoryFile(t, "deploy/dashboard.json")), &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	skipWithoutPromtool(t)
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules += "  - record: panel\n    expr: " + strings.ReplaceAll(target.Expr, "$__rate_interval", "5m") + "\n"
		}
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	require.NoError(t, os.WriteFile(path, []byte(rules), 0o600))
	result := newRunner(t).runProgram("promtool", "check", "rules", "--lint=none", path)
	require.Zero(t, result.exitCode, result.stdout+result.stderr)
}

func TestPrometheusScrapesEveryJobOfAlerts(t *testing.T) {
	configuration := readRepositoryFile(t, "deploy/prometheus.yml")
	for _, match := range regexp.MustCompile(`job="([^"]+)"`).FindAllStringSubmatch(
		readRepositoryFile(t, "deploy/alerts.yml"), -1) {
		require.Contains(t, configuration, "job_name: "+match[1]+"\n")
	}
	skipWithoutPromtool(t)
	result := newRunner(t).runProgram("promtool", "check", "config", "--syntax-only", "../../deploy/prometheus.yml")
	require.Zero(t, result.exitCode, result.stdout+result.stderr)
}

func skipWithoutPromtool(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("SEQKV_REQUIRE_PROMTOOL") == "" {
		t.Skip("promtool is not on PATH")
	}
}

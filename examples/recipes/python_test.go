package recipes

import (
	"context"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/archivetest"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/resp"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestPythonRecipes(t *testing.T) {
	// Debian's python3-redis is installed for /usr/bin/python3, which need not be first in PATH.
	for file, requirement := range map[string][]string{
		"test_recipes.py":    {"python3", "-c", "import sys; sys.exit(sys.version_info < (3, 10))"},
		"test_redis_lock.py": {"/usr/bin/python3", "-c", "import redis"},
	} {
		t.Run(file, func(t *testing.T) {
			err := exec.Command(requirement[0], requirement[1:]...).Run()
			if err != nil && os.Getenv("SEQKV_REQUIRE_CLIENTS") == "" {
				t.Skipf("%q: %v", requirement, err)
			}
			gateway := frontend.NewGateway(security.Policy{})
			gateway.SetDatabase(archivetest.OpenNode(t, seqkvtest.StartCluster(t)))
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer resp.StartServer(listener, gateway).Close()
			endpoint := listener.Addr().String()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			command := exec.CommandContext(ctx, requirement[0], "-B", file)
			command.Env = append(os.Environ(), "PYTHONPATH=../../clients/python/src", "SEQKV_RESP_ENDPOINT="+endpoint)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seqkv/seqkv"
)

// clientFlags are the flags of the commands that call a node's API.
type clientFlags struct {
	app       *application
	endpoints []string
	token     string
	tokenFile string
	isJSON    bool
	// lag is nil for a command that a standby cannot serve.
	lag *lagFlags
}

// session is one run of a client command.
type session struct {
	db             *seqkv.DB
	stdout, stderr io.Writer
	isJSON         bool
}

func (app *application) addClientFlags(command *cobra.Command) *clientFlags {
	client := app.addConnectionFlags(command.Flags())
	command.Flags().BoolVar(&client.isJSON, "json", false, "print JSON")
	return client
}

func (app *application) addConnectionFlags(flags *pflag.FlagSet) *clientFlags {
	client := &clientFlags{app: app}
	flags.StringSliceVar(&client.endpoints, "endpoint", []string{defaultEndpoint},
		"API address of a node, or several for failover")
	flags.StringVar(&client.token, "token", "",
		"bearer token; prefer SEQKV_TOKEN or --token-file, which other users cannot see")
	flags.StringVar(&client.tokenFile, "token-file", "", "file that contains the bearer token")
	return client
}

// runSession connects to a node and calls run.
func (f *clientFlags) runSession(command *cobra.Command, run func(context.Context, *session) error) error {
	connect := f.dialNode
	if f.lag != nil && f.lag.isAccepted {
		connect = f.openLaggingNode
	} else if f.lag != nil && isOnCommandLine(command.Flags(), "stores") {
		return newUsageError("--stores requires --accept-lag; for a fresh read, set --endpoint to a node")
	}
	db, err := connect(command)
	if err != nil {
		return err
	}
	defer db.Close()
	return run(command.Context(),
		&session{db: db, stdout: command.OutOrStdout(), stderr: command.ErrOrStderr(), isJSON: f.isJSON})
}

func (f *clientFlags) dialNode(command *cobra.Command) (*seqkv.DB, error) {
	token, err := f.loadToken(command.Flags())
	if err != nil {
		return nil, err
	}
	config := seqkv.DialConfig{
		Endpoints: f.endpoints, TLSDirectory: f.app.tlsDirectory, Token: token, Insecure: f.app.insecure,
	}
	db, err := seqkv.DialWithConfig(command.Context(), config)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return nil, fmt.Errorf("%w\nSet --endpoint to a running node, or start a local cluster with 'seqkv dev'", err)
	case errors.Is(err, seqkv.ErrUnavailable) && config.TLSDirectory == "":
		return nil, fmt.Errorf("%w\nIf the node uses TLS, set --tls-dir", err)
	case errors.Is(err, seqkv.ErrUnauthenticated):
		return nil, seqkv.ErrUnauthenticated.Withf("missing or unknown token; set SEQKV_TOKEN or --token-file")
	}
	return db, err
}

// readInput returns the content of the file at path, or of standard input for "-".
func readInput(command *cobra.Command, path string, maxBytes int64) ([]byte, error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, newUsageError("%w", err)
		}
		defer file.Close()
		input = file
	}
	var content []byte
	done := make(chan error, 1)
	go func() {
		var err error
		content, err = io.ReadAll(io.LimitReader(input, maxBytes+1))
		done <- err
	}()
	select {
	case <-command.Context().Done():
		return nil, command.Context().Err()
	case err := <-done:
		if err == nil && int64(len(content)) > maxBytes {
			err = newUsageError("input exceeds the limit of %d bytes", maxBytes)
		}
		return content, err
	}
}

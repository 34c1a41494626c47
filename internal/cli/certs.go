package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/security"
)

func init() {
	registerCommand(newCertsCommand)
	registerCommand(newTokenCommand)
}

func newCertsCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "certs",
		Short: "Create or renew the TLS certificates of a cluster",
		Long: `Create a certificate authority (ca.crt, ca.key) and a certificate (tls.crt, tls.key) in --tls-dir.
If the authority exists, only the certificate is replaced. Running processes reload the files.
With --output-dir, sign a further certificate. One of --role node can run transactions and the
sequencer, but cannot change membership, finalize an upgrade, back up or restore.`,
		Example: `  seqkv certs --tls-dir tls --hosts '*.game.example,10.0.0.7'
  seqkv certs --tls-dir tls --output-dir game-tls --role node --holder game-servers`,
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
	}
	hosts := command.Flags().StringSlice(
		"hosts",
		nil,
		"names and IP addresses at which API clients reach nodes, besides loopback",
	)
	validity := command.Flags().Duration("validity", security.DefaultValidity, "lifetime of the certificate")
	var request security.IssueRequest
	command.Flags().StringVar(
		&request.OutputDirectory,
		"output-dir",
		"",
		"write ca.crt, tls.crt and tls.key here instead",
	)
	command.Flags().StringVar(
		&request.Role,
		"role",
		"",
		"cluster or node (default: that of the certificate being replaced, or cluster)",
	)
	command.Flags().StringVar(&request.Name, "holder", "", "name of the certificate's holder in logs")
	command.Flags().StringVar(&request.KeyType, "key-type", "",
		"ecdsa, or rsa for C# clients on Mono and in Unity (default: that of the authority, or ecdsa)")
	_ = command.Flags().SetAnnotation("role", guardAnnotation, nil)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if request.Role == "" && command.Flags().Changed("role") {
			return newUsageError("--role is empty, expected cluster or node")
		}
		if request.Role == security.CertificateRoleNode && request.OutputDirectory == "" {
			return newUsageError("--role node requires --output-dir, because stores need the certificate in --tls-dir")
		}
		if app.tlsDirectory == "" {
			return newUsageError("--tls-dir is required")
		}
		if *validity <= 0 {
			return newUsageError("--validity is %s, expected a positive duration", *validity)
		}
		requestedExpiry := time.Now().Add(*validity).Truncate(time.Second)
		switch request.OutputDirectory {
		case "":
			if err := os.MkdirAll(app.tlsDirectory, 0o700); err != nil {
				return err
			}
			request.OutputDirectory = app.tlsDirectory
		case app.tlsDirectory:
			return newUsageError(
				"--output-dir is %q, expected a directory other than --tls-dir",
				request.OutputDirectory,
			)
		}
		request.AuthorityDirectory, request.Hosts, request.Validity = app.tlsDirectory, *hosts, *validity
		_, authorityErr := os.Stat(filepath.Join(app.tlsDirectory, security.AuthorityFile))
		certificate, err := security.Issue(request)
		if err != nil {
			return err
		}
		if authorityErr != nil {
			fmt.Fprintf(command.OutOrStdout(), "Created a new authority in %s.\n", app.tlsDirectory)
		}
		if certificate.NotAfter.Before(requestedExpiry) {
			fmt.Fprintln(command.ErrOrStderr(), "The certificate ends before --validity, when its authority expires. "+
				"Replace the authority before then; docs/security.md has the steps.")
		}
		holders := "Stores and nodes"
		if security.IsNodeCertificate(certificate) {
			holders = "Nodes"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), `Wrote a certificate for %s to %s. It expires on %s.
  %s need ca.crt, tls.crt and tls.key.
  API clients need only ca.crt.
  Keep ca.key off the cluster; it is needed only to run this command again.
`, strings.Join(security.GetHosts(certificate), ", "), request.OutputDirectory,
			certificate.NotAfter.Format(time.DateOnly), holders)
		return err
	}
	return command
}

func newTokenCommand(*application) *cobra.Command {
	command := &cobra.Command{
		Use:   "token ROLE [--prefix PREFIX...]",
		Short: "Create a bearer token for API clients",
		Long: `Print a new token, and append its digest to the token file that nodes and stores read with --tokens.
ROLE is monitor, read-only, read-write or admin. A monitor token reads metrics and the status, but no
keys or values. With --prefix, the token can use only the keys that start with one of the prefixes.
To revoke a token, delete its line.`,
		Example: `  seqkv token read-write --tokens tokens.txt --comment 'game servers' > game.token
  seqkv token read-write --tokens tokens.txt --comment shop --prefix shop/ order/ > shop.token`,
		GroupID:   groupOperate,
		Args:      cobra.MinimumNArgs(1),
		ValidArgs: security.RoleNames,
	}
	path := command.Flags().String("tokens", "", "token file to create or extend (required)")
	comment := command.Flags().String("comment", "", "name of the token in the file and in logs")
	prefixFlags := command.Flags().StringArray(
		"prefix",
		nil,
		"limit the token to the keys with this prefix; repeatable",
	)
	isBackground := command.Flags().Bool("background", false, "give all requests with the token background priority")
	_ = command.MarkFlagRequired("tokens")
	_ = command.Flags().SetAnnotation("prefix", guardAnnotation, nil)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		role, err := security.ParseRole(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		if len(arguments) > 1 && len(*prefixFlags) == 0 {
			return newUsageError("found %d arguments, expected one ROLE; prefixes follow --prefix", len(arguments))
		}
		prefixes := append(*prefixFlags, arguments[1:]...)
		if err := security.ValidatePrefixes(role, prefixes); err != nil {
			return newUsageError("--prefix: %w", err)
		}
		if security.ValidateComment(*comment) != nil {
			return newUsageError("--comment contains prefix=, which would restrict nothing; use --prefix")
		}
		if err := checkAppendable(*path); err != nil {
			return err
		}
		token, line := security.GenerateToken(role, prefixes...)
		if *isBackground {
			line += " " + security.BackgroundField
		}
		// The leading newline ends a last line that an editor saved without one.
		if err := appendOrRollBack(*path, fmt.Sprintf("\n%s # %q\n", line, *comment)); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), token)
		return err
	}
	return command
}

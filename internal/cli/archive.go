package cli

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/timestamp"
)

const (
	maxArchiveParallelism = 64
	// minArchivePeriod is the lowest --retention and --base-interval.
	minArchivePeriod = time.Second
)

func init() { registerCommand(newArchiveCommand) }

// locationFlags select a directory or a bucket.
type locationFlags struct {
	name, location string
	bucket         *objectstore.BucketOptions
}

func addLocationFlags(command *cobra.Command, name string) *locationFlags {
	f := &locationFlags{name: name, bucket: addBucketFlags(command)}
	command.Flags().StringVar(&f.location, name, "", "the archive: a directory, or s3://BUCKET/PREFIX")
	return f
}

func addBucketFlags(command *cobra.Command) *objectstore.BucketOptions {
	options, flags := &objectstore.BucketOptions{}, command.Flags()
	flags.StringVar(&options.Endpoint, "s3-endpoint", "", "URL of the S3 server (default: $AWS_ENDPOINT_URL)")
	flags.StringVar(&options.Region, "s3-region", "", "region of the bucket (default: $AWS_REGION)")
	flags.StringVar(&options.CredentialsFile, "s3-credentials", "",
		"AWS credentials file (default: $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY)")
	return options
}

func (f *locationFlags) openStore() (objectstore.Store, error) {
	return openObjectStore(f.name, f.location, *f.bucket)
}

// openObjectStore opens location, the value of the flag with flagName.
func openObjectStore(flagName, location string, options objectstore.BucketOptions) (objectstore.Store, error) {
	if location == "" {
		return nil, newUsageError("--%s requires a directory or a URL", flagName)
	}
	objects, err := objectstore.Open(location, options.WithEnvironment())
	if err != nil {
		return nil, newUsageError("--%s: %w", flagName, err)
	}
	return objects, nil
}

func parseTimeFlag(name, text string) (time.Time, error) {
	parsed, err := timestamp.Parse(text)
	if err != nil {
		return parsed, newUsageError("--%s is %q, expected a time such as 2027-01-08T14:02:00Z", name, text)
	}
	return parsed, nil
}

func newArchiveCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "archive --to DIRECTORY_OR_URL",
		Short: "Copy the log and periodic bases to a directory or a bucket, until stopped",
		Long: `Copy every commit, and now and then all keys and outcomes, to a directory or an S3-compatible bucket.
'seqkv restore --from' restores any version in it. A restarted archiver continues where it stopped.`,
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
	}
	storeFlags, destination := app.addStoreClientFlags(command), addLocationFlags(command, "to")
	adminFlags, flags := addAdminFlags(command), command.Flags()
	var config archive.Config
	flags.DurationVar(&config.Retention, "retention", archive.DefaultRetention, "how far back a restore can go")
	flags.DurationVar(&config.BaseInterval, "base-interval", archive.DefaultBaseInterval, "time between two bases")
	flags.IntVar(&config.Parallelism, "parallelism", 0, "ranges of a base to read at a time (default: 4 per store, up to 64)")
	getRate := addMaxRateFlag(command, "32 for every three stores, and at least 128")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config.BytesPerSecond, err = getRate()
		switch {
		case min(config.Retention, config.BaseInterval) < minArchivePeriod:
			return newUsageError("--retention is %s and --base-interval is %s, minimum is %s",
				config.Retention, config.BaseInterval, minArchivePeriod)
		case flags.Changed("parallelism") && (config.Parallelism < 2 || config.Parallelism > maxArchiveParallelism):
			return newUsageError("--parallelism is %d, expected 2 to %d", config.Parallelism, maxArchiveParallelism)
		case err != nil:
			return err
		}
		config.Location = destination.location
		objects, err := destination.openStore()
		if err != nil {
			return err
		}
		source, err := storeFlags.openClient(command)
		if err != nil {
			return err
		}
		defer source.Close()
		archiver := archive.NewArchiver(source, objects, config)
		stopAdmin, err := app.startAdmin(adminFlags, archiver.CheckReady)
		if err != nil {
			return err
		}
		defer stopAdmin()
		ctx, stopReports := context.WithCancel(command.Context())
		var reports sync.WaitGroup
		reports.Go(func() { archiver.RunLagReports(ctx, source) })
		defer func() { stopReports(); reports.Wait() }()
		return archiver.Run(ctx)
	}
	command.AddCommand(newArchiveIndexCommand())
	return command
}

func newArchiveIndexCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "index --to DIRECTORY_OR_URL",
		Short: "Build the history index of an archive",
		Long:  "Build the index that 'seqkv history' uses, without a cluster. A running archiver does so by itself.",
		Args:  cobra.NoArgs,
	}
	destination := addLocationFlags(command, "to")
	isRebuild := command.Flags().Bool("rebuild", false, "delete the existing index first")
	command.RunE = func(command *cobra.Command, _ []string) error {
		objects, err := destination.openStore()
		if err != nil {
			return err
		}
		return archive.BuildIndex(command.Context(), objects, *isRebuild, command.ErrOrStderr())
	}
	return command
}

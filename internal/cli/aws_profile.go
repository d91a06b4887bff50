package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// awsProfile is the selected profile of the shared files, without the overrides of the environment.
type awsProfile struct {
	awsconfig.SharedConfig
	name string
	// endpoint is that for S3, or empty.
	endpoint string
	paths    []string
	// environment has the AWS variables, under any of their names.
	environment awsconfig.EnvConfig
}

// loadAWSProfile returns a profile without settings if the files lack it. LoadDefaultConfig reports that, if the profile is required.
func loadAWSProfile(ctx context.Context, name string) (awsProfile, error) {
	environment, err := awsconfig.NewEnvConfig()
	if err != nil {
		return awsProfile{}, err
	}
	profile := awsProfile{environment: environment, name: cmp.Or(name, environment.SharedConfigProfile, awsconfig.DefaultSharedConfigProfile), paths: []string{
		cmp.Or(environment.SharedConfigFile, awsconfig.DefaultSharedConfigFilename()),
		cmp.Or(environment.SharedCredentialsFile, awsconfig.DefaultSharedCredentialsFilename()),
	}}
	profile.SharedConfig, _ = awsconfig.LoadSharedConfigProfile(ctx, profile.name, func(options *awsconfig.LoadSharedConfigOptions) {
		options.ConfigFiles, options.CredentialsFiles = profile.paths[:1], profile.paths[1:]
	})
	serviceEndpoint, _, err := profile.GetServiceBaseEndpoint(ctx, "S3")
	profile.endpoint = cmp.Or(serviceEndpoint, profile.BaseEndpoint)
	return profile, err
}

// These match any spelling of a section's header, and of the settings that select a store and an access key.
var (
	sectionPattern          = regexp.MustCompile(`(?i)^\s*\[\s*(?:profile\s+)?["']?(.*?)["']?\s*\]`)
	endpointSettingPattern  = regexp.MustCompile(`(?i)^\s*endpoint.?url\s*[=:]\s*\S`)
	accessKeySettingPattern = regexp.MustCompile(`(?i)^\s*aws.?access.?key.?id\s*[=:]\s*\S`)
)

// checkAbsent takes a setting that the profile lacks, and fails if its files have it. The SDK's parser silently skips what it
// cannot read, and the command would go on with another store or access key.
func (p awsProfile) checkAbsent(settingPattern *regexp.Regexp) error {
	for _, path := range p.paths {
		lineNumber, err := findSetting(path, p.name, settingPattern)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("read the AWS profile %q: %w", p.name, err)
		} else if lineNumber > 0 {
			return fmt.Errorf("%s:%d: this setting of the AWS profile %q cannot be read; check its name and its section's header, "+
				"remove its indentation, and save the file in UTF-8 without a byte order mark", path, lineNumber, p.name)
		}
	}
	return nil
}

// findSetting returns the number of the first line of the profile's sections that matches settingPattern, or zero.
func findSetting(path, profileName string, settingPattern *regexp.Regexp) (int, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	lines := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	for lineNumber, isInProfile := 1, false; lines.Scan(); lineNumber++ {
		if header := sectionPattern.FindStringSubmatch(lines.Text()); header != nil {
			isInProfile = strings.EqualFold(header[1], profileName)
		} else if isInProfile && settingPattern.MatchString(lines.Text()) {
			return lineNumber, nil
		}
	}
	return 0, lines.Err()
}

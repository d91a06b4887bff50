package cli

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"shardwalk/internal/config"
)

const (
	clusterFileVariable = "SHARDWALK_CLUSTER"
	systemClusterFile   = "/etc/shardwalk/" + config.ClusterFileName
)

func addClusterFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "cluster", cmp.Or(os.Getenv(clusterFileVariable), systemClusterFile),
		"cluster file; "+clusterFileVariable+" sets the default")
}

// addSettingFlags adds a flag for each setting, with defaults as help only. The returned function
// gives the flags that the user set.
func addSettingFlags(command *cobra.Command, defaults config.Settings) func() (config.Overrides, error) {
	fields := defaults.GetFields()
	command.Flags().SortFlags = false
	for _, field := range fields {
		flag := command.Flags().VarPF(field, field.GetFlagName(), "", field.Help)
		if field.Type() == "bool" {
			flag.NoOptDefVal = "true"
		}
	}
	return func() (config.Overrides, error) {
		overrides := config.Overrides{}
		for _, field := range fields {
			if !command.Flags().Changed(field.GetFlagName()) {
				continue
			}
			text := field.String()
			if strings.HasSuffix(field.Key, "_file") && text != "" {
				var err error
				if text, err = filepath.Abs(text); err != nil {
					return nil, err
				}
			}
			overrides[field.Key] = text
		}
		return overrides, nil
	}
}

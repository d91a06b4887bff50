package config

import (
	"fmt"
	"slices"
	"strings"
)

// NameList is a list of host names or IP addresses. Its text form is comma-separated.
type NameList []string

func (l NameList) String() string { return strings.Join(l, ",") }

// AddNames appends the names in text, in lower case.
func (l *NameList) AddNames(text string) error {
	for name := range strings.SplitSeq(strings.ToLower(text), ",") {
		name = strings.TrimSuffix(strings.TrimSpace(name), ".")
		if name == "" || slices.Contains(*l, name) {
			continue
		}
		if !namePattern.MatchString(name) && !isIPAddress(name) {
			return fmt.Errorf("%q is not a host name: omit any scheme, port and wildcard, as in \"s3.example.com\"", name)
		}
		*l = append(slices.Clip(*l), name)
	}
	return nil
}

// ListEndpointNames returns the host names and IP addresses at which clients reach the cluster.
func (c *Cluster) ListEndpointNames() []string {
	names := slices.Clone(c.S3.Domains)
	for _, node := range c.Nodes {
		names = append(names, node.Host, strings.ToLower(node.Name))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

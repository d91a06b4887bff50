package devcluster

import (
	"cmp"
	"path/filepath"

	"shardwalk/internal/config"
)

const certificateFileName = "dev.crt"

// getCertificatePath returns the file that clients must trust, or "" without TLS.
func (c *Cluster) getCertificatePath(configuration *config.Cluster) string {
	if !configuration.S3.UsesTLS() {
		return ""
	}
	return cmp.Or(configuration.S3.TLSCertificateFile, filepath.Join(c.options.DataDir, certificateFileName))
}

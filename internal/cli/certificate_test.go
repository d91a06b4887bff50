package cli

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"testing"
)

func TestCertificateCoversTheHostsAndTheDomainsOfItsFlag(t *testing.T) {
	clusterFlag := " --cluster " + filepath.Join(t.TempDir(), "cluster.toml")
	if status, _, stderr := runCommand("init --hosts store1 --disks /mnt/disk{1..4}" + clusterFlag); status != 0 {
		t.Fatal(stderr)
	}
	status, stdout, stderr := runCommand("certificate --s3-domains s3.example.com,192.0.2.1" + clusterFlag)
	if status != 0 {
		t.Fatal(stderr)
	}
	block, _ := pem.Decode([]byte(stdout))
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	const expected = "[localhost s3.example.com store1] [127.0.0.1/32 ::1/128 192.0.2.1/32]"
	if actual := fmt.Sprint(certificate.PermittedDNSDomains, certificate.PermittedIPRanges); actual != expected {
		t.Errorf("expected the constraints %s, actual %s", expected, actual)
	}
}

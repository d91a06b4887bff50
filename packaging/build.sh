#!/usr/bin/env bash
# Builds a static binary and a Debian package into dist/, or into the directory given as the argument.
# GOARCH selects amd64 or arm64. It needs Go and dpkg-deb.
set -euo pipefail
umask 022

root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$root/dist}"
output_directory=$(cd "${1:-$root/dist}" && pwd)
cd "$root"

architecture=$(go env GOARCH)
release=$(sed -n 's/^const Release = "\(.*\)"$/\1/p' internal/version/version.go)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
package_root=$work_directory/package

build_binary() {
  CGO_ENABLED=0 GOOS=$1 GOARCH=$2 go build -buildvcs=auto -trimpath -ldflags=-s -o "$3" ./cmd/shardwalk
}

install_file() {
  install -D -m "$1" "$2" "$package_root/$3"
}

install_completion() {
  "$work_directory/host-binary" completion "$1" | install_file 644 /dev/stdin "$2"
}

build_binary linux "$architecture" "$output_directory/shardwalk"
# The completion scripts come from a binary that this machine can run.
build_binary "$(go env GOHOSTOS)" "$(go env GOHOSTARCH)" "$work_directory/host-binary"

install_file 755 "$output_directory/shardwalk" usr/bin/shardwalk
install_file 644 packaging/shardwalk.service lib/systemd/system/shardwalk.service
install_file 644 packaging/shardwalk-proxy.service lib/systemd/system/shardwalk-proxy.service
install_completion bash usr/share/bash-completion/completions/shardwalk
install_completion zsh usr/share/zsh/vendor-completions/_shardwalk
install_completion fish usr/share/fish/vendor_completions.d/shardwalk.fish
install_file 644 LICENSE usr/share/doc/shardwalk/copyright
# The documents keep their paths, so that the links between them work.
for document in *.md LICENSE $(find docs journal -type f | sort) examples/*.* scripts/*.* packaging/alerts.yml packaging/*.service packaging/examples/*; do
  install_file 644 "$document" "usr/share/doc/shardwalk/$document"
done
# Prometheus configurations name this path.
ln -s packaging/alerts.yml "$package_root/usr/share/doc/shardwalk/alerts.yml"
installed_size=$(du -sk "$package_root" | cut -f1)
for script in postinst prerm postrm; do
  install_file 755 "packaging/debian/$script" "DEBIAN/$script"
done
sed -e "s/@VERSION@/$release/" -e "s/@ARCHITECTURE@/$architecture/" -e "s/@INSTALLED_SIZE@/$installed_size/" \
  packaging/debian/control >"$package_root/DEBIAN/control"

package=$output_directory/shardwalk_${release}_$architecture.deb
dpkg-deb --root-owner-group -Zgzip --build "$package_root" "$package" >/dev/null
printf '%s\n' "$output_directory/shardwalk" "$package"

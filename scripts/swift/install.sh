#!/usr/bin/env bash
# Installs Debian 13's Swift in the folder OUT, for a machine that runs an older Debian. OUT/bin/swift then runs it.
# It needs mmdebstrap, bubblewrap and 2.5 GB, and changes nothing outside OUT.
set -euo pipefail
out=$(realpath -m "${1:?usage: install.sh OUT}")
rm -rf "$out"
mkdir -p "$out/bin"
mmdebstrap --quiet --variant=extract --include=swiftlang,libc6-dev,libstdc++-14-dev,base-files,dash,coreutils trixie "$out/debian"
# Swift needs Debian 13's C library, so it sees that /usr in place of the machine's. All else stays as it is.
cat >"$out/swift.new" <<'END'
#!/bin/sh
exec bwrap --dev-bind / / --ro-bind "$(dirname "$0")/../debian/usr" /usr --die-with-parent \
	--setenv PATH /usr/libexec/swift/bin:/usr/bin /usr/libexec/swift/bin/swift "$@"
END
chmod +x "$out/swift.new"
mv "$out/swift.new" "$out/bin/swift"

#!/usr/bin/env bash
# Writes the library as an AAR: the binding for SYSTEM, as bind.sh takes it, the Kotlin classes, the manifest and the strings.
# ANDROID_JAR holds Android's API, at level 24 or later. It needs kotlinc, and what bind.sh needs.
set -euo pipefail
out=${3:?usage: aar.sh SYSTEM ANDROID_JAR OUT.aar}
here=$(dirname "$0")
test -f "$2" || { echo "Android's API is not at '$2'. Install the Android SDK and NDK, and set ANDROID_HOME." >&2; exit 1; }
aar=$(mktemp -d)
trap 'rm -rf "$aar"' EXIT

"$here/bind.sh" "$1" "$aar"
"$here/compile.sh" "$aar/classes.jar" "$2" "$here"/src/{main,android}/kotlin >/dev/null
cp -R "$here"/src/{main,android}/res "$here/src/android/AndroidManifest.xml" "$aar/"
sed -n 's/.*<string name="\([a-z_]*\)">.*/int string \1 0x0/p' "$aar/res/values/blindlot.xml" >"$aar/R.txt"
mkdir -p "$(dirname "$out")"
jar --create --no-manifest --file "$out" -C "$aar" .

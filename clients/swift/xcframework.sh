#!/usr/bin/env bash
# Builds CBlindlot.xcframework beside Package.swift, for "make xcframework", whose command of Go is the arguments.
set -euo pipefail
command -v xcodebuild >/dev/null || { echo "An XCFramework needs a Mac with Xcode. On Linux, run: make c-library" >&2; exit 1; }
cd "$(dirname "$0")"
go_build=("$@")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

mkdir "$scratch/headers"
cp ../c/blindlot.h "$scratch/headers/"
sed 's|".*/blindlot.h"|"blindlot.h"|' Sources/CBlindlot/module.modulemap >"$scratch/headers/module.modulemap"

# slice SDK GOOS SYSTEM GOARCH... adds one of the framework's libraries. The systems' versions are those of Package.swift.
libraries=()
slice() {
	local sdk=$1 goos=$2 system=$3 goarch flags
	shift 3
	for goarch; do
		flags="-isysroot $(xcrun --sdk "$sdk" --show-sdk-path) -target ${goarch/amd64/x86_64}-apple-$system"
		env GOOS="$goos" GOARCH="$goarch" CC="$(xcrun --sdk "$sdk" --find clang)" CGO_CFLAGS="-O2 $flags" CGO_LDFLAGS="$flags" \
			"${go_build[@]}" -o "$scratch/$sdk/$goarch.a" ../c
	done
	xcrun lipo -create "$scratch/$sdk"/*64.a -output "$scratch/$sdk/libblindlot.a"
	libraries+=(-library "$scratch/$sdk/libblindlot.a" -headers "$scratch/headers")
}
slice iphoneos ios ios16.0 arm64
slice iphonesimulator ios ios16.0-simulator arm64 amd64
slice macosx darwin macos13.0 arm64 amd64

rm -rf CBlindlot.xcframework
xcodebuild -create-xcframework "${libraries[@]}" -output CBlindlot.xcframework

#!/usr/bin/env bash
# Binds package mobile to Java, and lays the result out in OUT as an AAR does: classes.jar, and the native libraries under jni/.
# "bind.sh android OUT" needs the Android SDK and NDK. "bind.sh linux OUT" is for a JVM on this machine, and needs a C compiler and a JDK.
set -euo pipefail
mkdir -p "${2:?usage: bind.sh android|linux OUT}"
out=$(realpath "$2")
here=$(realpath "$(dirname "$0")")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

# gobind runs in a module of its own, which keeps its many dependencies out of the client's.
export GOFLAGS=-mod=mod
cp "$here/../go.sum" .
go mod init binding 2>/dev/null
version=v0.0.0-20261011034528-197770444867
go mod edit -require golang.org/x/mobile@$version \
	-require larchmere.example/blindlot@v0.0.0 -replace "larchmere.example/blindlot=$here/.."

if [ "$1" = android ]; then
	go get -tool golang.org/x/mobile/cmd/{gomobile,gobind}@$version
	GOBIN=$scratch/bin go install tool
	# Google Play requires pages of 16 KB.
	PATH=$scratch/bin:$PATH gomobile bind -target=android/arm,android/arm64,android/amd64 -androidapi 24 -trimpath \
		-ldflags="-s -w -extldflags=-Wl,-z,max-page-size=16384" -o binding.aar larchmere.example/blindlot/mobile
	cd "$out"
	jar --extract --file "$scratch/binding.aar"
	exit
fi

go run golang.org/x/mobile/cmd/gobind -lang=go,java -outdir=. larchmere.example/blindlot/mobile
# The generated JNI code is Android's only by its files' names and two flags.
for file in src/gobind/*_android.{c,go}; do mv "$file" "${file/_android/_jni}"; done
sed -i '/#cgo .*\(-Werror\|-llog\)/d' src/gobind/seq_jni.go
# Go's threads never end, so one that has called back into the app must not keep the JVM alive.
sed -i 's/->AttachCurrentThread(/->AttachCurrentThreadAsDaemon(/' src/gobind/seq_jni.c
cp -R "$here/jvm/android" src/gobind/
jdk=$(dirname "$(dirname "$(realpath "$(command -v javac)")")")
CGO_CPPFLAGS="-D__GOBIND_ANDROID__ -I$jdk/include -I$jdk/include/linux -Wno-incompatible-pointer-types" CGO_ENABLED=1 \
	go build -buildmode=c-shared -o libgojni.so ./src/gobind
install -D libgojni.so "$out/jni/linux/libgojni.so"
find java -name '*.java' -exec javac --release 11 -nowarn -sourcepath "$here/jvm" -implicit:none -d classes {} +
jar --create --file "$out/classes.jar" -C classes .
